package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
)

func TestAPowerLossDuringARestartRevivesNothingThatWasAdmittedAndReleasedInIt(t *testing.T) {
	scriptOn(t, separateStewards, 2, func(s *stage) {
		edge, r := s.outsider(), s.request("home", unit.Mbps, time.Hour)
		s.stop(edge)
		s.startApartFrom(edge, core)
		s.obtain(10*time.Second, "an admit", edge, r)
		r.Revision = s.ask(edge, call.Request{Op: call.Get, ID: r.ID}).Reservation.Revision
		s.obtain(time.Second, "its release", edge, call.Request{Op: call.Release, ID: r.ID})
		s.Run(2 * call.DeadTime)
		s.Net.Blocked = nil
		s.cutPower([]unit.NodeID{edge})
		s.Start(edge)
		s.within(10*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		if a := s.ask(edge, r); a.Outcome != call.NotFound {
			s.failf(check.Revived, "its regain gives %+v", a)
		}
	})
}
