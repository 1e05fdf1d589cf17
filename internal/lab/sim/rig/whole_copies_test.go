package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories an edge must go by what its backups hold, and not by what it has sent them.

// audience is viewers for a book that takes many frames and shipments to restate: about 400 bytes for each.
func (s *stage) audience(edge unit.NodeID, count int) (ids []string) {
	s.t.Helper()
	padding := strings.Repeat("-", 110)
	var admit func(call.Request)
	admit = func(r call.Request) {
		s.Ask(edge, r, func(a *call.Answer) {
			if a.Outcome == call.OK {
				ids = append(ids, r.ID)
			} else {
				s.After(20*tick, func() { admit(r) })
			}
		})
	}
	for i := range count {
		r := s.request("out", 10, eveningTTL/2)
		r.ID += padding
		r.Owner, r.Group = r.ID, r.ID
		if admit(r); i%50 == 0 {
			s.Run(tick)
		}
	}
	s.within(5*time.Second, "the audience is admitted", func() bool { return len(ids) == count })
	return ids
}

func (s *stage) awaitCaughtUp(edge unit.NodeID) {
	s.t.Helper()
	s.AwaitBackups(backupLimit)
	s.within(backupLimit, "status calls the backups caught up", s.caughtUp(edge))
}

func (s *stage) caughtUp(edge unit.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(s.Node(edge).Edge().Backups, func(b view.Backup) bool { return !b.CaughtUp })
	}
}

// swapDisk stops a node cleanly, and starts it from a new folder.
func (s *stage) swapDisk(id unit.NodeID) {
	s.t.Helper()
	s.stop(id)
	s.Replace(id)
	s.Start(id)
	s.within(5*time.Second, "it serves from its new folder", s.inStage(id, view.Serving))
}

// expectBook demands that within limit an edge is ready and holds all the reservations.
func (s *stage) expectBook(limit time.Duration, edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(limit, "it is ready", s.ready(edge))
	s.expectLive(edge, ids)
}

func TestReplacingDisksInTurnLosesNothing(t *testing.T) {
	for name, told := range map[string]bool{"the edge hears of its backups' starts": true, "it hears nothing until it stops": false} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.outsider()
				ids, keepers := s.viewers(edge, 5), s.Plan().Nodes[edge].Backups
				s.awaitCaughtUp(edge)
				s.Run(time.Second) // It now asks its backups only every few seconds.
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return !told && to == edge && slices.Contains(keepers, from) && m.Class() != wire.ClassBackup
				}
				for _, keeper := range keepers {
					s.swapDisk(keeper)
				}
				s.swapDisk(edge)
				s.expectOrdinary(edge, ids)
			})
		})
	}
}

func TestAnEdgeRefillsABackupAsSoonAsThatStarts(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.viewers(edge, 5), s.Plan().Nodes[edge].Backups
		s.awaitCaughtUp(edge)
		s.Run(time.Second)
		for _, keeper := range keepers {
			s.swapDisk(keeper)
			s.within(backupLimit, "status calls the backups caught up", s.caughtUp(edge))
		}
		s.expectRestored(edge, ids)
	})
}

func TestACopyIsNotCaughtUpPartWayThroughARefill(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.audience(edge, 4000), s.Plan().Nodes[edge].Backups
		s.awaitCaughtUp(edge)
		line := s.narrow(500_000, func(from, to unit.NodeID) bool { return from == edge && to == keepers[0] })
		s.swapDisk(keepers[0])
		s.within(backupLimit, "the refill begins", func() bool { return line.carried > 50_000 })
		s.within(time.Minute, "status calls the backups caught up", s.caughtUp(edge))

		line.cut = true
		s.Machines[keepers[1]].PowerOff()
		s.wipe(edge)
		s.Net.Blocked = nil
		s.Start(edge)
		s.expectBook(10*time.Second, edge, ids)
	})
}

// asFormat1 gives a frame of a copy the header that it had before copies said whether they are whole.
func (s *stage) asFormat1(f disk.Frame) disk.Frame {
	const markEnd = 1 + 3*8
	if f.Data[0] != 2 {
		s.fatalf("the copy is of format %d", f.Data[0])
	}
	f.Data = slices.Concat([]byte{1}, f.Data[1:markEnd], f.Data[markEnd+1:])
	return f
}

func TestAPartialCopyOfFormat1DoesNotPassForWhole(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 3)
		s.AwaitBackups(backupLimit) // A shipment joins frames, and the last must hold none of the admits.
		s.ask(edge, call.Request{Op: call.Release, ID: "unknown"})
		s.AwaitBackups(backupLimit)
		s.stop(edge)
		for _, keeper := range s.Plan().Nodes[edge].Backups {
			s.editCopy(keeper, edge, func(frames []disk.Frame) []disk.Frame {
				return []disk.Frame{s.asFormat1(unfinished(frames[0])), s.asFormat1(frames[len(frames)-1])}
			})
		}
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.within(backupLimit, "status calls the backups caught up", s.caughtUp(edge))
		s.expectRestored(edge, ids)
	})
}

func TestALogThatWasInheritedAfterAFullDiskIsNotDoubted(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, m := s.audience(edge, 1000), s.Machines[edge]
		s.awaitCaughtUp(edge)
		m.Disk.SetHealth(world.Full)
		s.Ask(edge, s.request("out", 10, time.Hour), nil)
		s.Run(5 * time.Second)
		s.stop(edge)
		m.Disk.SetHealth(world.Healthy)
		s.Start(edge)
		if s.Run(5 * time.Second); !s.inStage(edge, view.Serving)() {
			s.failf(check.NeedlessDoubt, "it is %s", s.Check.Edge(edge).Stage)
		}
		s.expectOrdinary(edge, ids)
		s.expectNoFence()
	})
}
