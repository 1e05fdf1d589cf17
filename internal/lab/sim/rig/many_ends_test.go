package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/sim/check"
)

// In these stories more ids end during a doubt than the edge has memory for.

// churnUntilRefused ends ids a few at a time, so that their tombstones do not fill the memory. It reports whether one was refused.
func (e *estranged) churnUntilRefused(rounds int) bool {
	for range rounds {
		e.Run(pastDead)
		for range 200 {
			r := e.request("out", 1, time.Hour)
			r.Wait = time.Second
			if e.ask(e.id, r).Outcome == call.Overloaded {
				return true
			}
			e.release(r.ID)
		}
	}
	return false
}

func TestALateCopyRevivesNothingHoweverManyIDsHaveEnded(t *testing.T) {
	inSmallVillage(t, func(e *estranged) {
		kept := e.viewers(e.id, 1)
		e.settle()
		lost, again := e.hideAdmits(), e.request("out", 1, time.Hour)
		e.churnUntilRefused(2)
		again.ID = lost[0]
		e.obtain(time.Second, "an admit of a lost id", e.id, again)
		e.release(again.ID)
		refused := e.churnUntilRefused(10)
		e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: kept[0], TTL: time.Hour})
		e.release(lost[1])
		e.Run(pastDead)
		e.withBoth()
		e.expectEnded(lost[:2]...)
		e.expectLive(e.id, lost[2:])
		if !refused || e.churnUntilRefused(10) {
			e.failf(check.Stuck, "admits must stop while the copy is unread, and only then; they stopped before it came: %v", refused)
		}
	})
}

func TestASessionDoesNotRegainAnIDWhoseEndIsForgotten(t *testing.T) {
	for name, then := range map[string]func(*estranged){
		"in one doubt":       func(*estranged) {},
		"after a power loss": (*estranged).losePower,
		"after a lost disk":  func(e *estranged) { e.loseDisk(0) },
	} {
		t.Run(name, func(t *testing.T) { regainForgottenEnd(t, then) })
	}
}

func regainForgottenEnd(t *testing.T, then func(*estranged)) {
	inSmallVillage(t, func(e *estranged) {
		e.losePower()
		e.churnUntilRefused(2)
		r := e.request("out", 1, time.Hour)
		e.obtain(time.Second, "an admit", e.id, r)
		r.Revision = e.ask(e.id, r).Reservation.Revision
		e.release(r.ID)
		e.Run(2 * pastDead)
		then(e)
		e.settle()
		if a := e.ask(e.id, r); a.Outcome == call.OK {
			e.failf(check.Revived, "a released session is regained")
		}
	})
}
