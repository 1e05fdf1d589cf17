package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// These stories are about whom a node asks for bars before it heeds a lone member, and whose word counts.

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

// In the next stories the holder is drained and put to use again, so that a canvass can have gone on without it.

func fiveEdges() *topology.Topology {
	net := oneLinkWith(1)
	for i := len(net.Edges); i < 5; i++ {
		net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: net.Edges[holder].Paths})
	}
	return net
}

// drainHolder returns how to put it to use again.
func (s *stage) drainHolder() (bringBack func()) {
	listed := placement.Topology(s.Plan()).Edges
	s.edit(func(net *topology.Topology) { net.Edges = net.Edges[1:] })
	s.Run(3 * time.Second)
	return func() {
		s.edit(func(net *topology.Topology) { net.Edges = listed })
		s.Run(3 * time.Second)
	}
}

// cloneWhileHolderDrains leaves the original paused, and the clone out of the holder's reach.
func (s *stage) cloneWhileHolderDrains() (original *world.Machine) {
	defer s.drainHolder()()
	original = s.Machines[s.Plan().Hosts()[0]]
	image := original.Disk.Image()
	original.Pause()
	clone := s.Replace(original.ID)
	clone.Disk.RollBack(image)
	clone.Shuns, original.Shuns = []unit.NodeID{holder}, s.Others(holder)
	s.Start(original.ID)
	s.Run(3 * time.Second)
	return original
}

func TestANodeThatComesBackFromDrainingDoesNotGoByItsOldBar(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"it runs on": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, fiveEdges, 3, func(s *stage) {
				original := s.cloneWhileHolderDrains()
				if restarts {
					s.Machines[holder].Kill()
				}
				s.strandWith(original, holder)
				s.expectOneGrant(holder)
			})
		})
	}
}

func TestANodeThatComesBackFromDrainingDoesNotVouchForTheOriginal(t *testing.T) {
	scriptOn(t, fiveEdges, 3, func(s *stage) {
		original := s.cloneWhileHolderDrains()
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.Run(3 * time.Second)
		s.strandWith(original, holder, added)
		s.expectOneGrant(added)
	})
}

func TestANodeThatComesBackFromDrainingNeedsOneOtherOnce(t *testing.T) {
	scriptOn(t, fiveEdges, 3, func(s *stage) {
		bringBack := s.drainHolder()
		for _, id := range s.Others(holder, rival, s.Plan().Hosts()[0]) {
			s.Machines[id].PowerOff()
		}
		bringBack()
		s.obtain(5*time.Second, "an admit", holder, s.request("out", unit.Mbps, time.Hour))

		s.Machines[rival].PowerOff()
		s.Machines[holder].Kill()
		s.Start(holder)
		s.Run(5 * time.Second)
		if !s.Node(holder).Edge().Accounts[0].CheckedIn {
			s.fatalf("it is waiting for %s", s.Node(holder).Edge().Waiting)
		}
		s.obtain(5*time.Second, "a refill", holder, s.request("out", capacity/4, time.Hour))
	})
}

func TestANodeThatMissedItsOwnDrainingDoesNotGoByItsOldBar(t *testing.T) {
	scriptOn(t, fiveEdges, 3, func(s *stage) {
		s.Machines[holder].Unplugged = true
		original := s.cloneWhileHolderDrains()
		s.Machines[holder].Unplugged = false
		s.Machines[holder].Do(func() { s.Node(holder).Receive(rival, &wire.NewPlan{Plan: s.Plan()}) })
		s.strandWith(original, holder)
		s.expectOneGrant(holder)
	})
}
