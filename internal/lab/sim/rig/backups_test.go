package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// These stories are about what the backups give back after a lost disk.

func TestAnIdleEdgeSeedsNewBackups(t *testing.T) {
	for name, event := range map[string]func(s *stage, edge unit.NodeID){
		"after a new path": func(s *stage, edge unit.NodeID) {
			s.change(func(net *topology.Topology) { addPath(&net.Edges[edge]) })
		},
		"after a rejected request by links": func(s *stage, edge unit.NodeID) { s.ask(edge, onCore(s, 2*capacity)) },
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				edge, ids := s.idleEdge()
				event(s, edge)
				for _, keeper := range s.Plan().Nodes[edge].Backups {
					s.wipe(keeper)
					s.Start(keeper)
					s.within(5*time.Second, "the backup is ready", s.ready(keeper))
					s.AwaitBackups(backupLimit)
				}
				s.expectRestored(edge, ids)
			})
		})
	}
}

func TestAFormerBackupKeepsItsCopyUntilTheNewOnesHaveIt(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge, ids := s.idleEdge()
		former := s.Plan().Nodes[edge].Backups
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from == edge && m.Class() == wire.ClassBackup && !slices.Contains(former, to)
		}
		s.change(func(net *topology.Topology) {
			addPath(&net.Edges[edge])
			net.Edges = slices.DeleteFunc(net.Edges, func(e topology.Edge) bool {
				return e.ID == s.Plan().Nodes[former[0]].Name || e.ID == s.Plan().Nodes[former[1]].Name
			})
		})
		s.Run(10 * time.Second)
		s.Machines[edge].PowerOff()
		s.Net.Blocked = nil
		s.expectRestored(edge, ids)
	})
}

func addPath(e *topology.Edge) {
	e.Paths = append(e.Paths, topology.Path{Name: "second", Links: e.Paths[0].Links})
}

// idleEdge returns an edge that has long been idle, and no longer has the start of its log in memory.
func (s *stage) idleEdge() (edge unit.NodeID, ids []string) {
	edge = s.bystander()
	for range 2 {
		ids = append(ids, s.viewers(edge, 1)...)
		s.Run(10 * time.Second)
	}
	return edge, ids
}

// expectRestored wipes an edge, and demands that it gets the reservations back.
func (s *stage) expectRestored(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.wipe(edge)
	s.Start(edge)
	s.Run(3 * time.Second)
	for _, id := range ids {
		if a := s.ask(edge, call.Request{Op: call.Get, ID: id}); a.Outcome != call.OK {
			s.failf(check.Lost, "an old admit reads as %+v", a)
		}
	}
}

func TestAfterALostDiskRepeatsAreNotDeniedAndReleasedIDsStayDead(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.bystander()
		released, unshipped := s.request("out", unit.Mbps, time.Hour), s.request("out", most, time.Hour)
		s.obtain(time.Second, "an admit", edge, released)
		s.ask(edge, call.Request{Op: call.Release, ID: released.ID})
		s.Run(2 * time.Second)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && m.Class() == wire.ClassBackup }
		s.obtain(2*time.Second, "an admit", edge, unshipped)
		s.wipe(edge)
		s.Net.Blocked = nil
		s.Start(edge)
		s.within(time.Second, "it is in doubt", func() bool { return s.Check.Edge(edge).Stage == view.InDoubt })
		for range 20 {
			if a := s.ask(edge, unshipped); a.Outcome == call.Rejected && a.Reason != call.CatchingUp {
				s.fatalf("a repeat of a live admit is answered %+v", a)
			}
			for _, again := range []call.Request{released, s.regaining(released)} { // Only its tombstone keeps the second out.
				if a := s.ask(edge, again); a.Outcome == call.OK {
					s.failf(check.Revived, "a released id is admitted again")
				}
			}
			s.Run(100 * time.Millisecond)
		}
	})
}

// No steward has heard more than the copy holds, so only the lack of a close shows that it is not the whole log.
func TestACopyWithNoCloseIsNotInherited(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		heal := s.stock(edge, 40)
		lost := s.viewers(edge, 10)
		s.wipe(edge)
		heal()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.ask(edge, call.Request{Op: call.Get, ID: lost[0]}) // The checker fails a not_found.
		s.expectHeld(edge, lost)
	})
}
