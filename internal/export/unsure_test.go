package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"testing/synctest"
	"time"

	v1 "headroom/api/headroomv1"
)

// lazyTarget has taken some events, and still has some.
type lazyTarget struct {
	lines
	taken, has uint64
}

func (l *lazyTarget) lastReceipt() receipt { return receipt{Sequence: l.taken} }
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
