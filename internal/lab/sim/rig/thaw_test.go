package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// In these stories a hypervisor stops both clocks of some machines, and their wall clocks are put right later.

func (s *stage) freezeBothClocks(d time.Duration, machines ...*world.Machine) {
	for _, m := range machines {
		m.Suspend()
	}
	s.Run(d)
	for _, m := range machines {
		m.Clock.Step = -d
		m.Resume()
	}
}

func fewEdges(count int) func() *topology.Topology {
	return func() *topology.Topology {
		net := network()
		net.Links, net.Edges = net.Links[:south], net.Edges[:count]
		net.MaxTTL, net.Lease = 10*time.Minute, 10*time.Minute
		return net
	}
}

func TestAClusterThatWasFrozenWholeFollowsItsWallClocksAsTheyArePutRight(t *testing.T) {
	for _, count := range []int{2, 3, 6} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			scriptOn(t, fewEdges(count), 3, func(s *stage) {
				s.freezeBothClocks(20*time.Second, s.Machines...)
				for _, m := range s.Machines {
					s.Run(2 * time.Second)
					m.Clock.Step = 0
				}
				s.Run(6 * time.Second)
				for edge := range unit.NodeID(count) {
					if c := s.Node(edge).Edge().Clock; !c.Trusted || s.Time().Sub(c.Now) > time.Second {
						s.fatalf("n%d has %+v, which is %v behind", edge, c, s.Time().Sub(c.Now))
					}
					s.obtain(time.Second, "an admit", edge, s.request("out", unit.Mbps, 10*time.Second))
				}
			})
		})
	}
}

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
