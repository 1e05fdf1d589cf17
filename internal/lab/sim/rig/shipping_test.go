package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/backup"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// In these stories a backup is new, slow or dismissed. No whole copy may be lost, and nothing else held up.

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
					s.AwaitBackups(time.Second) // Within a few more, the frame of a renewal could do the seeding.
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

// idleEdge returns an edge that has long been idle, and no longer has the start of its log in memory.
func (s *stage) idleEdge() (edge unit.NodeID, ids []string) {
	edge = s.bystander()
	for range 2 {
		ids = append(ids, s.viewers(edge, 1)...)
		s.Run(10 * time.Second)
	}
	return edge, ids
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
		s.giveUp(time.Second, edge, keepers[1])
		s.expectBook(10*time.Second, edge, ids)
	})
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
		s.endEveryFence(edge)
		s.within(time.Second, "the fence ends", func() bool { return !s.ShowsFence(edge) })
		s.expectOrdinary(edge, ids)
	})
}

func TestAdmitsReachBackupsWhoseReceiptsAreHeldUp(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.Receipt](m) }
		ids := s.viewers(edge, 1)
		s.Run(4 * time.Second)
		ids = append(ids, s.viewers(edge, 3)...)
		s.Run(100 * time.Millisecond)
		s.Net.Blocked = nil
		s.expectRestored(edge, ids)
	})
}

func TestARefillIsNotPacedByTheEdgesSyncs(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		s.audience(edge, 12_000)
		s.awaitCaughtUp(edge)
		s.Sync = world.Span{Min: 40 * time.Millisecond}
		keeper := s.Plan().Nodes[edge].Backups[0]
		s.loseCopy(edge, keeper)
		// The book and its events take 10 MB, which is 12 s at one slice in each sync.
		s.within(6*time.Second, "the backup has a whole copy", func() bool { return s.BackedUp(edge, keeper) != unit.Mark{} })
	})
}

// loseCopy restarts a backup without its copy of an edge's log.
func (s *stage) loseCopy(edge, keeper unit.NodeID) {
	s.Machines[keeper].Kill()
	for _, log := range backup.Logs(edge) {
		s.Machines[keeper].Disk.Corrupt(log)
	}
	s.Start(keeper)
}

func TestAConnectedEdgeThatLosesItsDiskAsItAnswersLosesNothing(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.viewers(edge, 5), s.Plan().Nodes[edge].Backups
		s.awaitCaughtUp(edge)
		for range 20 {
			r := s.request("out", 1, time.Hour)
			s.Ask(edge, r, func(a *call.Answer) {
				if a.Outcome == call.OK {
					ids = append(ids, r.ID)
				}
			})
			s.Run(tick)
		}
		if s.Machines[edge].PowerOff(); len(ids) < 15 {
			s.fatalf("only %d were admitted", len(ids))
		}
		s.Run(s.Net.Hop.Max + 2*s.Sync.Max + tick)
		for _, keeper := range keepers {
			s.Machines[keeper].Crash(func(disk.LogID, int) int { return 0 })
			s.Start(keeper)
		}
		s.expectRestored(edge, ids)
	})
}
