package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// No edge testifies, as for a steward that has none. So only the machines of the later plan can say what the old members have lost.
func TestMembersThatArePutBackAskTheMachinesThatALaterPlanNames(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		old := s.Plan().Hosts()
		putBack := s.snapshot(old...)
		grown := oneLinkWith(6)
		grown.Stewards = grown.Stewards[3:]
		later := s.announce(grown)
		s.startAll(later...)
		s.within(30*time.Second, "the steward has moved", func() bool {
			_, v, led := s.Leader(plan.Arbiter)
			return led && slices.Equal(slices.Sorted(slices.Values(v.Voters)), later)
		})
		putBack()
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			isEdge, ofPlans := !s.Plan().Nodes[from].StewardMachine, is[*wire.Ping](m) || is[*wire.Pong](m) || is[*wire.NewPlan](m)
			return slices.Contains(old, to) && isEdge && !ofPlans
		}
		s.startAll(old...)
		for range 100 {
			s.Run(50 * time.Millisecond)
			for _, id := range old {
				if v, _ := s.Node(id).Steward(plan.Arbiter, false); v.Leading {
					s.fatalf("n%d leads beside the later machines", id)
				}
			}
		}
	})
}
