package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestASessionWhoseRestoredExpiryHasPassedIsRegainedAfterASecondLostDisk(t *testing.T) {
	inVillage(t, func(e *estranged) {
		r := e.request("out", 1, 30*time.Second)
		e.obtain(time.Second, "an admit", e.id, r)
		r.Revision = e.ask(e.id, r).Reservation.Revision
		e.settle()
		e.away = e.keepers
		e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: r.ID, TTL: time.Hour})
		e.loseDisk(0)
		e.within(time.Minute, "its restored expiry passes", func() bool { return e.Check.Edge(e.id).Live == 0 })
		e.loseDisk(0)
		e.obtain(2*time.Second, "a regain", e.id, r)
	})
}
