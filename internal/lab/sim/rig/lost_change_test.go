package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// No disk that is left differs from one of a cluster that was never changed.
func TestKnownIssueAChangeThatOnlyLostDisksHadIsGoneAfterARefounding(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		before, members := s.Plan(), s.members(plan.Arbiter)
		others := s.Others(members...)
		heal := s.sever(members, others)
		s.edit(func(net *topology.Topology) { net.Links[core].Capacity /= 2 })
		for _, id := range members {
			s.wipe(id)
		}
		heal()
		next, err := placement.Refound(before, plan.Arbiter, members, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.OrderFounders(next)
		s.Machines[others[0]].Do(func() { _ = s.Node(others[0]).ProposePlan(next) })
		s.within(10*time.Second, "the steward is refounded", func() bool { return s.Check.Ledger(plan.Arbiter).Generation > 0 })
		for _, id := range members {
			s.Start(id)
		}
		s.Run(5 * time.Second)
		cut := slices.ContainsFunc(s.Active(), func(id unit.NodeID) bool {
			return s.Node(id).Plan().Links[core].Capacity != before.Links[core].Capacity
		})
		s.knownIssue(!cut, "every node has the capacity from before the change")
	})
}
