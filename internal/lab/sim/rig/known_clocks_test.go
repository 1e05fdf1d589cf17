package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// In these stories a clock is wrong, and too few sound ones can be heard to outvote it. All are expected to fail.

// readAtHolder asks for a reservation, and leaves the answer to the checker.
func (s *stage) readAtHolder(id string) {
	s.Ask(holder, call.Request{Op: call.Get, ID: id}, nil)
	s.Run(100 * time.Millisecond)
}

func TestKnownIssueAnEdgeOfTwoThatBootsWithAWrongClockAnswersNothing(t *testing.T) {
	knownBreach(t, firstEdges(2, plan.TrustAlways), refused, func(s *stage, wrong bool) {
		if s.Machines[holder].PowerOff(); wrong {
			s.Machines[holder].Clock.Step = 5 * time.Second
		}
		s.Start(holder)
		s.Run(time.Minute)
		s.promise(s.ready(holder)(), refused, "it has not started a minute later")
	})
}

func TestKnownIssueAnExpiredIDReadsAsLiveAfterAFreezeOfBothClocks(t *testing.T) {
	knownBreach(t, withOneMachine, check.Revived, func(s *stage, frozen bool) {
		r := s.request("out", unit.Mbps, 10*time.Second)
		s.obtain(time.Second, "an admit", holder, r)
		if s.Isolate([]unit.NodeID{holder}); frozen {
			s.freezeBothClocks(20*time.Second, s.Machines[holder])
		} else {
			s.Run(20 * time.Second)
		}
		s.readAtHolder(r.ID)
	})
}

func TestKnownIssueATTLFallsShortAfterAFreezeOfBothClocks(t *testing.T) {
	knownBreach(t, withOneMachine, check.Shortened, func(s *stage, frozen bool) {
		if s.stock(holder, 1); frozen {
			s.freezeBothClocks(20*time.Second, s.Machines[holder])
		}
		s.promise(s.admitsOn(s.Machines[holder], s.request("out", unit.Mbps, time.Minute)), refused, "its slack is not spent")
	})
}

func TestKnownIssueACutOffEdgeWhoseClockIsSteppedForwardAdmitsNothing(t *testing.T) {
	knownBreach(t, withOneMachine, refused, func(s *stage, stepped bool) {
		if s.stock(holder, 1); stepped {
			s.Machines[holder].Clock.Step = time.Second
		}
		s.Run(time.Minute)
		s.promise(s.ask(holder, s.request("out", unit.Mbps, time.Minute)).Reason != call.ClockSuspect, refused, "it gives CLOCK_SUSPECT a minute later")
	})
}

// Its disk and its clocks read just as in TestAClusterOfOneThatBootsWithAFastClockEndsNothingEarly.
func TestKnownIssueAClusterOfOneHoldsWhatExpiredWhileItWasDown(t *testing.T) {
	knownBreach(t, firstEdges(1, plan.TrustAlways), refused, func(s *stage, reboots bool) {
		s.obtain(2*time.Second, "an admit", holder, s.request("out", most, time.Minute))
		if reboots {
			s.Machines[holder].PowerOff()
		} else {
			s.Machines[holder].Kill()
		}
		s.Run(2 * time.Hour)
		s.Start(holder)
		s.Run(20 * time.Second)
		next := s.request("out", most, time.Minute)
		next.Wait = time.Second
		s.promise(s.ask(holder, next).Outcome == call.OK, refused, "an empty link is full")
	})
}
