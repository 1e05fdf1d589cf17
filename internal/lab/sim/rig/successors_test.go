package rig_test

import (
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

// Only one edge has the later plan.
func TestEdgesThatMissedTheEndOfAllMachinesCatchUpIfThoseAreLost(t *testing.T) {
	keptEitherWay(t, oldMachines, func(s *stage, lost bool) {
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
