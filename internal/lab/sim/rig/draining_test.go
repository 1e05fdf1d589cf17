package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The link is nearly empty when it is lowered, but its steward has not heard, and goes on granting the old capacity.
func TestALinkIsNotDrainedUntilItsStewardHasThePlan(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.NewPlan](m) }
		link := north
		for ; link < north+2; link++ { // The Arbiter's members have the plan from its log.
			if _, hosts := s.Node(s.leaderOf(link)).Steward(plan.Arbiter, false); !hosts {
				break
			}
		}
		s.changeAnyway(func(n *topology.Topology) { n.Links[link].Capacity = 9 * unit.Gbps })
		if books := s.Books(link); books.Capacity != capacity {
			s.fatalf("the steward has heard: %+v", books)
		}
		edge := slices.DeleteFunc(slices.Clone(s.Plan().Links[link].Sharers), func(id unit.NodeID) bool { return s.Node(id).Plan().Version > 1 })[0]
		s.obtain(2*time.Second, "an admit that moves the books", edge, s.request("home", 2*unit.Gbps, time.Hour))
		s.obtain(2*time.Second, "an admit of the old capacity", edge, s.request("home", 7*unit.Gbps+500*unit.Mbps, time.Hour))
		if s.excessShown(link) == 0 {
			s.fatalf("nothing is shown to drain: %+v", s.Books(link))
		}
	})
}
