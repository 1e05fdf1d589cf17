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

// blackOutAfterAnOrder commits a plan that only the Arbiter's leader and the holder get. That leader then stays dark after a blackout.
func (s *stage) blackOutAfterAnOrder() *plan.Plan {
	leader, next := s.leaderOf(core), s.edited(func(net *topology.Topology) { net.Links[core].Capacity++ })
	s.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool {
		books, _ := s.Node(leader).Steward(plan.Arbiter, false)
		return from == leader && to != holder && books.Ordered == next.Rank()
	}
	s.propose(next)
	s.within(15*time.Second, "the leader has the plan", func() bool { return s.Node(leader).Plan().Rank() == next.Rank() })
	s.Machines[holder].Do(func() { s.Node(holder).Receive(leader, &wire.NewPlan{Plan: s.Sign(next)}) })
	s.Run(20 * tick)
	s.Net.Blocked = nil
	s.cutPower(s.Others())
	s.startAll(s.Others(leader)...)
	for _, id := range slices.DeleteFunc(next.Hosts(), func(id unit.NodeID) bool { return id == leader }) {
		if s.Node(id).Plan().Rank() == next.Rank() || s.Node(holder).Plan().Rank() != next.Rank() {
			s.fatalf("the plan is not the holder's alone")
		}
		s.Machines[id].Do(func() { s.Node(id).Receive(leader, &wire.Ping{Plan: next.Rank()}) }) // It was on its way.
	}
	return next
}

func TestMachinesDoNotWaitForAPlanThatTheirOwnLogHas(t *testing.T) {
	t.Parallel()
	story := func(s *stage) {
		next := s.blackOutAfterAnOrder()
		s.obtain(5*time.Second, "the link is granted", rival, s.request("out", capacity/2, time.Second))
		s.within(5*time.Second, "the plan spreads", func() bool { return s.Node(rival).Plan().Rank() == next.Rank() })
	}
	t.Run("three trusted", func(t *testing.T) { forgetful(t, 3, story) })
	t.Run("five untrusted", func(t *testing.T) { onUntrustedMachines(t, 5, story) })
}

func TestANodeCatchesUpOnManyChangesThatArriveOutOfOrder(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.Machines[rival].Kill()
		for range 100 {
			s.edit(func(net *topology.Topology) { net.Links[core].Capacity++ })
		}
		s.Net.Ordered = false
		s.Start(rival)
		s.within(5*time.Second, "it has the plan", func() bool { return s.Node(rival).Plan().Rank() == s.Plan().Rank() })
	})
}
