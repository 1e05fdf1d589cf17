package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestADatedReserveRevivesNoIDHoweverLateItIs(t *testing.T) {
	inVillage(t, func(e *estranged) {
		released, held := e.request("out", unit.Mbps, time.Hour), e.request("out", unit.Mbps, time.Hour)
		released.Made, held.Made = e.Time(), e.Time()
		e.obtain(time.Second, "an admit", e.id, released)
		e.obtain(time.Second, "another admit", e.id, held)
		e.release(released.ID)
		for range 2 * 90 {
			if a := e.ask(e.id, released); a.Outcome != call.Ended {
				e.fatalf("a late copy gets %+v", a)
			}
			e.Run(time.Second / 2)
		}
		e.obtain(time.Second, "a repeat of the one that is live", e.id, held)
		released.Made = e.Time().Add(-call.DeadTime / 4)
		e.obtain(2*time.Second, "a new call with the old id", e.id, released)
	})
}
