package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// These stories are about whom a node asks for bars, and for how long, before it heeds a lone member.

func TestEdgesThatHaveServedHeedTheLastMachineAfterARefoundingWhileMostNodesAreDark(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		lost := s.Others(holder, rival, s.Plan().Hosts()[0])
		s.cutPower(lost)
		s.refound(plan.Arbiter, lost...)
		s.within(5*time.Second, "the holder is checked in", func() bool { return s.Node(holder).Edge().Accounts[0].CheckedIn })
	})
}

// Like the edges of an earlier release, these have no bar.
func TestAnEdgeThatHasServedUnderManyMachinesHeedsTheLastWhileTheOthersAreDark(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		s.stop(holder)
		s.cutPower([]unit.NodeID{rival, rival + 1})
		s.changeAnyway(func(net *topology.Topology) { net.Stewards = net.Stewards[:1] })
		s.within(30*time.Second, "one member is left", func() bool { _, v, led := s.Leader(plan.Arbiter); return led && len(v.Voters) == 1 })
		s.Start(holder)
		s.within(10*time.Second, "the holder is ready", s.ready(holder))
	})
}

// The holder's folder is from when it was the only edge, and the original is heard before the later plan.
func TestAWipedNodeAsksTheNodesOfTheLatestPlan(t *testing.T) {
	oneEdge := func() *topology.Topology {
		net := oneLinkWith(1)
		net.Edges = net.Edges[:1]
		return net
	}
	scriptOn(t, oneEdge, 3, func(s *stage) {
		s.edit(func(net *topology.Topology) { net.Edges = oneLinkWith(1).Edges })
		for _, m := range s.Grow() {
			s.Start(m.ID)
		}
		s.within(10*time.Second, "the new edges serve", func() bool { return s.Disorder() == "" })
		original := s.cloneLoneMember()
		original.Pause()
		s.snapshot(holder)()
		s.Machines[holder].Disk.Wipe()
		s.delay(3*time.Second, func(_, to unit.NodeID, m wire.Message) bool { return to == holder && is[*wire.NewPlan](m) })
		s.Start(holder)
		original.Resume()
		if s.admitsALostSession(holder) {
			s.fatalf("the original has granted to the holder")
		}
	})
}

// The holder is cut off from before it is drained until after the clone has put it to use again.
func TestANodeThatMissedItsOwnDrainingTakesNoGrantFromTheOriginal(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]time.Duration{"it hears of the plan first": 0, "it asks the original first": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			forgetful(t, 1, func(s *stage) {
				listed, id := placement.Topology(s.Plan()).Edges, s.Plan().Hosts()[0]
				s.Machines[holder].Unplugged = true
				s.edit(func(net *topology.Topology) { net.Edges = net.Edges[1:] })
				s.Run(3 * time.Second)
				original := s.Machines[id]
				image := original.Disk.Image()
				original.Pause()
				clone := s.Replace(id)
				clone.Disk.RollBack(image)
				clone.Shuns, original.Shuns = []unit.NodeID{holder}, s.Others(holder)
				s.Start(id)
				s.Run(3 * time.Second)
				s.edit(func(net *topology.Topology) { net.Edges = listed })
				planAt := s.Now() + late
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return (from == id || to == id) && m.Class() == wire.ClassBackup || is[*wire.NewPlan](m) && (from == id || s.Now() < planAt)
				}
				s.Machines[holder].Unplugged = false
				if late == 0 {
					s.Machines[holder].Do(func() { s.Node(holder).Receive(rival, &wire.NewPlan{Plan: s.Plan()}) })
					s.Run(time.Second)
				}
				original.Resume()
				s.expectOneGrant(holder)
			})
		})
	}
}
