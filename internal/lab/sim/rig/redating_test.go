package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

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
