package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In these stories a steward's only member is cloned, and the plan changes while the original still leads the Arbiter.

// withAddedSteward is the next plan, with so many more edges, in which every path is over a link of a new steward.
func (s *stage) withAddedSteward(edges int) (*plan.Plan, unit.StewardID) {
	next := s.edited(func(net *topology.Topology) {
		net.Links = append(net.Links, topology.Link{ID: "added", Capacity: capacity})
		for i := range edges {
			net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("added-", i)})
		}
		for i := range net.Edges {
			net.Edges[i].Paths = []topology.Path{{Name: "out", Links: []unit.LinkID{1}}}
		}
	})
	added := unit.StewardID(len(next.Stewards))
	next.Links[1].Steward = added
	next.Stewards = append(slices.Clone(next.Stewards), plan.Steward{Name: "added", Founders: next.Hosts(), FoundedAt: s.Time()})
	for id := len(s.Plan().Nodes); id < len(next.Nodes); id++ {
		next.Nodes[id].Home = nil
	}
	next.AssignHomes()
	return next, added
}

// The original learns the plan from the holder before it meets that node's bar, and gives itself leave to found the steward.
func TestTheOriginalOfALoneMemberDoesNotFoundAnAddedStewardToo(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.letEdgesSpeak()
		original := s.cloneLoneMember()
		original.Pause()
		clone := s.Machines[original.ID]
		s.Net.Blocked, clone.Shuns = nil, nil
		next, added := s.withAddedSteward(0)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from == clone.ID && to == holder && !is[*wire.RaftCanvass](m)
		}
		s.propose(next)
		s.expectLeader(added)
		clone.Shuns = []unit.NodeID{holder}
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			return is[*wire.Barred](m) || m.Class() == wire.ClassBackup
		}
		original.Resume()
		s.Run(5 * time.Second)
		if rig.NodeOn(original).Plan().Version != next.Version {
			s.fatalf("the plan did not reach the original")
		}
		s.expectOneGrant(holder)
	})
}

// To the original, every other node is dark, and an apply may be what mends that. Plans then spread by their versions alone.
func TestKnownIssueTheOriginalOfALoneMemberTakesAppliesThatUndoTheClones(t *testing.T) {
	knownIssue(t, oneLinkWith(1), func(s *stage) bool {
		original := s.cloneLoneMember()
		s.Net.Blocked, s.Machines[original.ID].Shuns, original.Shuns = nil, nil, s.Others()
		s.edit(func(net *topology.Topology) { net.Links[core].Capacity = capacity / 2 })
		for range 2 {
			n := rig.NodeOn(original)
			net := placement.Topology(n.Plan())
			net.Lease += time.Minute
			next, _, err := placement.Change(n.Plan(), net, s.Time())
			if err != nil {
				s.fatalf("%v", err)
			}
			original.Do(func() { _ = n.ProposePlan(s.Sign(next)) })
			s.Run(time.Second)
		}
		original.Shuns = nil
		return s.admitsMost(rival)
	})
}

func pathOver(link unit.LinkID) []topology.Path {
	return []topology.Path{{Name: "out", Links: []unit.LinkID{link}}}
}

// withLink is the next plan, after a change that may use a new link, which a new steward keeps.
func (s *stage) withLink(change func(*topology.Topology, unit.LinkID)) *plan.Plan {
	link := unit.LinkID(len(s.Plan().Links))
	name := fmt.Sprint("added-", link)
	next := s.edited(func(net *topology.Topology) {
		net.Links = append(net.Links, topology.Link{ID: name, Capacity: capacity})
		change(net, link)
	})
	next.Links[link].Steward = unit.StewardID(len(next.Stewards))
	next.Stewards = append(slices.Clone(next.Stewards), plan.Steward{Name: name, Founders: next.Hosts(), FoundedAt: s.Time()})
	for id := len(s.Plan().Nodes); id < len(next.Nodes); id++ {
		next.Nodes[id].Home = nil
	}
	next.AssignHomes()
	return next
}

// addStewardBesideACutOffClone reports whether a new link is granted twice. The clone runs before the link's steward is ordered,
// but its Arbiter bars the original only after that has founded it.
func (s *stage) addStewardBesideACutOffClone() bool {
	id := s.Plan().Hosts()[0]
	original := s.Machines[id]
	image := original.Disk.Image()
	clone := s.Replace(id)
	clone.Disk.RollBack(image)
	clone.Shuns = s.Others()
	s.Start(id)
	s.Run(time.Second)
	next := s.withLink(func(net *topology.Topology, link unit.LinkID) {
		net.Edges = append(net.Edges, topology.Edge{ID: "early", Paths: pathOver(link)}, topology.Edge{ID: "late", Paths: pathOver(link)})
	})
	original.Do(func() { _ = rig.NodeOn(original).ProposePlan(s.Sign(next)) })
	s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
	grown := s.Grow()
	early, late := grown[0].ID, grown[1].ID
	clone.Shuns = s.Others()
	s.Start(early)
	s.obtain(10*time.Second, "the original grants most of the link", early, s.request("out", most, time.Hour))
	original.PowerOff()
	s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == early && m.Class() != wire.ClassRaft }
	clone.Shuns = nil
	s.Start(late)
	s.expectLeader(plan.Arbiter)
	s.Run(5 * time.Second)
	return s.admitsMost(late)
}

func TestACloneThatWasCutOffDoesNotFoundAnAddedStewardAgain(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		if s.addStewardBesideACutOffClone() {
			s.fatalf("the clone has granted the link too")
		}
	})
}

// applyThroughAClone has a clone of the only steward machine halve the link, and then boots the original, which wins as the later start.
// It reports whether the link has its old capacity.
func (s *stage) applyThroughAClone(disksAreFull, cloneRunsOn bool) (lost bool) {
	id := s.Plan().Hosts()[0]
	original, edges := s.Machines[id], s.Others(id)
	original.PowerOff()
	clone := s.Replace(id)
	clone.Disk.RollBack(original.Disk.Image())
	s.Start(id)
	s.expectLeader(plan.Arbiter)
	s.Run(time.Second)
	if disksAreFull {
		for _, edge := range edges {
			s.Machines[edge].Disk.SetHealth(world.Full)
		}
	}
	s.edit(func(net *topology.Topology) { net.Links[core].Capacity = capacity / 2 })
	s.Run(time.Second)
	if !cloneRunsOn {
		clone.PowerOff()
	}
	s.StartOn(original)
	s.Run(time.Minute)
	for _, edge := range edges {
		s.Machines[edge].Kill()
		s.Machines[edge].Disk.SetHealth(world.Healthy)
	}
	s.startAll(edges...)
	return s.admitsMost(rival)
}

func TestAnApplyThatNoEdgeSavedOutlastsTheReturnOfAClonesOriginal(t *testing.T) {
	onEitherDisk(t, 1, func(s *stage) {
		if s.applyThroughAClone(true, true) {
			s.failf(check.Overbooked, "the link has its old capacity")
		}
	})
}

// No process or disk that is left knows of the apply, so to all of them this is a reboot.
func TestKnownIssueAnApplyThatNoEdgeSavedGoesWithAMachineThatIsPoweredOff(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(1) }, check.OverGranted, func(s *stage, disksAreFull bool) {
		s.promise(!s.applyThroughAClone(disksAreFull, false), check.Overbooked, "the link has its old capacity")
	})
}
