package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// A real process reads what has waited in its sockets only after its first steps.
func TestAPauseUsesUpNoDeadMinuteBeforeWhatWaitedIsRead(t *testing.T) {
	for _, count := range []int{1, 6} {
		t.Run(fmt.Sprint(count, " edges"), func(t *testing.T) {
			scriptOn(t, fewEdges(count), 2, func(s *stage) {
				m, r := s.Machines[0], s.request("out", unit.Mbps, 10*time.Minute)
				release := func() {
					s.obtain(time.Second, "an admit", 0, r)
					s.ask(0, call.Request{Op: call.Release, ID: r.ID})
				}
				release()
				s.Run(call.DeadTime + time.Second/2) // An idle edge is not taken for a paused one.
				release()
				m.Pause()
				s.Run(call.DeadTime + 3*time.Second)
				m.Resume()
				s.Run(time.Second)
				if a := s.ask(0, r); a.Outcome == call.OK {
					s.fatalf("the id is live again")
				}
				s.obtain(10*time.Second, "the id can be used again", 0, r)
			})
		})
	}
}

func TestAnIdleEdgeThatIsCutOffIsNotTakenForAPausedOne(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Minute)
		s.obtain(time.Second, "an admit", edge, r)
		heal := s.Isolate([]unit.NodeID{edge})
		s.Run(30 * time.Second)
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		s.Run(call.DeadTime + time.Second)
		if a := s.ask(edge, r); a.Outcome != call.OK {
			s.fatalf("the id is answered %+v", a)
		}
		heal()
	})
}

func TestAPauseUsesUpNoMinuteAfterALostDiskBeforeWhatWaitedIsRead(t *testing.T) {
	inVillage(t, func(e *estranged) {
		l := e.releaseUnheard()
		l.replaceAtOnce()
		e.Machines[e.id].Pause()
		e.Run(call.DeadTime + 3*time.Second)
		e.Machines[e.id].Resume()
		e.Run(time.Second)
		for _, r := range l.reserves {
			if a := e.ask(e.id, r); a.Outcome == call.OK {
				e.failf(check.Revived, "%s is live again", r.ID)
			}
		}
		e.Run(5 * time.Second)
		e.expectAdmits()
	})
}
