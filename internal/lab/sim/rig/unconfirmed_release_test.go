package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

func TestAnIDThatIsReleasedJustAfterAFreezeStaysDeadThoughTheEdgeEndsUnheard(t *testing.T) {
	ends := map[string]func(s *stage, m *world.Machine){
		"power loss": func(_ *stage, m *world.Machine) { m.PowerOff() },
		"kill":       func(_ *stage, m *world.Machine) { m.Kill() },
		"clean stop": func(s *stage, m *world.Machine) { s.stop(m.ID); m.PowerOff() },
		"lost disk": func(s *stage, m *world.Machine) {
			s.Run(200 * tick)
			m.PowerOff()
			m.Disk.Wipe()
			s.Check.Excuse(m.ID)
		},
		"start twice": func(s *stage, m *world.Machine) { m.PowerOff(); s.Start(m.ID); s.Run(time.Second); m.PowerOff() },
	}
	for name, end := range ends {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, fewEdges(6), 2, func(s *stage) {
				const edge = 5
				m, r := s.Machines[edge], s.request("out", unit.Mbps, 10*time.Minute)
				s.obtain(time.Second, "an admit", edge, r)
				s.Net.Blocked = func(_, to unit.NodeID, _ wire.Message) bool { return to == edge }
				s.freezeBothClocks(65*time.Second, m)
				s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
				end(s, m)
				m.Clock.Step = 0
				s.Net.Blocked = nil
				s.Start(edge)
				for range 50 {
					if s.Run(time.Second); s.ask(edge, r).Outcome == call.OK {
						s.fatalf("the id is live again")
					}
				}
				s.obtain(15*time.Second, "the id's minute ends", edge, r)
			})
		})
	}
}

func TestAPowerLossDoesNotBeginTheMinuteOfAConfirmedReleaseAgain(t *testing.T) {
	scriptOn(t, fewEdges(6), 2, func(s *stage) {
		const edge = 5
		r := s.request("out", unit.Mbps, 10*time.Minute)
		s.obtain(time.Second, "an admit", edge, r)
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		s.Run(3 * time.Second)
		s.Machines[edge].PowerOff()
		s.Run(call.DeadTime)
		s.Start(edge)
		s.obtain(3*time.Second, "the id is free", edge, r)
	})
}
