package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these stories an edge starts while one of its two stewards is away.

func separateStewards() *topology.Topology {
	net := eveningNetwork(plan.TrustNever)()
	for i := range net.Edges {
		net.Edges[i].Paths[1].Links = []unit.LinkID{core}
	}
	return net
}

// startApartFrom starts an edge that cannot reach a link's steward.
func (s *stage) startApartFrom(edge unit.NodeID, link unit.LinkID) {
	steward := s.Plan().Links[link].Steward
	s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		standing, ok := m.(*wire.Standing)
		return ok && to == edge && standing.Group.Steward == steward
	}
	s.Start(edge)
}

func (s *stage) awaitAdmitsInPart(edge unit.NodeID) {
	s.t.Helper()
	s.within(10*time.Second, "one steward and both backups have the run", func() bool { return s.Check.Edge(edge).AdmitsInPart })
}

func TestWithAStewardAwayAnEdgeEndsIDsAndSaysSo(t *testing.T) {
	scriptOn(t, separateStewards, 2, func(s *stage) {
		edge, released, abandoned := s.outsider(), s.request("home", unit.Mbps, time.Hour), s.request("home", unit.Mbps, time.Hour)
		s.obtain(time.Second, "an admit", edge, released)
		s.obtain(time.Second, "a release", edge, call.Request{Op: call.Release, ID: released.ID})
		s.stop(edge)
		s.startApartFrom(edge, core)
		s.awaitAdmitsInPart(edge)
		s.obtain(time.Second, "the release of an unknown id", edge, call.Request{Op: call.Release, ID: abandoned.ID})
		for _, r := range []call.Request{released, abandoned} {
			get, extend := s.ask(edge, call.Request{Op: call.Get, ID: r.ID}).Outcome, s.ask(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: time.Minute}).Outcome
			if reserve := s.ask(edge, r).Outcome; get != call.NotFound || extend != call.NotFound || reserve != call.Ended {
				s.fatalf("%s has the outcomes %v, %v and %v", r.ID, get, extend, reserve)
			}
		}
	})
}

// An admit waits for no backup's disk, so only the steward that is away may know of the run that made it.
func TestWithAStewardAwayAnUnknownIDMayBeLive(t *testing.T) {
	scriptOn(t, separateStewards, 2, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		node := s.Plan().Nodes[edge]
		s.stop(edge)
		s.Run(2 * time.Second)
		closed := s.Machines[edge].Disk.Image()
		s.startApartFrom(edge, node.Paths[0].Links[0])
		s.obtain(time.Second, "an admit", edge, r)
		s.Machines[edge].PowerOff()
		for _, backup := range node.Backups {
			s.Machines[backup].Crash(func(disk.LogID, int) int { return 0 })
			s.Start(backup)
		}
		s.Replace(edge).Disk.RollBack(closed)
		s.startApartFrom(edge, core)
		s.awaitAdmitsInPart(edge)
		get := call.Request{Op: call.Get, ID: r.ID}
		if a := s.ask(edge, get); a.Outcome != call.Unavailable {
			s.fatalf("an acknowledged admit reads %+v", a)
		}
		s.Net.Blocked = nil
		s.within(10*time.Second, "the steward shows that the disk is old", func() bool { return s.ask(edge, get).Outcome == call.MaybeLost })
	})
}
