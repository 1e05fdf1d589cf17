package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// These stories are about the minute for which a released id stays dead.

func TestAnIDThatIsReleasedJustAfterAFreezeStaysDeadForAMinute(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes: ", crashes), func(t *testing.T) {
			scriptOn(t, fewEdges(6), 2, func(s *stage) {
				const edge = 5
				m, r := s.Machines[edge], s.request("out", unit.Mbps, 10*time.Minute)
				s.obtain(time.Second, "an admit", edge, r)
				heal := s.Isolate([]unit.NodeID{edge})
				s.freezeBothClocks(65*time.Second, m)
				s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
				heal()
				s.Run(time.Second)
				m.Clock.Step = 0
				if s.Run(3 * time.Second); crashes {
					m.Kill()
					s.Start(edge)
				}
				for range 55 {
					if a := s.ask(edge, r); a.Outcome == call.OK {
						s.fatalf("the id is live again")
					}
					s.Run(time.Second)
				}
			})
		})
	}
}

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

// The oldest tombstone is the last to get its fresh date, and the others keep the edge busy until then.
func TestAnEdgeThatEndsAsItsTimeLeapsShortensNoDeadMinute(t *testing.T) {
	for name, end := range map[string]func(s *stage, m *world.Machine){
		"kill":       func(_ *stage, m *world.Machine) { m.Kill() },
		"lost write": func(_ *stage, m *world.Machine) { m.KillKeeping(powerLoss) },
		"power loss": func(_ *stage, m *world.Machine) { m.PowerOff() },
		"clean stop": func(s *stage, m *world.Machine) { s.stop(m.ID) },
	} {
		for _, after := range []time.Duration{0, 2 * tick} {
			t.Run(fmt.Sprint(name, " after ", after), func(t *testing.T) {
				scriptOn(t, fewEdges(6), 1, func(s *stage) {
					const edge = 5
					m, r := s.Machines[edge], s.request("out", unit.Mbps, 10*time.Minute)
					s.obtain(time.Second, "an admit", edge, r)
					heal := s.Isolate([]unit.NodeID{edge})
					s.freezeBothClocks(65*time.Second, m)
					s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
					for i := range 20_000 {
						s.Ask(edge, call.Request{Op: call.Release, ID: fmt.Sprint("other", i)}, func(*call.Answer) {})
						if i%500 == 0 {
							s.Run(10 * tick)
						}
					}
					s.Run(100 * tick)
					m.Clock.Step = 0
					heal()
					leapt := func() bool { c := s.Node(edge).Edge().Clock; return c.Trusted && s.Time().Sub(c.Now) < time.Second }
					if !s.Await(3*time.Second, tick/20, leapt) {
						s.fatalf("the time does not leap")
					}
					s.Run(after)
					end(s, m)
					s.Start(edge)
					for range 50 {
						if s.Run(time.Second); s.ask(edge, r).Outcome == call.OK {
							s.fatalf("the id is live again")
						}
					}
					s.obtain(20*time.Second, "the id's minute ends", edge, r)
				})
			})
		}
	}
}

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
