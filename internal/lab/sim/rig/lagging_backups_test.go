package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// In these stories one backup is slow, has a failed disk or is being refilled, and must hold up nothing else.

// renewFor extends the reservations in turn, which writes about 3 MB of log a second.
func (s *stage) renewFor(d time.Duration, edge unit.NodeID, ids []string, between func()) {
	for n, until := 0, s.Now()+d; s.Now() < until; between() {
		for range 80 {
			s.Ask(edge, call.Request{Op: call.Extend, ID: ids[n%len(ids)], TTL: eveningTTL / 2}, nil)
			n++
		}
		s.Run(10 * tick)
	}
}

func TestASlowBackupDoesNotStopCompaction(t *testing.T) {
	scriptOn(t, village, 1, func(s *stage) {
		edge := s.Others(s.leaderOf(core))[0]
		ids, longest := s.audience(edge, 1000), 0
		s.Machines[s.Plan().Nodes[edge].Backups[0]].Lag = 700 * tick
		s.renewFor(15*time.Second, edge, ids, func() { longest = max(longest, sizeOf(s.frames(edge))) })
		if longest > 12<<20 {
			s.fatalf("the log of %d reservations reached %d bytes", len(ids), longest)
		}
	}, func(s *stage) { s.Memory = 16 << 20 })
}

func TestABackupWithAFailedDiskDoesNotHoldUpAStop(t *testing.T) {
	scriptOn(t, village, 1, func(s *stage) {
		edge := s.Others(s.leaderOf(core))[0]
		ids := s.audience(edge, 1000)
		s.Machines[s.Plan().Nodes[edge].Backups[0]].Disk.SetHealth(world.Stalled)
		s.renewFor(25*time.Second, edge, ids, func() {})
		s.Run(3 * time.Second)
		s.stop(edge)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.expectBook(5*time.Second, edge, ids)
		s.expectOrdinary(edge, ids)
	}, func(s *stage) { s.Memory = 16 << 20 })
}

func TestARefillOnASlowLineDoesNotHoldUpAStop(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keeper := s.audience(edge, 8000), s.Plan().Nodes[edge].Backups[0]
		s.awaitCaughtUp(edge)
		line := s.narrow(125_000, func(from, to unit.NodeID) bool { return from == edge && to == keeper })
		s.swapDisk(keeper)
		s.within(backupLimit, "the refill begins", func() bool { return line.carried > 50_000 })
		s.swapDisk(edge)
		s.expectOrdinary(edge, ids)
	})
}

func TestRefillingOneBackupDoesNotDelayTheOther(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		s.audience(edge, 10_000)
		s.awaitCaughtUp(edge)
		line := s.narrow(2_500_000, func(from, _ unit.NodeID) bool { return from == edge })
		s.swapDisk(s.Plan().Nodes[edge].Backups[0])
		s.within(backupLimit, "the refill begins", func() bool { return line.carried > 50_000 })
		s.within(time.Minute, "status calls the backups caught up", func() bool {
			if queue := line.freeAt - s.Now(); queue > 100*tick {
				s.fatalf("a new admit would wait %v behind the refill", queue)
			}
			return s.caughtUp(edge)()
		})
	})
}

func TestASlowBackupDoesNotHoldUpTheEndOfAFence(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.audience(edge, 10_000)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.awaitCaughtUp(edge)
		s.Machines[s.Plan().Nodes[edge].Backups[0]].Lag = 1500 * tick
		s.keepRestored(edge)
		s.within(time.Second, "the fence ends", func() bool { return !s.ShowsFence(edge) })
		s.expectOrdinary(edge, ids)
	})
}
