package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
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
	scriptOn(t, onlyEdge, 3, func(s *stage) {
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
		if s.admitsMost(holder) {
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

// The holder's run goes on, so the original sends it no standing.
func TestANodeThatComesBackAsksBeforeItTakesALoneMembersStatement(t *testing.T) {
	t.Parallel()
	for name, machines := range map[string]int{"its process restarts": 1, "the plan has more machines": 3} {
		t.Run(name, func(t *testing.T) {
			forgetful(t, 1, func(s *stage) {
				listed, id := placement.Topology(s.Plan()).Edges, s.Plan().Hosts()[0]
				s.edit(func(net *topology.Topology) { net.Edges = net.Edges[1:] })
				s.Run(3 * time.Second)
				original := s.Machines[id]
				image := original.Disk.Image()
				original.Pause()
				clone := s.Replace(id)
				clone.Disk.RollBack(image)
				clone.Shuns = []unit.NodeID{holder}
				s.Start(id)
				s.Run(3 * time.Second)
				s.edit(func(net *topology.Topology) { net.Edges, net.Stewards = listed, oneLinkWith(machines).Stewards })
				s.Grow()
				s.within(10*time.Second, "the holder is back", func() bool { return s.Node(holder).Plan().Version == s.Plan().Version })
				if machines == 1 {
					s.Machines[holder].Kill()
					s.Start(holder)
				}
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return (from == id || to == id) && m.Class() == wire.ClassBackup
				}
				original.Shuns = s.Others(holder)
				original.Resume()
				s.Run(5 * time.Second)
				s.expectOneGrant(holder)
			})
		})
	}
}

func TestALoneMemberKeepsADrainedEdgeCheckedIn(t *testing.T) {
	brief := func() *topology.Topology {
		net := oneLinkWith(1)
		net.MaxTTL, net.Lease = maxTTL, lease
		return net
	}
	scriptOn(t, brief, 3, func(s *stage) {
		s.obtain(time.Second, "it admits", holder, s.request("out", unit.Mbps, maxTTL))
		s.edit(func(net *topology.Topology) { net.Edges = net.Edges[1:] })
		if s.Await(5*(maxTTL+lease), tick, func() bool { return !s.ready(holder)() }) {
			s.fatalf("it waits for %s", s.Node(holder).Edge().Waiting)
		}
	})
}

// reimageAfterGrowth clones the lone member, adds edges through the clone, and starts the holder on an empty disk that reaches the original.
// The holder's folder and the original both have the first plan. So the original is still a backup, and its copy may be closed.
func (s *stage) reimageAfterGrowth(closed bool, blocked func(from, to unit.NodeID, m wire.Message) bool) {
	if closed {
		s.stop(holder)
		s.Run(2 * time.Second)
	}
	id := s.Plan().Hosts()[0]
	original := s.Machines[id]
	image := original.Disk.Image()
	original.Pause()
	clone := s.Replace(id)
	clone.Disk.RollBack(image)
	s.startAll(id, holder)
	s.Run(4 * time.Second)
	s.edit(func(net *topology.Topology) { net.Edges = oneLinkWith(1).Edges; addEdge(net) })
	for _, m := range s.Grow() {
		s.Start(m.ID)
	}
	s.Run(world.Span{Min: backupLimit, Max: 2 * backupLimit}.Draw(s.Rand))
	s.snapshot(holder)()
	s.Machines[holder].Disk.Wipe()
	clone.Shuns, original.Shuns, s.Net.Blocked = []unit.NodeID{holder}, s.Others(holder), blocked
	s.Start(holder)
	original.Resume()
}

func onlyEdge() *topology.Topology {
	net := oneLinkWith(1)
	net.Edges = net.Edges[:1]
	return net
}

// hearsOnly keeps from the holder what any other node sends.
func hearsOnly(id unit.NodeID) func(from, to unit.NodeID, m wire.Message) bool {
	return func(from, to unit.NodeID, _ wire.Message) bool { return to == holder && from != holder && from != id }
}

func TestAWipedNodeThatKnowsNobodyToAskGivesLaterNodesTimeToSpeak(t *testing.T) {
	scriptOn(t, onlyEdge, 10, func(s *stage) {
		s.reimageAfterGrowth(false, nothing)
		if s.admitsMost(holder) {
			s.fatalf("the original has granted to the holder")
		}
	})
}

func TestAWipedNodeTakesNoBarFromTheOriginalsClosedCopy(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.reimageAfterGrowth(true, hearsOnly(s.Plan().Hosts()[0]))
		if s.admitsMost(holder) {
			s.fatalf("the original has granted to the holder")
		}
	})
}

// To the holder and the original, they are the whole cluster.
func TestKnownIssueAWipedNodeHeedsTheOriginalIfNeitherKnowsOfAnyOther(t *testing.T) {
	knownIssue(t, onlyEdge(), func(s *stage) bool {
		s.reimageAfterGrowth(false, hearsOnly(s.Plan().Hosts()[0]))
		return s.admitsMost(holder)
	})
}

// The rival has no bar for the new generation yet when the holder asks it.
func TestAReplacedEdgeTakesTheWordOfOneThatHasServedAfterARefounding(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		lost := s.Others(holder, rival, s.Plan().Hosts()[0])
		s.cutPower(lost)
		s.snapshot(holder)()
		s.Machines[holder].Disk.Wipe()
		s.Start(holder)
		s.Run(3 * time.Second)
		s.refound(plan.Arbiter, lost...)
		s.within(10*time.Second, "the holder is ready", func() bool {
			s.Machines[holder].Do(func() { s.Node(holder).GiveUpBackups(lost) })
			return s.ready(holder)()
		})
	})
}

func TestARestartedEdgeIsNotCutOffWhileItAsksADarkNode(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.cutPower([]unit.NodeID{rival})
		s.Machines[holder].Kill()
		s.Start(holder)
		r := s.request("out", most, time.Hour)
		s.within(5*time.Second, "it gets a refill", func() bool {
			a := s.ask(holder, r)
			if a.Reason == call.CutOff {
				s.fatalf("it says that the steward does not answer")
			}
			return a.Outcome == call.OK
		})
	})
}
