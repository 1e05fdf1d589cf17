package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"headroom/internal/lab/record"
)

// readPace is how hard a read-back leans on its edge.
type readPace struct {
	lot int
	gap time.Duration
}

var (
	atOnce    = readPace{lotSize, 0}
	underLoad = readPace{32, 2 * time.Millisecond}
)

// requestRead is called with the lock held.
func (b *Bench) requestRead(e *edge) {
	if e.reread = e.reading; !e.reading {
		e.reading = true
		b.wantRead <- e
	}
}

// readAfterFaults reads an edge back soon after each fault, since a reservation that the
// fault lost may be released before the run ends.
func (b *Bench) readAfterFaults(ctx context.Context) {
	const edgesAtOnce = 16
	var wg sync.WaitGroup
	for range edgesAtOnce {
		wg.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case e := <-b.wantRead:
					b.readBack(ctx, e, underLoad)
					b.mu.Lock()
					if e.reading = false; e.reread {
						b.requestRead(e)
					}
					b.mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
}

// readBack reads every id that an edge was sent. Live ones come first, newest first: those are
// what a fault is likeliest to lose, and an edge that is catching up cannot speak for the rest.
func (b *Bench) readBack(ctx context.Context, e *edge, pace readPace) {
	var live, others []uint32
	for lot := range slices.Chunk(e.requests, 4096) {
		b.mu.Lock()
		now := b.now()
		for _, i := range lot {
			if r := &b.rec.Requests[i]; r.Admitted != record.Never && r.LiveUntil() > now {
				live = append(live, i)
			} else if r.Sent != record.Never {
				others = append(others, i)
			}
		}
		b.mu.Unlock()
		if !sleep(ctx, pace.gap) {
			return
		}
	}
	slices.Reverse(live)
	slices.Reverse(others)
	for lot := range slices.Chunk(append(live, others...), pace.lot) {
		if !b.readLot(ctx, e, lot) || !sleep(ctx, pace.gap) {
			return
		}
	}
}

// readLot repeats reads until each has a definite answer, and reports whether it got there.
func (b *Bench) readLot(ctx context.Context, e *edge, lot []uint32) bool {
	for deadline := time.Now().Add(patience); ; {
		sent := b.now()
		answers := exchange(e, opsFor(lot, b.getOp))
		last := time.Now().After(deadline)
		var again []uint32
		b.mu.Lock()
		for n, a := range answers {
			found := answerOf(a.Result)
			if passing(found.Outcome) {
				if again = append(again, lot[n]); !last {
					continue
				}
			}
			b.rec.NoteRead(lot[n], sent, a.at.Sub(b.zero), &found)
		}
		b.mu.Unlock()
		if lot = again; len(lot) == 0 || last || !sleep(ctx, repeatAfter) {
			return len(lot) == 0
		}
	}
}
