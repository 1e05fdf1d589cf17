package rig_test

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
)

// outlined is a network whose edges keep only an outline of the plan in memory.
func outlined() *topology.Topology {
	t := withMachines(1)()
	t.Links[core].Labels = []plan.Label{{Key: "padding", Value: strings.Repeat("x", planlog.OutlineFrom)}}
	return t
}

// An outline does not say who shares the links that its edge does not use.
func TestAStewardThatIsRefoundedOnEdgesWithOutlinesFencesEveryLink(t *testing.T) {
	scriptOn(t, outlined, 1, func(s *stage) {
		s.letEdgesSpeak()
		northern, southern := s.Plan().Links[north].Sharers, s.Plan().Links[south].Sharers
		holder, rival := southern[0], southern[1]
		s.obtain(2*time.Second, "an admit", holder, s.request("home", 6*unit.Gbps, maxTTL))
		s.Isolate([]unit.NodeID{holder})
		s.Machines[s.Plan().Hosts()[0]].PowerOff()
		if !s.Node(northern[0]).Plan().Outline {
			s.fatalf("the edges keep the whole plan")
		}

		for i, link := range []unit.LinkID{core, north, south} { // Each goes to a northern edge that has no replica yet.
			id := s.Plan().Links[link].Steward
			next, err := placement.Refound(s.Plan(), id, s.Others(northern[i]), s.Time())
			if err != nil {
				s.fatalf("%v", err)
			}
			s.Check.Proposed(next)
			s.propose(next)
			s.within(5*time.Second, "the steward is refounded", func() bool { return s.Check.Ledger(id).Generation > 0 })
			s.within(5*time.Second, "the next founder has the plan", func() bool { return s.Node(northern[i+1]).Plan().Version == next.Version })
		}
		s.expectRefused(rival, func() call.Request { return s.request("home", 6*unit.Gbps, time.Second) })
		s.obtain(2*time.Second, "an admit on a link whose edges have all reported", northern[0], s.request("home", 6*unit.Gbps, time.Second))
	})
}
