package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
)

func TestADeposedLeadersWordOnALinkIsNeitherConfirmedNorSpread(t *testing.T) {
	script(t, func(s *stage) {
		declare := func(leader unit.NodeID, down bool) (committed bool) {
			var confirmation steward.Confirmation
			s.Machines[leader].Do(func() {
				if err := s.Node(leader).SetLinkDown(core, down); err != nil {
					s.t.Error(err)
				}
				confirmation, _ = s.Node(leader).Confirm(s.Plan().Links[core].Steward)
			})
			s.within(5*time.Second, "the order has an outcome", func() (deposed bool) {
				if confirmation != nil {
					committed, deposed = confirmation()
				}
				return committed || deposed
			})
			return committed
		}
		s.Check.LinkCut(core)
		old := s.leaderOf(core)
		if !declare(old, true) {
			s.fatalf("a leader in office confirmed nothing")
		}
		s.Run(time.Second)
		heal := s.sever([]unit.NodeID{old}, slices.DeleteFunc(s.coreVoters(), func(id unit.NodeID) bool { return id == old }))
		if declare(old, false) {
			s.fatalf("a leader without its members confirmed an order")
		}
		heal()
		s.Run(5 * time.Second)
		if !s.Books(core).Down {
			s.fatalf("an order that was never committed has brought the link up")
		}
	})
}
