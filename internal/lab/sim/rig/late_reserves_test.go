package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/rig"
)

func madeAt(t unit.Time, r call.Request) call.Request {
	r.Made = t
	return r
}

func TestALateReserveRevivesNoIDWhoseReleaseWasLost(t *testing.T) {
	for name, then := range map[string]func(*estranged){
		"nothing": func(*estranged) {}, "a crash": (*estranged).crash, "a power loss": (*estranged).losePower,
	} {
		t.Run("and then "+name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				restored, lost := e.request("out", unit.Mbps, time.Hour), e.request("out", unit.Mbps, time.Hour)
				made, released := e.Time(), unit.Time(0)
				e.obtain(time.Second, "an admit", e.id, restored)
				e.loseTail(func() {
					e.obtain(time.Second, "an admit", e.id, lost)
					e.release(restored.ID)
					e.release(lost.ID)
					released = e.Time()
				})
				e.settle()
				then(e)
				e.obtain(5*time.Second, "a call that is made now is admitted", e.id, e.request("out", unit.Mbps, time.Hour))
				for ; e.Time().Sub(released) < call.DeadTime; e.Run(time.Second) {
					for _, date := range []unit.Time{rig.Undated, made, e.Time().Add(time.Hour)} {
						e.expectOutcome(e.id, madeAt(date, lost), call.Rejected)
						e.expectOutcome(e.id, madeAt(date, restored), call.Rejected)
					}
				}
				e.obtain(10*time.Second, "a call with no date is admitted", e.id, madeAt(rig.Undated, e.request("out", unit.Mbps, time.Hour)))
			})
		})
	}
}

func TestAReserveNeedsNoDateAfterAStartThatLostNoDisk(t *testing.T) {
	for name, fault := range map[string]func(*estranged){
		"a clean move": func(e *estranged) { e.swapDisk(e.id) }, "a crash": (*estranged).crash, "a power loss": (*estranged).losePower,
		"a power loss and a crash": func(e *estranged) { e.losePower(); e.settle(); e.crash() },
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				e.viewers(e.id, 1)
				e.settle()
				fault(e)
				e.obtain(2*time.Second, "an admit", e.id, madeAt(rig.Undated, e.request("out", unit.Mbps, time.Hour)))
			})
		})
	}
}

func TestAnUndatedRepeatOfWhatWasAdmittedSinceTheLossIsConfirmed(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.loseTail(e.expectAdmits)
		r := e.request("out", unit.Mbps, time.Hour)
		e.obtain(2*time.Second, "an admit", e.id, r)
		e.expectOutcome(e.id, madeAt(rig.Undated, r), call.OK)
	})
}

// It is the same request to the same disks as a late copy.
func TestKnownIssueAnUndatedReserveWaitsAMinuteAfterALostDisk(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.loseTail(e.expectAdmits)
		e.knownIssue(!e.admitsSoon(e.id, madeAt(rig.Undated, e.request("out", unit.Mbps, time.Hour))), "a new id is rejected on an empty link")
	})
}
