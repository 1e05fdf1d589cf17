package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// These stories are about whose word on a lone member's bars counts.

func (s *stage) addLink(change func(*topology.Topology, unit.LinkID)) {
	next := s.withLink(change)
	s.propose(next)
	s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
}

func (s *stage) cloneAndPauseOriginal() *world.Machine {
	original := s.cloneLoneMember()
	original.Pause()
	s.Net.Blocked, s.Machines[original.ID].Shuns = nil, nil
	return original
}

// cloneAndAddStranger also adds an edge that uses no link of the Arbiter, and gets no answer about its bar.
func (s *stage) cloneAndAddStranger() (original *world.Machine, stranger unit.NodeID) {
	original = s.cloneAndPauseOriginal()
	s.addLink(func(net *topology.Topology, link unit.LinkID) {
		net.Edges = append(net.Edges, topology.Edge{ID: "stranger", Paths: pathOver(link)})
	})
	stranger = s.Grow()[0].ID
	s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		notice, ok := m.(*wire.RaftTestimony)
		return ok && to == stranger && notice.Route.Steward == plan.Arbiter
	}
	s.Start(stranger)
	s.within(10*time.Second, "the stranger is ready", s.ready(stranger))
	return original, stranger
}

// strandWith cuts some nodes off with the original, which runs again.
func (s *stage) strandWith(original *world.Machine, nodes ...unit.NodeID) {
	s.Machines[original.ID].Shuns, original.Shuns = nodes, s.Others(nodes...)
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return from != original.ID && to != original.ID && slices.Contains(nodes, from) != slices.Contains(nodes, to) && m.Class() != wire.ClassBackup
	}
	original.Resume()
	for _, id := range nodes { // Its answers make it the machine that they call.
		if !s.Machines[id].Up() {
			s.Start(id)
		}
		s.Run(tick)
		original.Do(func() { rig.NodeOn(original).Receive(id, &wire.Ping{Plan: s.Plan().Rank()}) })
	}
}

func TestAnEdgeThatJoinedAfterACanvassDoesNotVouchForTheOriginal(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		original, stranger := s.cloneAndAddStranger()
		s.Machines[stranger].Kill()
		s.Start(stranger)
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.Run(3 * time.Second)
		s.strandWith(original, stranger, added)
		s.expectOneGrant(added)
	})
}

func TestAnEdgeThatJoinedAfterACanvassDoesNotGoByItsOwnWord(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		original, stranger := s.cloneAndAddStranger()
		s.Machines[original.ID].Shuns = []unit.NodeID{stranger}
		s.edit(func(net *topology.Topology) { net.Edges[len(net.Edges)-1].Paths = pathOver(core) })
		s.Run(3 * time.Second)
		s.strandWith(original, stranger)
		s.expectOneGrant(stranger)
	})
}

func TestAnEdgeThatLacksTheArbitersBarHeedsNoStewardThatTheOriginalFounds(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		original, stranger := s.cloneAndAddStranger()
		s.Machines[original.ID].Shuns = []unit.NodeID{stranger}
		s.addLink(func(net *topology.Topology, link unit.LinkID) {
			for i := range net.Edges {
				net.Edges[i].Paths = pathOver(link)
			}
		})
		s.Run(3 * time.Second)
		s.strandWith(original, stranger)
		s.expectOneGrant(stranger)
	})
}

// The later edge has never met a lone member, and so has asked for no bar.
func TestAnEdgeThatJoinedOnceTheCloneHadCompanyDoesNotVouchForTheOriginal(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		original := s.cloneAndPauseOriginal()
		grow := func(change func(*topology.Topology)) (last unit.NodeID) {
			s.edit(change)
			for _, m := range s.Grow() {
				last = m.ID
				s.Start(last)
			}
			s.within(30*time.Second, "the cluster has grown", func() bool { return s.Disorder() == "" })
			return last
		}
		grow(func(net *topology.Topology) { net.Stewards = oneLinkWith(3).Stewards })
		s.within(30*time.Second, "it has three voters", func() bool { _, v, led := s.Leader(plan.Arbiter); return led && len(v.Voters) == 3 })
		later := grow(func(net *topology.Topology) {
			net.Edges = append(net.Edges, topology.Edge{ID: "later", Paths: pathOver(core)})
		})
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.Run(3 * time.Second)
		s.strandWith(original, later, added)
		original.Shuns = s.Others(added)
		s.expectOneGrant(added)
	})
}

// The holder's disk has never been served by the Arbiter, and no other running node knows that one's bar.
func TestAReplacedEdgeThatUsesNoLinkOfTheArbiterIsServedThroughGrowth(t *testing.T) {
	regional := func() *topology.Topology {
		net := onlyEdge()
		net.Edges[holder].Region, net.Stewards[0].Region = "a", "b"
		return net
	}
	scriptOn(t, regional, 3, func(s *stage) {
		if s.Plan().Links[core].Steward == plan.Arbiter {
			s.fatalf("the Arbiter keeps the link")
		}
		s.snapshot(holder)()
		s.Machines[holder].Disk.Wipe()
		s.Start(holder)
		s.within(10*time.Second, "the holder is ready", s.ready(holder))
		s.addLink(func(net *topology.Topology, link unit.LinkID) {
			net.Edges[holder].Paths = pathOver(link)
			addEdge(net)
		})
		s.within(5*time.Second, "the new steward checks it in", func() bool {
			accounts := s.Node(holder).Edge().Accounts
			return len(accounts) == 2 && accounts[1].CheckedIn
		})
	})
}

func TestAReplacedEdgeFollowsItsPathToAnotherStewardWhileItsPeerIsDead(t *testing.T) {
	apart := func() *topology.Topology {
		net := onlyEdge()
		first := unit.LinkID(len(net.Links))
		net.Links = append(net.Links, topology.Link{ID: "east", Capacity: capacity}, topology.Link{ID: "west", Capacity: capacity})
		net.Edges = []topology.Edge{
			{ID: "eastern", Region: "east", Paths: []topology.Path{{Name: "p", Links: []unit.LinkID{first, core}}}},
			{ID: "western", Region: "west", Paths: []topology.Path{{Name: "p", Links: []unit.LinkID{first + 1, core}}}},
		}
		return net
	}
	scriptOn(t, apart, 1, func(s *stage) {
		s.Run(6 * time.Second)
		s.swapDisk(0)
		s.obtain(10*time.Second, "an admit", 0, s.request("p", unit.Mbps, time.Second))
		s.Run(15 * time.Second)
		s.Machines[1].PowerOff()
		s.edit(func(net *topology.Topology) { net.Edges[0].Paths = net.Edges[1].Paths })
		s.Run(time.Second)
		s.obtain(10*time.Second, "an admit on the other uplink", 0, s.request("p", unit.Mbps, time.Second))
	})
}
