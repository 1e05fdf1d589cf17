package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// In these stories an edge in doubt meets an old log, or gets a backup's copy long after it has gone on without it.

// startWithoutCopy wipes an edge, and has it serve while the backup with the longest copy has yet to send it.
func (s *stage) startWithoutCopy(edge unit.NodeID) {
	s.t.Helper()
	late := s.Plan().Nodes[edge].Backups[0]
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return from == edge && to != late && ships(m) }
	s.viewers(edge, 1)
	s.Run(2 * time.Second)
	s.wipe(edge)
	s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == late && is[*wire.Chunk](m) }
	s.Start(edge)
	s.within(10*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
}

func TestALateCopyDoesNotReviveAnIDThatWasReleasedWithoutTheTime(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		m := s.Machines[edge]
		s.startWithoutCopy(edge)
		s.obtain(time.Second, "an admit", edge, r)

		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Pong](m) }
		m.Clock.Step = time.Minute
		if a := s.ask(edge, call.Request{Op: call.Release, ID: r.ID}); a.Outcome != call.OK || s.Check.Edge(edge).Clock.Trusted {
			s.fatalf("the release is answered %+v, by the clock %+v", a, s.Check.Edge(edge).Clock)
		}
		s.Run(3 * time.Second) // The copy arrives, and waits for the time.
		s.Net.Blocked = nil
		s.within(5*time.Second, "it knows the time", func() bool { return s.Check.Edge(edge).Clock.Trusted })
		for range 10 {
			s.ask(edge, r) // The checker fails an admit.
			s.Run(100 * time.Millisecond)
		}
	})
}

// The copy that the original has asked for becomes its clone's before it is sent.
func TestALateCopyOfALaterIncarnationStopsTheEarlier(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		original := s.Machines[edge]
		s.startWithoutCopy(edge)
		s.viewers(edge, 1)
		original.Unplugged, s.Net.Blocked = true, nil
		clone := s.Replace(edge)
		s.Start(edge)
		s.viewers(edge, 1)
		s.AwaitBackups(backupLimit)

		clone.Unplugged, original.Unplugged = true, false
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && !is[*wire.Chunk](m) }
		s.Run(5 * time.Second)
		s.Net.Blocked = nil
		s.within(2*time.Second, "the original stops", func() bool { return !original.Up() })
		clone.Unplugged = false
		s.viewers(edge, 1)
	})
}

func TestATombstoneOnAnOldDiskDoesNotDenyALaterAdmit(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		m := s.Machines[edge]
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && ships(m) }
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		old := m.Disk.Image()
		s.wipe(edge)
		s.Start(edge)
		s.obtain(2*time.Second, "an admit", edge, s.regaining(r))

		m.PowerOff()
		m.Disk.RollBack(old)
		s.Start(edge)
		s.within(2*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		if a := s.ask(edge, call.Request{Op: call.Get, ID: r.ID}); a.Outcome != call.MaybeLost {
			s.fatalf("it reads as %+v", a)
		}
	})
}

func TestAClosedLogOutlivesItsBackupsPower(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		s.stop(edge)
		for _, keeper := range s.Plan().Nodes[edge].Backups {
			s.Machines[keeper].Crash(powerLoss)
			s.Start(keeper)
		}
		s.Replace(edge)
		s.Start(edge)
		if s.Run(2 * time.Second); s.Check.Edge(edge).Stage != view.Serving {
			s.failf(check.NeedlessDoubt, "it is %s", s.Check.Edge(edge).Stage)
		}
		s.expectOrdinary(edge, ids)
	})
}
