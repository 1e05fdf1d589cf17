package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestALeaderNamesTheMemberThatOneEdgeMissesForAsLongAsItDoes(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3, 4, 5), 2, func(s *stage) {
		s.Run(5 * time.Second)
		first := []unit.NodeID{s.leaderOf(core)}
		names := func(want []unit.NodeID) func() bool {
			return func() bool {
				_, v, found := s.Leader(s.Plan().Links[core].Steward)
				return found && slices.Equal(v.Missed, want)
			}
		}
		heal := s.sever(first, []unit.NodeID{0})
		s.refillOfCore(6*time.Second, 0)
		s.Run(10 * time.Second)
		s.within(time.Second, "the new leader names the old one", names(first))
		heal()
		s.within(5*time.Second, "it names nobody", names(nil))
	})
}
