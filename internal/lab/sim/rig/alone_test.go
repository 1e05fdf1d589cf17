package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// The edge's replaced machine has been rebooted, as 'refound' asks, and no other node answers either of the two.
func TestOnlyOneMachineOfAnEdgeFoundsAStewardOfOne(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		old := s.Machines[edge]
		old.PowerOff()
		s.Replace(edge)
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return !is[*wire.Ping](m) && !is[*wire.Pong](m) }
		s.StartOn(old)
		s.Run(2 * time.Second)

		next, err := placement.Refound(s.Plan(), plan.Arbiter, s.Others(edge), s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		other := s.Others(edge)[0]
		s.Machines[other].Do(func() { err = s.Node(other).ProposePlan(next) })
		if err == nil {
			s.fatalf("n%d takes an order that only n%d can carry out", other, edge)
		}
		s.Machines[edge].Do(func() { err = s.Node(edge).ProposePlan(next) })
		old.Do(func() { rig.NodeOn(old).Receive(other, &wire.NewPlan{Plan: next}) })
		s.Run(2 * time.Second)
		if err != nil || rig.NodeOn(old).Plan().Rank() != next.Rank() {
			s.fatalf("the plan did not reach both machines: %v", err)
		}
		if first, second := s.Node(edge).Hosted(), rig.NodeOn(old).Hosted(); !slices.Contains(first, plan.Arbiter) || len(second) > 0 {
			s.failf(check.LedgersDiffer, "the new machine has replicas of %v, and the old one of %v", first, second)
		}
	})
}
