package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// In these stories the only whole copies of a log must be neither erased nor passed over.

// dismissBackups removes an edge's backups from the topology, and waits until they know it. They run on.
func (s *stage) dismissBackups(edge unit.NodeID) (former []unit.NodeID) {
	s.t.Helper()
	p := s.Plan()
	former, net := p.Nodes[edge].Backups, placement.Topology(p)
	net.Edges = slices.DeleteFunc(net.Edges, func(e topology.Edge) bool {
		return slices.ContainsFunc(former, func(id unit.NodeID) bool { return p.Nodes[id].Name == e.ID })
	})
	next, _, err := placement.Change(p, net, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.within(10*time.Second, "the former backups have the plan", func() bool {
		return !slices.ContainsFunc(former, func(id unit.NodeID) bool { return s.Node(id).Plan().Version != next.Version })
	})
	return former
}

func TestAnEdgeWithAnOlderPlanLetsNoFormerBackupErase(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		s.Run(time.Minute) // It gives its slack back, and its backups then have every frame that it will write.
		s.awaitCaughtUp(edge)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && m.Class() != wire.ClassBackup }
		s.dismissBackups(edge)
		if s.Run(3 * time.Second); s.Node(edge).Plan().Version == s.Plan().Version {
			s.fatalf("the edge has the new plan")
		}
		s.Machines[edge].PowerOff()
		s.Net.Blocked = nil
		s.expectRestored(edge, ids)
	})
}

func TestARestartPartWayThroughARefillErasesNoFormerCopy(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, m := s.audience(edge, 8000), s.Machines[edge]
		s.awaitCaughtUp(edge)
		s.Run(time.Second)
		former := s.Plan().Nodes[edge].Backups
		line := s.narrow(250_000, func(from, to unit.NodeID) bool { return from == edge && !slices.Contains(former, to) })
		s.dismissBackups(edge)
		s.within(5*time.Second, "the refill is under way", func() bool { return line.carried > 200_000 })
		m.Kill()
		s.within(time.Minute, "the line is empty", func() bool { return s.Now() > line.freeAt+2*time.Second })
		s.Start(edge)
		s.Run(3 * time.Second)
		m.PowerOff()
		line.cut, s.Net.Blocked = true, nil
		s.expectRestored(edge, ids)
		s.within(2*backupLimit, "the former copies are erased at last", func() bool {
			return s.BackedUp(edge, former[0]) == unit.Mark{} && s.BackedUp(edge, former[1]) == unit.Mark{}
		})
	})
}

func TestANewFolderWaitsForTheClosedLogOnItsFormerBackups(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, plans := s.outsider(), disk.LogID{Kind: disk.Plan}
		ids := s.viewers(edge, 5)
		s.stop(edge)
		former := s.dismissBackups(edge)
		s.Run(2 * time.Second)
		// A folder that is issued now names the new backups.
		s.Replace(edge).Disk.Install(map[disk.LogID]disk.Contents{plans: {Frames: s.Machines[former[0]].Disk.Synced(plans)}})
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.FormerCopy](m) }
		s.Start(edge)
		s.Run(400 * tick)
		s.Net.Blocked = nil
		s.within(5*time.Second, "it inherits the closed log", s.inStage(edge, view.Serving))
		s.expectOrdinary(edge, ids)
	})
}

// badReads is a machine whose first reads of a log fail, although the bytes on its disk are sound.
type badReads struct {
	env.Env
	s    *stage
	m    *world.Machine
	left int

	failed *bool
}

func (e *badReads) ReadWindow(log disk.LogID, w disk.Window) {
	if e.left == 0 {
		e.Env.ReadWindow(log, w)
		return
	}
	e.left, *e.failed = e.left-1, true
	e.s.After(tick, func() { e.m.Do(func() { e.m.Process.Loaded(log, disk.Contents{Damaged: true, Unread: true}) }) })
}

func TestAFailedReadErasesNoCopy(t *testing.T) {
	failReads := func(s *stage) {
		open, failed := s.Open, false
		s.t.Cleanup(func() {
			if !failed {
				s.t.Error("no read has failed, so the run shows nothing")
			}
		})
		s.Open = func(b world.Boot) (world.Process, error) {
			b.Env = &badReads{b.Env, s, s.Machines[b.Self], 3, &failed}
			return open(b)
		}
	}
	scriptOn(t, eveningNetwork(plan.TrustNever), 2, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		s.swapDisk(edge)
		s.expectOrdinary(edge, ids)
	}, failReads)
}
