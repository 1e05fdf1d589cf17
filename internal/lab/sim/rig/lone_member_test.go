package rig_test

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories a steward's only member is moved or cloned.

// cloneLoneMember starts an exact copy of the only steward machine. The holder hears the copy's probes and nothing
// else from it, while the original hears only the holder, and nothing of its successor.
func (s *stage) cloneLoneMember() (original *world.Machine) {
	id := s.Plan().Hosts()[0]
	original = s.Machines[id]
	image := original.Disk.Image()
	original.Pause()
	s.Replace(id).Disk.RollBack(image)
	s.Start(id)
	_, before, _ := s.Leader(plan.Arbiter)
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return from == id && to == holder && !is[*wire.RaftCanvass](m)
	}
	s.within(5*time.Second, "the clone leads", func() bool {
		v, _ := s.Node(id).Steward(plan.Arbiter, false)
		return v.Leading && v.Term > before.Term
	})
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return (from == id || to == id) && m.Class() == wire.ClassBackup
	}
	s.Machines[id].Shuns, original.Shuns = []unit.NodeID{holder}, s.Others(holder)
	original.Resume()
	return original
}

func (s *stage) expectOnlyTheCloneGrants() {
	s.t.Helper()
	s.obtain(2*time.Second, "the clone grants most of the link", rival, s.request("out", most, time.Hour))
	r := s.request("out", most, time.Hour)
	for range 30 {
		if s.Run(100 * time.Millisecond); s.ask(holder, r).Outcome == call.OK {
			s.failf(check.Overbooked, "the original has granted the link too")
		}
	}
}

func TestTheOriginalOfALoneMembersCloneGrantsNothing(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		s.cloneLoneMember()
		s.expectOnlyTheCloneGrants()
	})
}

// A member that the clone has added may come to lead, and a heartbeat for the clone then reach the original.
func TestAStrayHeartbeatDoesNotLiftTheOriginalOverItsBar(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		s.letEdgesSpeak()
		original := s.cloneLoneMember()
		clone, _ := s.Node(original.ID).Steward(plan.Arbiter, false)
		const heartbeat = 8
		route := wire.Route{From: wire.NewReplicaID(rival, 7), To: wire.NewReplicaID(original.ID, 1)}
		beat := &wire.Raft{Route: route, Type: heartbeat, Term: clone.Term + 1, Entry: wire.EntryID{Term: clone.Term + 1, Index: 1000}, Roster: 999, Pair: true}
		original.Do(func() { original.Process.Receive(rival, beat) })
		s.expectOnlyTheCloneGrants()
	})
}

func TestAnEdgeBarsTheOriginalAfterItsOwnRestart(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*world.Machine){"crash": (*world.Machine).Kill, "power loss": (*world.Machine).PowerOff} {
		t.Run(name, func(t *testing.T) {
			onEitherDisk(t, 1, func(s *stage) {
				original := s.cloneLoneMember()
				original.Pause()
				s.Run(10 * tick)
				end(s.Machines[holder])
				s.Start(holder)
				original.Resume()
				s.expectOnlyTheCloneGrants()
			})
		})
	}
}

// The third edge admits nothing, and has only had its horizon renewed since the snapshot.
func TestAnIdleEdgeBearsWitnessAfterAPowerLoss(t *testing.T) {
	onEitherDisk(t, 3, func(s *stage) {
		putBack := s.snapshot(s.Plan().Hosts()...)
		s.bookMost()
		s.Run(2 * s.Plan().Renewal())
		s.Isolate([]unit.NodeID{holder})
		putBack()
		s.cutPower([]unit.NodeID{rival, rival + 1})
		s.startAll(s.Others(holder)...)
		s.expectNoRoom()
	})
}

func (s *stage) arbiterLeads() bool {
	_, _, led := s.Leader(plan.Arbiter)
	return led
}

// The canvass after the power loss cannot end while an edge is dark, but the other edges have given their promises.
func TestAMovedLoneMemberIsNotDeposedByItsOwnBar(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		member := s.Plan().Hosts()[0]
		s.cutPower([]unit.NodeID{rival, member})
		s.Start(member)
		s.Run(2 * time.Second)
		s.stop(member)
		m := s.Move(member)
		s.Start(member)
		s.Run(2 * time.Second)
		m.Do(func() { s.Node(member).VouchForReplicas() })
		s.Run(10 * time.Second)
		if !s.arbiterLeads() {
			s.fatalf("the steward has no leader after the operator's word")
		}
		s.bookMost()
	})
}

func TestALoneMemberBarsADrainingNodeButDoesNotNeedIt(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		member, barred := s.Plan().Hosts()[0], false
		next, err := placement.Survey{}.Drain(s.Plan(), rival, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.Run(2 * time.Second)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			notice, ok := m.(*wire.RaftTestimony)
			barred = barred || ok && from == rival && notice.Bar.Term > 0
			return false
		}
		for _, off := range [][]unit.NodeID{{member}, {member, rival}} {
			s.cutPower(off)
			s.Start(member)
			s.within(5*time.Second, "it leads again", s.arbiterLeads)
			if !barred {
				s.failf(check.Overbooked, "the draining edge would still heed an earlier leader")
			}
		}
	})
}

// loseFirstCheckIn clones the only steward machine. The original checks a new edge in, and is powered off before the clone starts.
// The edge gets no statement from the original, so it is no witness. It does get a standing that names its epoch.
func (s *stage) loseFirstCheckIn() (added unit.NodeID) {
	s.edit(addEdge)
	s.Run(time.Second)
	id := s.Plan().Hosts()[0]
	original := s.Machines[id]
	image := original.Disk.Image()
	clone := s.Replace(id)
	clone.Disk.RollBack(image)
	added = s.Grow()[0].ID
	clone.Shuns = s.Others()
	checkedIn := false
	s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		parts := []wire.Message{m}
		if bundle, ok := m.(*wire.Bundle); ok {
			parts = bundle.Parts
		}
		lost := false
		for _, part := range parts {
			standing, ok := part.(*wire.Standing)
			namesEpoch := to == added && ok && standing.Epoch != 0
			checkedIn = checkedIn || namesEpoch
			lost = lost || to == added && is[*wire.Statement](part)
		}
		return lost
	}
	s.Start(added)
	s.within(5*time.Second, "the original names the edge's epoch", func() bool { return checkedIn })
	s.Run(10 * tick)
	original.PowerOff()
	s.Net.Blocked, clone.Shuns = nil, nil
	s.Start(id)
	s.expectLeader(plan.Arbiter)
	return added
}

func TestAnEdgeThatHeardAnEpochWhichItsStewardLostIsCheckedIn(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.within(10*time.Second, "the edge is ready", s.ready(s.loseFirstCheckIn()))
	})
}

func TestARestartChecksInAnEdgeThatHeardAnEpochWhichItsStewardLost(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		added := s.loseFirstCheckIn()
		s.Machines[added].Kill()
		s.Start(added)
		s.within(10*time.Second, "the edge is ready", s.ready(added))
	})
}

// In the next stories a steward's only member is cloned, and the original then reaches just one node, which lacks the clone's bar.

func nothing(_, _ unit.NodeID, _ wire.Message) bool { return false }

// cutOffWithTheOriginal leaves the holder no other node.
func cutOffWithTheOriginal(from, to unit.NodeID, _ wire.Message) bool {
	return to == holder && from <= rival+1 && from != holder
}

// loseTheBar has the holder start on a disk from before the bar, or on an empty one. It can read its copies, so only a bar holds it up.
func (s *stage) loseTheBar(wiped bool, blocked func(from, to unit.NodeID, m wire.Message) bool) {
	s.Run(backupLimit)
	putBack := s.snapshot(holder)
	original := s.cloneLoneMember()
	original.Pause()
	s.Run(10 * tick)
	if putBack(); wiped {
		s.Machines[holder].Disk.Wipe()
	}
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return m.Class() != wire.ClassBackup && blocked(from, to, m)
	}
	s.Start(holder)
	original.Resume()
}

func (s *stage) bothGrant(edge unit.NodeID) bool {
	s.obtain(2*time.Second, "the clone grants most of the link", rival, s.request("out", most, time.Hour))
	return s.admitsMost(edge)
}

func (s *stage) expectOneGrant(edge unit.NodeID) {
	s.t.Helper()
	if s.bothGrant(edge) {
		s.failf(check.Overbooked, "the original has granted the link too")
	}
}

func TestANodeThatHasLostItsBarLearnsItFromTheOthers(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]bool{"wiped": true, "put back": false} {
		t.Run(name, func(t *testing.T) {
			onEitherDisk(t, 1, func(s *stage) {
				s.loseTheBar(wiped, nothing)
				s.expectOneGrant(holder)
			})
		})
	}
}

func TestAWipedNodeThatReachesOnlyTheOriginalWaits(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		s.loseTheBar(true, cutOffWithTheOriginal)
		s.expectOneGrant(holder)
	})
}

// To the holder and the original, this is a power loss while the other edges are dark.
func TestKnownIssueANodeThatIsPutBackAndReachesOnlyTheOriginalOfALoneMemberHeedsIt(t *testing.T) {
	knownIssue(t, oneLinkWith(1), func(s *stage) bool {
		s.loseTheBar(false, cutOffWithTheOriginal)
		return s.bothGrant(holder)
	})
}

// The clone's canvass has gone on without the holder, which was draining and out of its reach.
func TestANodeThatComesBackFromDrainingLearnsTheBarFromTheOthers(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		listed := placement.Topology(s.Plan()).Edges
		s.edit(func(net *topology.Topology) { net.Edges = net.Edges[1:] })
		s.Run(3 * time.Second)
		id := s.Plan().Hosts()[0]
		original := s.Machines[id]
		image := original.Disk.Image()
		original.Pause()
		clone := s.Replace(id)
		clone.Disk.RollBack(image)
		clone.Shuns, original.Shuns = []unit.NodeID{holder}, s.Others(holder)
		s.Start(id)
		s.Run(3 * time.Second)
		s.edit(func(net *topology.Topology) { net.Edges = listed })
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return (from == id || to == id) && m.Class() == wire.ClassBackup
		}
		original.Resume()
		s.Run(5 * time.Second)
		s.expectOneGrant(holder)
	})
}

func TestANodeThatIsAddedLearnsTheBarFromTheOthers(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		original := s.cloneLoneMember()
		original.Pause()
		clone := s.Machines[original.ID]
		s.Net.Blocked, clone.Shuns = nil, nil
		s.edit(addEdge)
		added := s.Grow()[0].ID
		clone.Shuns, original.Shuns = []unit.NodeID{holder, added}, s.Others(holder, added)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { // The original learns only the plan from the holder.
			return from == holder && to == original.ID && !is[*wire.NewPlan](m) && !is[*wire.Pong](m)
		}
		original.Resume()
		s.Run(5 * time.Second)
		s.Start(added)
		s.expectOneGrant(added)
	})
}

// The holder answers the clone and is wiped, and asks the others before the clone has reached them.
func TestACanvassFindsANodeThatWasWipedAfterItAnswered(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		id := s.Plan().Hosts()[0]
		original := s.Machines[id]
		image := original.Disk.Image()
		original.Pause()
		clone := s.Replace(id)
		clone.Disk.RollBack(image)
		clone.Shuns, original.Shuns = s.Others(holder), s.Others(holder)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return m.Class() == wire.ClassBackup }
		s.Start(id)
		s.Run(500 * time.Millisecond)
		clone.Shuns = s.Others()
		s.snapshot(holder)()
		s.Machines[holder].Disk.Wipe()
		s.Net.Blocked = nil
		s.Start(holder)
		original.Resume()
		s.within(10*time.Second, "the original serves the holder", s.ready(holder))
		original.PowerOff()
		clone.Shuns = nil
		if s.Await(3*time.Second, tick, func() bool { _, _, led := s.Leader(plan.Arbiter); return led }) {
			s.failf(check.Overbooked, "the clone leads without the original's last promise")
		}
	})
}

func TestAnEdgeWhoseDiskIsFullKeepsItsBarThroughACrash(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		s.Machines[holder].Disk.SetHealth(world.Full)
		original := s.cloneLoneMember()
		original.Pause()
		s.Machines[holder].Kill()
		s.Machines[holder].Disk.SetHealth(world.Healthy)
		s.Net.Blocked = cutOffWithTheOriginal
		s.Start(holder)
		original.Resume()
		s.expectOneGrant(holder)
	})
}

func TestANodeThatWaitsForTheOthersBarsSaysSo(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		s.loseTheBar(true, cutOffWithTheOriginal)
		s.Run(5 * time.Second)
		if waiting := s.Node(holder).Edge().Waiting; !strings.Contains(waiting, "edge-1, edge-2") {
			s.fatalf("it is waiting for %s", waiting)
		}
	})
}

// To the two that were wiped and the original, there is no clone, and the third edge is dark.
func TestKnownIssueMostNodesThatAreWipedAndReachOnlyTheOriginalOfALoneMemberHeedIt(t *testing.T) {
	knownIssue(t, oneLinkWith(1), func(s *stage) bool {
		const third = rival + 1
		s.Run(backupLimit)
		original := s.cloneLoneMember()
		original.Pause()
		for _, id := range []unit.NodeID{holder, third} {
			s.snapshot(id)()
			s.Machines[id].Disk.Wipe()
		}
		s.Machines[original.ID].Shuns, original.Shuns = []unit.NodeID{holder, third}, []unit.NodeID{rival}
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from == rival && (to == holder || to == third) && m.Class() != wire.ClassBackup
		}
		s.startAll(holder, third)
		original.Resume()
		return s.bothGrant(holder)
	})
}

// The holder's reports are held up, so only its answer to a canvass can stop the clone.
func TestACloneThatWasCutOffAsksBeforeItGrants(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		id := s.Plan().Hosts()[0]
		original := s.Machines[id]
		image := original.Disk.Image()
		s.bookMost()
		original.PowerOff()
		clone := s.Replace(id)
		clone.Disk.RollBack(image)
		clone.Shuns = s.Others()
		s.Start(id)
		s.Run(3 * time.Second)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return to == id && from != rival && m.Class() != wire.ClassRaft && !is[*wire.Pong](m)
		}
		clone.Shuns = nil
		s.expectNoRoom()
	})
}

// The clone's disk has the edge's check-in, and lacks only its list of backups.
func TestACloneThatLacksAListOfBackupsDoesNotLead(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		id := s.Plan().Hosts()[0]
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.ListBackups](m) }
		s.Start(added)
		s.within(5*time.Second, "the edge is ready", s.ready(added))
		kept := s.viewers(added, 1)
		s.Run(time.Second)
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Report](m) }
		putBack := s.snapshot(id)
		s.AwaitBackups(backupLimit)
		putBack()
		s.Net.Blocked = nil
		s.wipe(added)
		s.startAll(id, added)
		if s.Await(5*time.Second, tick, s.ready(added)) {
			s.failf(check.WorseLog, "the edge has started without its copies")
		}
		s.refound(plan.Arbiter)
		s.within(5*time.Second, "the reservation is back", func() bool { return s.get(added, kept[0]).Outcome == call.OK })
	})
}
