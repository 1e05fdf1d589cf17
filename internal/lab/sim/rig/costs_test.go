package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// Each of these stories once froze capacity or stopped an edge for the rest of the evening.

func TestAPlannedMoveFencesAndLosesNothing(t *testing.T) {
	for name, install := range map[string]func(*world.Disk, *world.Image){
		"to an empty disk":          func(*world.Disk, *world.Image) {},
		"with a copy of the folder": (*world.Disk).Restore,
		"with a clone of the disk":  (*world.Disk).RollBack,
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.leaderOf(north)
				ids, old := s.viewers(edge, 40), s.Machines[edge]
				s.stop(edge)
				old.PowerOff()
				install(&s.Replace(edge).Disk, old.Disk.Image())
				s.Start(edge)
				s.within(time.Second, "it is ready", s.ready(edge))
				s.expectOrdinary(edge, ids)
				s.expectNoFence()
			})
		})
	}
}

func TestReplacingADeadDiskUnderARunningProcessFencesAndLosesNothing(t *testing.T) {
	evenings(t, everySetting, func(s *stage, end func(...unit.NodeID)) {
		edge := s.bystander()
		ids, m := s.viewers(edge, 40), s.Machines[edge]
		m.Disk.SetHealth(world.Full)
		s.Ask(edge, s.request("out", unit.Mbps, time.Hour), nil)
		s.Run(10 * time.Second)
		s.stop(edge)
		end(edge)
		m.Disk.Wipe()
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		s.expectOrdinary(edge, ids)
		s.expectNoFence()
	})
}

func TestADestroyedMachinesReservationsRenewAndOneCommandEndsTheDoubt(t *testing.T) {
	t.Skip("not ported yet")
}

func TestSixOfEightEdgesAdmitWithinASecondOfABlackout(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		region, members := s.region("north"), s.Plan().Stewards[s.Plan().Links[north].Steward].Founders
		for _, id := range region {
			s.viewers(id, 5)
			s.Machines[id].Crash(powerLoss)
		}
		s.Run(time.Minute)
		slices.SortStableFunc(region, func(a, b unit.NodeID) int { return slices.Index(members, b) - slices.Index(members, a) })
		back, began := region[2:], s.Now() // The steward's members sort first, and stay dark.
		s.startAll(back...)
		for _, id := range back {
			s.obtain(began+time.Second-s.Now(), "an admit", id, s.request("out", 25*unit.Mbps, time.Hour))
		}
	})
}

func TestACrashedProcessGoesOnFromItsQuotaAtOnce(t *testing.T) {
	for _, fault := range []string{"cut off", "both backups down"} {
		t.Run(fault, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.bystander()
				heal, backups := s.stock(edge, 40), s.Plan().Nodes[edge].Backups
				ids := s.viewers(edge, 10)
				if fault == "both backups down" {
					s.Machines[backups[0]].Kill()
					s.Machines[backups[1]].Kill()
					heal()
					heal = func() { s.startAll(backups...) }
				}
				s.Machines[edge].Kill()
				s.Run(tick)
				s.Start(edge)
				if a := s.ask(edge, s.request("out", 25*unit.Mbps, time.Hour)); a.Outcome != call.OK {
					s.fatalf("its first request is answered %+v", a)
				}
				s.expectOrdinary(edge, ids)
				heal()
				s.expectNoFence()
			})
		})
	}
}

func TestRestartingEveryProcessRejectsNothing(t *testing.T) {
	script(t, func(s *stage) {
		busy := s.demand("out", s.Others()...)
		s.Run(5 * time.Second)
		began := s.Now()
		for _, m := range s.Machines {
			m.Kill()
			m.HangUp()
		}
		s.Run(100 * time.Millisecond)
		s.startAll(s.Others()...)
		if s.Run(3 * time.Second); busy.refusedSince(began) > 0 {
			s.fatalf("%d requests were refused", busy.refusedSince(began))
		}
		busy.stopped = true
	})
}

func TestAPowerLossOfATrustedDiskIsFree(t *testing.T) {
	t.Run("after a cut", func(t *testing.T) {
		evening(t, plan.TrustAlways, func(s *stage) {
			edge := s.bystander()
			heal := s.stock(edge, 40)
			ids := s.viewers(edge, 40)
			s.Machines[edge].Crash(powerLoss)
			s.Start(edge)
			s.Run(time.Second)
			heal()
			s.expectNoFence()
			s.expectOrdinary(edge, ids)
		})
	})
	t.Run("for a whole fleet of virtual machines with trust_disk", func(t *testing.T) {
		evening(t, plan.TrustAlways, func(s *stage) {
			ids := map[unit.NodeID][]string{}
			for _, m := range s.Machines {
				ids[m.ID] = s.viewers(m.ID, 5)
			}
			for _, m := range s.Machines {
				m.Crash(powerLoss)
			}
			s.startAll(s.Others()...)
			s.expectNoFence()
			for _, m := range s.Machines {
				s.expectOrdinary(m.ID, ids[m.ID])
			}
		})
	})
}

func TestACleanStopForGoodGivesBackItsSlackWithinTenSeconds(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		ids, busy := s.viewers(edge, 10), s.demand("out", edge)
		s.Run(3 * time.Second)
		busy.stopped = true
		s.Run(1200 * time.Millisecond) // Its brief reservations expire, and it still expects more.
		if share := s.Share(edge, core); share.Quota == share.Used {
			s.fatalf("it has no slack: %+v", share)
		}
		s.stop(edge)
		s.within(9*time.Second, "it holds only what is reserved", func() bool {
			quota, _ := s.held(edge)
			return quota == 250*unit.Mbps
		})
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.expectNoFence()
		s.expectOrdinary(edge, ids)
	})
}

func TestACleanStopForGoodGivesBackTheRestWhenItsLastReservationExpires(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		s.obtain(2*time.Second, "an admit", edge, s.request("out", unit.Gbps, 10*time.Second))
		s.obtain(2*time.Second, "an admit", edge, s.request("out", unit.Gbps, 30*time.Second))
		s.stop(edge)
		s.Run(28 * time.Second)
		if quota, _ := s.held(edge); quota != 2*unit.Gbps {
			s.fatalf("it holds %d kbps before its last reservation has expired", quota)
		}
		s.within(6*time.Second, "it holds nothing", func() bool {
			quota, _ := s.held(edge)
			return quota == 0
		})
		s.Start(edge)
		s.expectNoFence()
		s.obtain(2*time.Second, "an admit", edge, s.request("out", unit.Gbps, time.Hour))
	})
}

func TestADeadEdgesQuotaCanBeFreedAndItsReturnOverbooksNothing(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge, r := s.bystander(), s.request("out", most, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.Machines[edge].Crash(powerLoss)
		s.within(3*time.Minute, "its quota is freed", func() bool {
			s.Forfeit(edge, func() {})
			s.Run(5 * time.Second)
			quota, _ := s.held(edge)
			return quota == 0
		})
		s.obtain(2*time.Second, "another edge takes it", s.region("west")[0], s.request("out", most, time.Hour))
		s.Start(edge)
		s.expectNoFence()
		if a := s.ask(edge, call.Request{Op: call.Get, ID: r.ID}); a.Outcome != call.NotFound {
			s.failf(check.Revived, "its old reservation reads as %+v", a)
		}
	})
}

func TestAnEdgeThatIsCutOffForAnHourRenewsThroughACrash(t *testing.T) {
	small := func() *topology.Topology {
		net := eveningNetwork(plan.TrustNever)()
		net.Edges = net.Edges[:3]
		return net
	}
	scriptOn(t, small, 1, func(s *stage) {
		const edge = 0
		s.stock(edge, 10)
		r := s.request("out", 25*unit.Mbps, 90*time.Second)
		s.obtain(tick, "an admit", edge, r)
		for minute := range 60 {
			if s.Run(time.Minute); minute == 30 {
				s.Machines[edge].Kill()
				s.Start(edge)
			}
			for _, again := range []call.Request{{Op: call.Extend, ID: r.ID, TTL: r.TTL}, s.request("out", unit.Mbps, time.Hour)} {
				if a := s.ask(edge, again); a.Outcome != call.OK {
					s.fatalf("in minute %d, %+v is answered %+v", minute, again, a)
				}
			}
		}
	})
}
