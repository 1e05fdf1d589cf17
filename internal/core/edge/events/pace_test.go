package events

import (
	"testing"
	"time"

	"headroom/internal/core/commitlog"
	"headroom/internal/core/unit"
)

// flush makes one step after so many requests, whose events are synced. It returns how many were packed, and when the archive wants the next.
func (e *loneEdge) flush(now unit.Mono, requests int) (packed int, wake unit.Mono) {
	before := e.whole.Next
	e.pacer.Begin(now)
	for range requests {
		e.add(false)
		e.pacer.Served(e.pacer.Spent())
	}
	e.shelf.Advance(now)
	e.pacer.Open(false)
	wake = min(e.Flush(now), e.pacer.Close())
	for ; len(e.pending) > 0; e.pending = e.pending[1:] {
		e.pending[0]()
	}
	return int(e.whole.Next - before), wake
}

func TestEventsArePackedAtThePaceOfTheirComingAndTheRestInALull(t *testing.T) {
	const each, gap = 32, 500 * time.Microsecond
	e := newLoneEdge(false)
	e.log = commitlog.New(e, 0)
	now, wake := unit.Mono(1), unit.Never
	for len(e.shelf.Own()) < 3 || e.goal == 0 {
		var packed int
		now = now.Add(gap)
		if packed, wake = e.flush(now, each); packed > packingPace*each || e.Behind(now) {
			t.Fatalf("after %d events, a step has packed %d, and %d are in no volume", e.history.Next, packed, e.history.Next-e.history.shelved)
		}
	}
	for lullFrom := now; len(e.shelf.Own()) == 3; _, wake = e.flush(now, 0) {
		if now = wake; now.Sub(lullFrom) > 10*lull {
			t.Fatalf("the fourth volume is unfinished after %v without an event", now.Sub(lullFrom))
		}
	}
}
