package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestADiskThatIsPutBackWhileCutOffDoesNotRejectALiveID(t *testing.T) {
	scriptOn(t, withOneMachine, 5, func(s *stage) {
		putBack := s.snapshot(holder)
		booked := s.bookMost()
		s.Run(2 * time.Second)
		heal := s.Isolate([]unit.NodeID{holder})
		putBack()
		s.Machines[holder].PowerOff()
		s.Start(holder)
		s.Run(5 * time.Second)
		if a := s.ask(holder, booked); a.Outcome != call.Unavailable {
			s.fatalf("the repeat of a live Reserve gives %+v", a)
		}
		heal()
		s.obtain(5*time.Second, "the restored reservation", holder, call.Request{Op: call.Get, ID: booked.ID})
	})
}
