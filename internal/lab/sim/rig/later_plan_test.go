package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The member that stays has a later generation, so it answers no probe, and would pass for silent.
func TestMembersThatArePutBackToBeforeARefoundingWaitForThePlanThatAMemberNames(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		machines := s.Plan().Hosts()
		back := machines[1:]
		putBack := s.snapshot(back...)
		s.refound(plan.Arbiter)
		putBack()
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			_, isPlan := m.(*wire.NewPlan)
			return slices.Contains(back, to) && (isPlan || !slices.Contains(machines, from))
		}
		s.startAll(back...)
		for range 100 {
			s.Run(50 * time.Millisecond)
			for _, id := range back {
				if v, _ := s.Node(id).Steward(plan.Arbiter, false); v.Leading {
					s.fatalf("n%d leads generation %d", id, v.Generation)
				}
			}
		}
		s.Net.Blocked = nil
		s.within(2*time.Second, "they have the plan", func() bool {
			return !slices.ContainsFunc(back, func(id unit.NodeID) bool { return s.Node(id).Plan().Rank() != s.Plan().Rank() })
		})
	})
}
