package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	v1 "headroom/api/headroomv1"
)

// lazyTarget has taken some events, and still has some.
type lazyTarget struct {
	lines
	taken, has uint64
}

func (l *lazyTarget) lastReceipt() receipt { return receipt{Sequence: l.taken} }
func (*lazyTarget) syncedReceipt() receipt { return receipt{} }
func (*lazyTarget) setSynced(receipt)      {}
func (l *lazyTarget) resume(r receipt)     { l.taken = r.Sequence }

func (l *lazyTarget) check(_ context.Context, r receipt) error {
	if r.Sequence > l.has {
		return errForgotten
	}
	return nil
}

func TestAnEdgeHearsOnlyOfWhatIsSyncedOrKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, target := newTrial(t), new(lazyTarget)
		s, err := OpenState(r.state)
		r.check(err)
		defer s.Close()
		take := func(sequence uint64) {
			target.taken, target.has = sequence, sequence
			s.advance("e", place{Cursor: fmt.Sprint(sequence), Sequence: sequence})
			r.check(s.save(target))
		}
		after := func(d time.Duration, want string) {
			t.Helper()
			time.Sleep(d)
			if r.check(errors.Join(s.confirm(t.Context(), target), s.save(target))); s.sureCursor("e") != want {
				t.Errorf("the edge hears of %q, and not of %q", s.sureCursor("e"), want)
			}
		}
		take(1)
		take(2)
		after(2*time.Minute, "")
		take(3)
		after(time.Minute, "2")
		r.check(s.keep("e", new(v1.ListEventsResponse), 3))
		after(0, "3")
		after(syncedAfter, "3")
		if _, err := os.Stat(s.keptPath("e")); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the copy has stayed: %v", err)
		}

		take(4)
		s.retire("e")
		target.has = 3
		time.Sleep(time.Hour)
		r.fails(s.confirm(t.Context(), target), errForgotten.Error())
		if tooLate := s.rewind(); len(tooLate) != 1 || s.stored.Edges["e"].Cursor != "3" {
			t.Errorf("it has gone back to %v, too late for %v", s.stored.Edges, tooLate)
		}
	})
}

// slowTarget takes a while over each check.
type slowTarget struct{ lazyTarget }

func (*slowTarget) check(ctx context.Context, _ receipt) error { return sleep(ctx, time.Second) }

func TestTwoChecksAtOnceDropAStretchOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &State{stored: storedState{Unsure: make([]stretch, 1)}}
		var both sync.WaitGroup
		for range 2 {
			both.Go(func() { _ = s.confirm(t.Context(), new(slowTarget)) })
		}
		if both.Wait(); len(s.stored.Unsure) > 0 {
			t.Errorf("%v is still unsure", s.stored.Unsure)
		}
	})
}

func TestMoreKeptEventsThanMayBeUnderWayComeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = mostUnderWay + 1
		r, last, log := newTrial(t), new(v1.ListEventsResponse), slog.New(slog.DiscardHandler)
		for i := range uint64(count) {
			last.Events = append(last.Events, &v1.Event{Sequence: i + 1})
		}
		s, err := OpenState(r.state)
		r.check(err)
		defer s.Close()
		r.check(s.keep("e", last, count))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		x := &exporter{Config: Config{Target: newLines(&r.out), State: s, Log: log}, underWay: semaphore.NewWeighted(mostUnderWay)}
		r.check(x.resendKept(ctx))
		if got := bytes.Count(r.out.Bytes(), lineFeed); got != count || s.stored.Edges["e"].Sequence != count {
			t.Errorf("%d events have come again, and the export is at %v", got, s.stored.Edges)
		}
	})
}

func TestACheckDoesNotSayThatRefusedEventsGoOn(t *testing.T) {
	r := newTrial(t)
	log := slog.New(slog.NewTextHandler(&r.told, nil))
	x := &exporter{Config: Config{Target: new(lazyTarget), State: new(State)}, target: trouble{log: log}}
	x.target.note(errors.New("the stream is full"))
	if r.check(x.checkTarget(t.Context())); bytes.Contains(r.told.Bytes(), []byte("goes on")) {
		t.Errorf("the export says %q", &r.told)
	}
}

func TestEventsThatAreGoneWhenATargetNeedsAllAgainFailTheRun(t *testing.T) {
	r := newTrial(t)
	r.check(r.run(&fakeEdge{last: 5}))
	s, err := OpenState(r.state)
	r.check(err)
	s.doubtAll()
	s.rewind()
	r.check(s.save(new(lazyTarget)))
	r.check(s.Close())
	r.fails(r.run(&fakeEdge{first: 5, last: 5}), "were gone")
	r.expect("events 1 to 4", "e0/5")
}
