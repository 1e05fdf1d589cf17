package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
)

// Status, and the reuse of a removed link's number, go by what the edges say of themselves.
func TestANewLeaderKnowsTheConditionOfEveryEdgeThatIsInTouch(t *testing.T) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, func(s *stage) {
		s.Run(5 * time.Second)
		s.Machines[s.leaderOf(core)].Kill()
		s.Run(3 * time.Second)
		_, books, _ := s.Leader(s.Plan().Links[core].Steward)
		inTouch := 0
		for _, e := range books.Edges {
			if e.Silent {
				continue
			}
			if inTouch++; e.Condition.Plan != s.Plan().Rank() {
				t.Errorf("of edge %d it knows: %+v", e.Node, e.Condition)
			}
		}
		if inTouch == 0 {
			t.Error("no edge is in touch with a new leader")
		}
	})
}
