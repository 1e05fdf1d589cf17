package backup

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// lender is a keeper whose copy is being fetched, and the disk that it reads.
type lender struct {
	*pair
	fetcher  *Fetcher
	shipped  []disk.Frame // They are counted from the last trim.
	read     *disk.Contents
	mostRead int
	refused  bool
}

func newLender(t *testing.T, frames int) *lender {
	t.Helper()
	l := &lender{pair: newPair(t)}
	l.keeper.env, l.fetcher = l, NewFetcher(l.now, keeper)
	for i := range frames {
		l.ship(i == 0)
	}
	return l
}

func (l *lender) Read(log disk.LogID) { l.ReadWindow(log, disk.Everything) }

func (l *lender) ReadWindow(_ disk.LogID, w disk.Window) {
	l.read = &disk.Contents{Frames: w.Of(l.copied[len(l.copied)-len(l.shipped):])}
	l.mostRead = max(l.mostRead, len(l.read.Frames))
}

const frameBytes = 100_000

// ship offers the keeper a frame, which may restate the whole log.
func (l *lender) ship(restates bool) {
	f := disk.Frame{Base: restates, Trim: restates, Data: bytes.Repeat([]byte{byte(l.pos)}, frameBytes)}
	next := l.end()
	next.Pos++
	var prev unit.Mark
	if l.pos > 0 {
		prev = l.end()
	}
	l.keeper.Store(owner, &wire.Ship{Prev: prev, Parts: []wire.Part{{End: next, Frame: f}}})
	if l.refused = len(l.copied) == l.synced; l.refused {
		return
	}
	if l.copied[len(l.copied)-1].Trim {
		l.shipped = nil
	}
	l.pos, l.shipped, l.synced = next.Pos, append(l.shipped, f), len(l.copied)
	l.keeper.Saved(copyLog, 1)
}

func (l *lender) turn() {
	l.now = l.now.Add(10 * time.Millisecond)
	l.keeper.Flush(l.now)
	if c := l.read; c != nil {
		l.read = nil
		l.keeper.Loaded(l.now, copyLog, *c)
	}
	l.fetcher.Flush(l.now, l)
	for ; len(l.queue) > 0; l.queue = l.queue[1:] {
		switch m := l.queue[0].(type) {
		case *wire.Fetch:
			l.keeper.Lend(l.now, owner, m)
		case *wire.Chunk:
			l.fetcher.Hear(l.now, m)
		}
	}
}

func (l *lender) expectFetched(t *testing.T, want []disk.Frame, meanwhile func()) {
	t.Helper()
	for range 1000 {
		if l.turn(); l.fetcher.Done {
			break
		}
		meanwhile()
	}
	same := func(a, b disk.Frame) bool { return a.Base == b.Base && a.Trim == b.Trim && bytes.Equal(a.Data, b.Data) }
	if !l.fetcher.Done || !slices.EqualFunc(l.fetcher.Frames, want, same) {
		t.Fatalf("fetched %d frames, done = %v; want the %d that were shipped", len(l.fetcher.Frames), l.fetcher.Done, len(want))
	}
}

func TestALargeCopyIsLentAWindowAtATime(t *testing.T) {
	l := newLender(t, 100)
	l.expectFetched(t, l.shipped, func() { l.ship(false) })
	if l.mostRead*frameBytes > 3<<20 {
		t.Errorf("%d frames were read at once", l.mostRead)
	}
}

func TestATrimWaitsForAFetchThatIsUnderWay(t *testing.T) {
	l := newLender(t, 50)
	l.expectFetched(t, l.shipped, func() {
		if l.ship(true); l.refused {
			t.Fatal("the original's frames are refused during the fetch")
		}
	})
	if l.ship(true); len(l.shipped) != 1 {
		t.Error("the copy is not trimmed after the fetch")
	}
}

func TestAFetchThatPausedBeginsAgainAfterATrim(t *testing.T) {
	l := newLender(t, 50)
	for range 10 {
		l.turn()
	}
	l.now = l.now.Add(2 * time.Second)
	l.keeper.Flush(l.now)
	if l.ship(true); len(l.shipped) != 1 {
		t.Fatal("a fetch that has paused holds up a trim")
	}
	for range 50 {
		l.ship(false)
	}
	l.expectFetched(t, l.shipped, func() {})
}
