package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// The limits in these tests are in simulated time, so they do not depend on the machine.

func powerLoss(disk.LogID, int) int { return 0 }

func TestRefillsResumeWithinASecondOfALeadersDeath(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		busy := s.demand("out", s.Others()...)
		s.Run(2 * time.Second)

		// The edge asks for more than it has, so only a new leader's grant can admit it.
		want := onCore(s, s.Share(edge, core).Quota+100*unit.Mbps)
		s.Machines[s.leaderOf(core)].Crash(powerLoss)
		s.obtain(time.Second, "a refill", edge, want)
		busy.stopped = true
	})
}

func TestAKilledEdgeAdmitsWithinASecondOfStarting(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		kept := s.request("out", unit.Gbps, maxTTL)
		s.obtain(time.Second, "a first admit", edge, kept)
		s.Machines[edge].Crash(powerLoss)
		s.Run(time.Second)
		s.Start(edge)
		s.obtain(time.Second, "it admits again", edge, s.request("out", 5*unit.Mbps, maxTTL))
		if a := s.ask(edge, call.Request{Op: call.Get, ID: kept.ID}); a.Outcome != call.OK || a.Reservation.Unconfirmed {
			s.fatalf("the earlier reservation reads as %+v", a)
		}
	})
}

func TestACutOffEdgeKeepsAdmittingAndAHealEndsItsRejects(t *testing.T) {
	t.Parallel()
	t.Run("untrusted disk", func(t *testing.T) { cutOffAndHealed(t, plan.TrustNever, 1) })
	t.Run("trusted disk", func(t *testing.T) { cutOffAndHealed(t, plan.TrustAlways, 2) })
}

// cutOffAndHealed is for a disk on which a commit takes so many syncs.
func cutOffAndHealed(t *testing.T, trust plan.Trust, syncs int) {
	net := func() *topology.Topology {
		net := network()
		net.TrustDisk = trust
		return net
	}
	scriptOn(t, net, 5, func(s *stage) {
		edge := s.bystander()
		own := s.demand("out", edge)
		s.Run(5 * time.Second)

		// For the lease it recycles its quota, and waits for nothing but its own disk.
		cutAt, heal := s.Now(), s.Isolate([]unit.NodeID{edge})
		s.Run(lease)
		if refused := own.refusedSince(cutAt); refused > 0 || own.slowest > time.Duration(2*syncs)*s.Sync.Max {
			s.fatalf("cut off, it refused %d requests and took up to %v", refused, own.slowest)
		}

		// By its horizon it has to stop, and its quota is reclaimed.
		s.Run(maxTTL + 3*time.Second)
		if a := s.ask(edge, s.request("out", 1, time.Millisecond)); a.Reason != call.CutOff {
			s.fatalf("past its horizon it answers %+v", a)
		}

		heal()
		settled := s.Now() + 2*time.Second
		s.RunUntil(settled + 3*time.Second)
		if refused := own.refusedSince(settled); refused > 0 {
			s.fatalf("it refused %d requests more than 2 s after the heal", refused)
		}
		s.t.Logf("its last reject was %v after the heal", own.refused[len(own.refused)-1]-settled+2*time.Second)
		own.stopped = true
		s.conclude()
	})
}

func TestACutOffRegionKeepsRebalancingItsOwnLink(t *testing.T) {
	script(t, func(s *stage) {
		heal := s.Isolate(northEdges)

		// Most of the link goes round the region, for longer than any horizon.
		for began := s.Now(); s.Now()-began < 2*(maxTTL+lease); {
			for _, edge := range northEdges {
				r := s.request("home", most, maxTTL)
				s.obtain(2*time.Second, "the link moves to the next edge", edge, r)
				s.Run(time.Second)
				s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
			}
		}
		heal()
		s.conclude()
	})
}

func TestADeadEdgesQuotaReturnsWithinTwoSecondsOfItsHorizonAndNeverBefore(t *testing.T) {
	for name, leaderDies := range map[string]bool{"under one leader": false, "across an election": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				edge := s.bystander()
				s.obtain(time.Second, "an admit", edge, onCore(s, most))
				s.Machines[edge].Crash(powerLoss)
				s.Run(lease)
				if leaderDies {
					s.Machines[s.leaderOf(core)].Crash(powerLoss)
				}
				quota, horizon := s.held(edge)
				s.RunUntil(s.Now() + horizon.Sub(s.Time()))
				if still, _ := s.held(edge); quota < most || still != quota {
					s.fatalf("at its horizon the dead edge holds %d of its %d", still, quota)
				}
				s.within(2*time.Second, "its quota returns", func() bool {
					still, _ := s.held(edge)
					return still == 0
				})
			})
		})
	}
}

func TestAWipeLosesOnlyTheLastTenthOfASecond(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		own := s.demand("out", edge)
		s.Run(3 * time.Second)
		own.stopped = true
		crashAt, live := s.Now(), s.Check.Live(core)
		s.Machines[edge].Crash(powerLoss)
		s.Machines[edge].Disk.Wipe()
		s.Check.Excuse(edge)
		s.Start(edge)
		s.within(500*time.Millisecond, "it is ready", func() bool { return s.Check.Edge(edge).Ready })

		// What the backups had is back, unconfirmed. The rest is in doubt, never "not found".
		restored, recent := 0, 0
		for _, old := range own.admitted {
			if s.Now()-old.at > 900*time.Millisecond {
				continue // it has expired, or soon will
			}
			switch a := s.ask(edge, call.Request{Op: call.Get, ID: old.id}); {
			case a.Outcome == call.OK && a.Reservation.Unconfirmed:
				restored++
			case a.Outcome == call.MaybeLost && crashAt-old.at <= 100*time.Millisecond:
				recent++
			default:
				s.fatalf("an admit from %v before the crash reads as %+v", crashAt-old.at, a)
			}
		}
		if fenced := s.Books(core).Fenced; restored < 20 || fenced < live {
			s.fatalf("%d were restored, and %d of the %d that was live is fenced", restored, fenced, live)
		}
		s.t.Logf("%d were restored and %d are in doubt", restored, recent)
		s.conclude()
	})
}

func TestEndingAFenceRevivesNoExpiredReservation(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		brief := s.request("out", 5*unit.Mbps, time.Second)
		s.obtain(time.Second, "an admit", edge, brief)
		s.Run(200 * time.Millisecond)
		s.Machines[edge].Crash(powerLoss)
		s.Machines[edge].Disk.Wipe()
		s.Check.Excuse(edge)
		s.Start(edge)
		s.Run(2 * time.Second) // it is restored, and expires
		s.EndFences(edge, func(err error) {
			if err != nil {
				s.t.Error(err)
			}
		})
		if a := s.ask(edge, brief); a.Outcome != call.Ended {
			s.fatalf("a late copy of its Reserve is answered %+v", a)
		}
	})
}

func TestTheWholeClusterLosesPower(t *testing.T) {
	script(t, func(s *stage) {
		var kept []call.Request
		for _, m := range s.Machines {
			kept = append(kept, s.request("out", 500*unit.Mbps, maxTTL))
			s.obtain(time.Second, "an admit", m.ID, kept[m.ID])
		}
		for _, m := range s.Machines {
			m.Crash(powerLoss)
			s.After(time.Duration(m.ID)*20*time.Millisecond, func() { s.Start(m.ID) })
		}
		s.Run(250 * time.Millisecond)
		s.within(2*time.Second, "every edge is ready", func() bool { return s.Disorder() == "" })
		for _, m := range s.Machines {
			if a := s.ask(m.ID, call.Request{Op: call.Get, ID: kept[m.ID].ID}); a.Outcome != call.OK {
				s.fatalf("n%d reads its reservation as %+v", m.ID, a)
			}
		}
		s.conclude()
	})
}

// A restarted edge finds every expired reservation in its log. If it claimed those from a refounded
// steward and then gave them back, the steward would offer what a dead edge is still using.
func TestARefoundedStewardIsNotToldOfExpiredUse(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[core].Steward
		members := s.Plan().Stewards[id].Founders
		others := s.Others(members...)
		restarted, dead := others[0], others[1]
		for range 5000 {
			r := onCore(s, 25*unit.Mbps)
			r.TTL = 10 * time.Millisecond
			s.Ask(restarted, r, nil)
			s.Run(tick)
		}
		s.obtain(time.Second, "an admit", dead, onCore(s, most))
		s.Machines[dead].Crash(powerLoss)
		s.Machines[restarted].Kill() // After a reboot it would be in doubt, and claim nothing.
		for _, member := range members {
			s.Machines[member].Crash(powerLoss)
			s.Machines[member].Disk.Corrupt(disk.LogID{Kind: disk.Replica, N: uint32(id)})
			s.Start(member)
		}
		next, err := placement.Refound(s.Plan(), id, []unit.NodeID{restarted, dead}, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.OrderFounders(next)
		s.Machines[others[2]].Do(func() { _ = s.Node(others[2]).ProposePlan(next) })
		s.within(2*time.Second, "the steward is refounded", func() bool { return s.Check.Ledger(id).Generation > 0 })

		s.Start(restarted)
		s.within(time.Second, "the edge checks in", func() bool { return s.Check.Edge(restarted).Ready })
		if s.Run(500 * time.Millisecond); s.Books(core).Fenced < most {
			s.failf(check.EarlyReclaim, "the dead edge's reservation is not fenced: %+v", s.Books(core))
		}
		if books := s.Check.Ledger(id); !books.HoldsFor(dead) {
			s.fatalf("the dead edge could be retired, and a further refounding would forget it: %+v", books)
		}
	})
}

// The new run has a slow peer, so it holds an expired reservation for longer than the last run did.
func TestAFreedReservationIsNotClaimedAgain(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		s.obtain(time.Second, "an admit", edge, s.request("home", unit.Gbps, time.Second))
		var claims [][]wire.Claim
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			c, checkIn := m.(*wire.CheckIn)
			if checkIn = checkIn && from == edge && c.Group.Generation > 0; checkIn {
				claims = append(claims, c.Claims)
			}
			return checkIn
		}
		slow := s.Machines[s.Plan().Nodes[edge].Peers[0]]
		next, err := placement.Refound(s.Plan(), s.Plan().Links[north].Steward, []unit.NodeID{edge, slow.ID}, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		arbiter := s.leaderOf(core)
		s.OrderFounders(next)
		s.Machines[arbiter].Do(func() { _ = s.Node(arbiter).ProposePlan(next) })
		s.within(2*time.Second, "it is freed", func() bool { return s.Share(edge, north).Used == 0 })
		s.Run(2 * tick)

		slow.Crash(powerLoss)
		slow.Clock.Skew = -150 * time.Millisecond
		s.Start(slow.ID)
		s.Machines[edge].Crash(powerLoss)
		s.Start(edge)
		claims = nil
		s.within(time.Second, "it checks in", func() bool { return len(claims) > 0 })
		if len(claims[0]) > 0 {
			s.fatalf("it claims %+v", claims[0])
		}
	})
}

func TestAnEdgeThatHasLostTheTimeDoesNotVouchForATTL(t *testing.T) {
	script(t, func(s *stage) {
		m := s.Machines[s.bystander()]
		kept := s.request("out", 5*unit.Mbps, maxTTL)
		s.obtain(time.Second, "an admit", m.ID, kept)
		s.Isolate([]unit.NodeID{m.ID})
		m.Suspend()
		s.Run(3 * time.Second)
		m.Clock.Step = -2 * time.Second // so it shows only a part of the freeze
		m.Resume()
		if a := s.ask(m.ID, call.Request{Op: call.Extend, ID: kept.ID, TTL: 2 * time.Second}); a.Reason != call.ClockSuspect {
			s.fatalf("an Extend is answered %+v", a)
		}
	})
}
