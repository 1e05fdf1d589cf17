package rig_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

func TestOnlyOneMachineOfAnEdgeFoundsARefoundedSteward(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count, " founders"), func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) { s.foundBesideOldMachines(count) })
		})
	}
}

// The founders' replaced machines have been rebooted, as 'refound' asks, and no other node answers any of them.
func (s *stage) foundBesideOldMachines(count int) {
	var founders []unit.NodeID
	var replaced []*world.Machine
	for _, edge := range s.Others() {
		if len(founders) < count && len(s.Node(edge).Hosted()) == 0 {
			founders, replaced = append(founders, edge), append(replaced, s.Machines[edge])
			s.Machines[edge].PowerOff()
			s.Replace(edge)
			s.Start(edge)
			s.within(5*time.Second, "it is ready", s.ready(edge))
		}
	}
	s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return !is[*wire.Ping](m) && !is[*wire.Pong](m) }
	for _, old := range replaced {
		s.StartOn(old)
	}
	s.Run(2 * time.Second)

	next, err := placement.Refound(s.Plan(), plan.Arbiter, s.Others(founders...), s.Time())
	if err != nil || len(next.Stewards[plan.Arbiter].Founders) != count || !s.OrderFounders(next) {
		s.fatalf("the steward is not ordered on %d founders: %v", count, err)
	}
	other := s.Others(founders...)[0]
	for _, old := range replaced {
		s.Machines[old.ID].Do(func() { err = errors.Join(err, s.Node(old.ID).ProposePlan(next)) })
		old.Do(func() { rig.NodeOn(old).Receive(other, &wire.NewPlan{Plan: next}) })
	}
	s.Run(2 * time.Second)
	for _, old := range replaced {
		if err != nil || rig.NodeOn(old).Plan().Rank() != next.Rank() {
			s.fatalf("the plan did not reach both machines: %v", err)
		}
		if first, second := s.Node(old.ID).Hosted(), rig.NodeOn(old).Hosted(); !slices.Contains(first, plan.Arbiter) || len(second) > 0 {
			s.failf(check.LedgersDiffer, "the new machine has replicas of %v, and the old one of %v", first, second)
		}
	}
}

func TestARefoundingWhoseFoundersLosePower(t *testing.T) {
	order := func(s *stage) (unit.StewardID, *plan.Plan, []unit.NodeID) {
		id := s.Plan().Links[north].Steward
		next, err := placement.Refound(s.Plan(), id, s.members(plan.Arbiter), s.Time())
		if err != nil || !s.OrderFounders(next) {
			s.fatalf("the steward is not ordered: %v", err)
		}
		return id, next, next.Stewards[id].Founders
	}
	t.Run("goes on if they had founded it", func(t *testing.T) {
		evening(t, plan.TrustNever, func(s *stage) {
			id, next, founders := order(s)
			s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.RaftProbe](m) }
			s.propose(next)
			s.Run(1500 * time.Millisecond)
			if s.Check.Ledger(id).Generation > 0 {
				s.fatalf("the steward has had its first election")
			}
			s.cutPower(founders)
			s.Net.Blocked = nil
			s.startAll(founders...)
			s.within(5*time.Second, "it has a leader", func() bool { return s.Check.Ledger(id).Generation > 0 })
		})
	})
	t.Run("can be repeated if they had only taken the order", func(t *testing.T) {
		evening(t, plan.TrustNever, func(s *stage) {
			id, next, founders := order(s)
			s.cutPower(founders)
			if s.OrderFounders(next) {
				s.fatalf("dark founders take an order")
			}
			s.propose(next)
			s.Run(time.Second)
			s.startAll(founders...)
			s.Run(time.Second)
			id, next, _ = order(s)
			s.propose(next)
			s.within(5*time.Second, "it has a leader", func() bool { return s.Check.Ledger(id).Generation > 1 })
		})
	})
}

func (s *stage) cutPower(nodes []unit.NodeID) {
	for _, id := range nodes {
		s.Machines[id].Crash(powerLoss)
	}
}
