package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

func oldMachines() *topology.Topology { return machinesIn("old", "abc") }

func TestEdgesThatMissedTheReplacementOfEveryMachineReturn(t *testing.T) {
	for _, poweredOff := range []bool{true, false} {
		t.Run(fmt.Sprint("powered off ", poweredOff), func(t *testing.T) {
			scriptOn(t, oldMachines, 2, func(s *stage) {
				away, old := []unit.NodeID{0, 1, 2}, s.Plan().Hosts()
				back := s.Isolate(away)
				if poweredOff {
					for _, id := range away {
						s.Machines[id].PowerOff()
					}
				}
				s.startAll(s.announce(machinesIn("new", "abc"))...)
				s.within(30*time.Second, "the new machines have their seats", func() bool { return s.unseated() == "" })
				for _, id := range old {
					next, _ := placement.Retire(s.Plan(), id)
					s.enact(next)
					s.Machines[id].PowerOff()
				}
				s.Run(3 * time.Second)
				back()
				s.startAll(away...)
				s.within(3*time.Second, "the edges have the plan", func() bool {
					return !slices.ContainsFunc(away, func(id unit.NodeID) bool { return s.Node(id).Plan().Rank() != s.Plan().Rank() })
				})
				s.obtain(10*time.Second, "a refill", 0, s.request("out", 5*unit.Gbps, time.Second))
			})
		})
	}
}

func TestAnEdgeTakesNoPlanFromAnEdgeThatItHasNotHeardOf(t *testing.T) {
	scriptOn(t, oldMachines, 1, func(s *stage) {
		s.Isolate([]unit.NodeID{0})
		net, had := oldMachines(), s.Plan().Rank()
		net.Edges = edgesIn("cbaa").Edges
		added := s.announce(net)[0]
		s.Machines[0].Do(func() { s.Node(0).Receive(added, &wire.NewPlan{Plan: s.Plan()}) })
		if s.Run(time.Second); s.Node(0).Plan().Rank() != had {
			s.fatalf("it took the plan")
		}
	})
}

func TestAnEdgeThatIsAddedAfterARefoundingWaitsForNoBackup(t *testing.T) {
	brief := func(regions string) *topology.Topology {
		net := edgesIn(regions)
		net.MaxTTL, net.Lease = maxTTL, lease
		return net
	}
	scriptOn(t, func() *topology.Topology { return brief("aaa") }, 2, func(s *stage) {
		refound := func() {
			next, err := placement.Refound(s.Plan(), s.Plan().Links[core].Steward, s.Others(0, 1, 2), s.Time())
			if err != nil {
				s.fatalf("%v", err)
			}
			s.enact(next)
			s.Run(3 * time.Second)
		}
		refound()
		added := s.announce(brief("aaaabc"))
		edge := added[0]
		if !slices.ContainsFunc(s.Plan().Nodes[edge].Backups, func(id unit.NodeID) bool { return slices.Contains(added, id) }) {
			s.fatalf("all of its backups run")
		}
		s.Start(edge)
		s.obtain(8*time.Second, "the new edge admits", edge, s.request("out", unit.Mbps, time.Second))

		// The next generation cannot know what the edge has shipped.
		s.Machines[edge].PowerOff()
		refound()
		s.Start(edge)
		if s.Run(8 * time.Second); len(s.Check.Edge(edge).Awaited) == 0 {
			s.fatalf("after another refounding it awaits no backup, but %q", s.Check.Edge(edge).Waiting)
		}
	})
}

// This is expected to fail. The one edge that has the later plan looks like a thief.
func TestKnownIssueEdgesThatMissedTheEndOfAllMachinesStayBehindIfThoseAreLost(t *testing.T) {
	knownBreach(t, oldMachines, check.Stuck, func(s *stage, lost bool) {
		back, machines := s.Isolate([]unit.NodeID{0, 1}), s.Plan().Hosts()
		s.announce(edgesIn("cba"))
		if s.Run(3 * time.Second); lost {
			for _, id := range machines {
				s.Machines[id].PowerOff()
			}
		}
		back()
		s.Run(10 * time.Second)
		s.promise(s.Node(0).Plan().Rank() == s.Plan().Rank(), check.Stuck, "the edge still believes only machines")
	})
}

// This is expected to fail. The edge has heard neither of the machine nor of its end.
func TestKnownIssueARetiredMachinesKeyGivesAPlanToANodeThatNeverKnewIt(t *testing.T) {
	knownBreach(t, oldMachines, believedLie, func(s *stage, away bool) {
		if away {
			s.Isolate([]unit.NodeID{0})
		}
		added := s.announce(machinesIn("old", "abca"))[0]
		s.announce(oldMachines())
		next, err := placement.Retire(s.Plan(), added)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.enact(next)
		s.Run(3 * time.Second)
		if p := s.Node(0).Plan(); int(added) >= len(p.Nodes) || !p.Retired(added) { // Otherwise the handshake refuses the key.
			s.offerTokenTo(0, added)
		}
	})
}

// This is expected to fail. A certificate from a time without machines reads as a machine's does.
func TestKnownIssueAnEdgeFromATimeWithoutMachinesGivesAPlanToANodeThatNeverKnewIt(t *testing.T) {
	knownBreach(t, oldMachines, believedLie, func(s *stage, between bool) {
		s.Isolate([]unit.NodeID{0})
		without, with := edgesIn("cbaa"), oldMachines()
		with.Edges = without.Edges
		added := unit.NodeID(len(s.Plan().Nodes))
		if between {
			s.announce(without)
		}
		s.announce(with)
		s.offerTokenTo(0, added)
	})
}
