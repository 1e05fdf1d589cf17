package rig_test

import (
	"fmt"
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
	"headroom/internal/lab/sim/world"
)

// These stories are about what an ordinary fault may cost. Their limits are in simulated time.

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

// A trusted disk that lacks the close could go on alone, so that takes an operator's word that it never will.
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
		if s.Trusts(m) {
			s.Check.Excuse(edge)
		}
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		if s.Trusts(m) {
			s.expectVerdict(edge, view.Broke)
			s.endEveryFence(edge)
		}
		s.expectOrdinary(edge, ids)
		s.expectNoFence()
	})
}

func TestADestroyedMachinesReservationsRenewAndOneCommandEndsTheDoubt(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.bystander()
		ids := s.viewers(edge, 120) // Beside their fence, both links have room for their renewals and for new admits.
		s.Run(2 * time.Second)
		s.Machines[edge].PowerOff()
		s.Replace(edge)
		s.Start(edge)
		s.expectHeld(edge, ids)

		for _, id := range ids[:20] {
			s.obtain(time.Second, "a renewal where there is room", edge, call.Request{Op: call.Extend, ID: id, TTL: 3 * time.Hour})
		}
		s.expectOrdinary(edge, ids[:20])

		busy := s.demand("out", edge)
		s.Run(2 * time.Second)
		began := s.Now() - time.Second // Its traffic must flow from before the command until after it.
		s.endEveryFence(edge)
		s.within(2*time.Second, "nothing is fenced or in doubt", func() bool { return s.Disorder() == "" && !s.Check.Edge(edge).InDoubt })
		if s.Run(time.Second); busy.refusedSince(began) > 0 {
			s.fatalf("it refused %d requests meanwhile", busy.refusedSince(began))
		}
		busy.stopped = true
		s.expectOrdinary(edge, ids)
		s.obtain(3*time.Second, "the rest of the link", edge, s.request("out", capacity*3/5, time.Hour))
	})
}

func TestSixOfEightEdgesAdmitWithinASecondOfABlackout(t *testing.T) {
	for phase := range 4 { // A leader announces itself to silent edges every 2 s.
		dark := time.Minute + time.Duration(phase)*time.Second/2
		t.Run(dark.String(), func(t *testing.T) { returnFromABlackout(t, dark) })
	}
}

func returnFromABlackout(t *testing.T, dark time.Duration) {
	evening(t, plan.TrustAlways, func(s *stage) {
		region, members := s.region("north"), s.Plan().Stewards[s.Plan().Links[north].Steward].Founders
		for _, id := range region {
			s.viewers(id, 5)
			s.Machines[id].Crash(powerLoss)
		}
		s.Run(dark)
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

func (s *stage) crashAll() {
	for _, m := range s.Machines {
		m.Crash(powerLoss)
	}
	s.Run(time.Second)
}

// A round trip takes about 5 ms here. The limits of this story and the next three leave room for the round trips
// that a start needs, and none for a timer.
func TestAColdStartWaitsForNoTimer(t *testing.T) {
	script(t, func(s *stage) {
		busy := s.demand("home", s.Others()...)
		s.Run(time.Second)
		busy.stopped = true
		s.crashAll()
		for _, id := range s.Others() {
			s.Start(id)
		}
		s.within(90*time.Millisecond, "every edge can admit", s.ready(s.Others()...))
	})
}

func TestAnEdgeThatStartedFirstDoesNotSleepThroughTheOthersStart(t *testing.T) {
	script(t, func(s *stage) {
		first := s.bystander()
		s.crashAll()
		s.Start(first)
		s.Run(1200 * time.Millisecond) // by now it asks only every 400 ms or more
		for _, id := range s.Others(first) {
			s.Start(id)
		}
		s.within(90*time.Millisecond, "it can admit", s.ready(first))
	})
}

func TestAColdStartDoesNotWaitLongForADeadMember(t *testing.T) {
	script(t, func(s *stage) {
		dead := s.leaderOf(core)
		s.crashAll()
		for _, id := range s.Others(dead) {
			s.Start(id)
		}
		s.within(120*time.Millisecond, "the core has a leader", func() bool {
			_, _, found := s.Leader(s.Plan().Links[core].Steward)
			return found
		})
	})
}

func TestARestartedEdgeFindsTheLeaderThroughItsPeers(t *testing.T) {
	script(t, func(s *stage) {
		guess := s.Plan().Stewards[s.Plan().Links[core].Steward].Founders[0]
		edge := s.bystander()
		for slices.Contains(s.Plan().Nodes[edge].Backups, guess) || edge == guess {
			edge = (edge + 1) % unit.NodeID(len(s.Machines))
		}
		s.Machines[guess].Crash(powerLoss)
		s.Run(2 * time.Second)
		s.Machines[edge].Crash(powerLoss)
		s.Start(edge)
		s.within(65*time.Millisecond, "it can admit", s.ready(edge))
	})
}

// startApartFrom starts an edge that cannot hear a link's steward, or ship to some backups.
func (s *stage) startApartFrom(edge unit.NodeID, link unit.LinkID, backups ...unit.NodeID) {
	steward := s.Plan().Links[link].Steward
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Standing:
			return to == edge && m.Group.Steward == steward
		case *wire.Register:
			return to == edge && m.Group.Steward == steward
		}
		return from == edge && slices.Contains(backups, to) && ships(m)
	}
	s.Start(edge)
}

func (s *stage) awaitAdmitsInPart(edge unit.NodeID) {
	s.t.Helper()
	s.within(10*time.Second, "its home has checked it in", func() bool { return s.Check.Edge(edge).AdmitsInPart })
}

func TestWithAStewardAwayAnEdgeEndsIDsAndSaysSo(t *testing.T) {
	for away := range 3 {
		t.Run(fmt.Sprint(away, " backups are away too"), func(t *testing.T) {
			scriptOn(t, separateStewards, 2, func(s *stage) {
				edge, released, abandoned := s.outsider(), s.request("home", unit.Mbps, time.Hour), s.request("home", unit.Mbps, time.Hour)
				s.obtain(time.Second, "an admit", edge, released)
				s.obtain(time.Second, "a release", edge, call.Request{Op: call.Release, ID: released.ID})
				s.stop(edge)
				s.startApartFrom(edge, core, s.Plan().Nodes[edge].Backups[:away]...)
				s.awaitAdmitsInPart(edge)
				s.expectOutcome(edge, call.Request{Op: call.Get, ID: abandoned.ID}, call.NotFound)
				s.obtain(time.Second, "the release of an unknown id", edge, call.Request{Op: call.Release, ID: abandoned.ID})
				for _, r := range []call.Request{released, abandoned} {
					s.expectOutcome(edge, call.Request{Op: call.Get, ID: r.ID}, call.NotFound)
					s.expectOutcome(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: time.Minute}, call.NotFound)
					s.expectOutcome(edge, r, call.Ended)
				}
			})
		})
	}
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
		if a := s.get(edge, kept.ID); a.Outcome != call.OK || a.Reservation.Unconfirmed {
			s.fatalf("the earlier reservation reads as %+v", a)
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
			if a := s.get(m.ID, kept[m.ID].ID); a.Outcome != call.OK {
				s.fatalf("n%d reads its reservation as %+v", m.ID, a)
			}
		}
		s.conclude()
	})
}

// withoutSteward blocks an edge's check-in with the steward of a link.
func (s *stage) withoutSteward(edge unit.NodeID, link unit.LinkID) func(from, to unit.NodeID, m wire.Message) bool {
	return func(from, _ unit.NodeID, m wire.Message) bool {
		checkIn, ok := m.(*wire.CheckIn)
		return ok && from == edge && checkIn.Group.Steward == s.Plan().Links[link].Steward
	}
}

func TestARestartedEdgeRenewsWhileAnotherLinksStewardIsAway(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("home", unit.Mbps, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, r)
		s.stop(edge)
		s.Net.Blocked = s.withoutSteward(edge, core)
		s.Start(edge)
		s.obtain(2*time.Second, "a renewal", edge, call.Request{Op: call.Extend, ID: r.ID, TTL: eveningTTL})
	})
}

func TestARebootedEdgeNeedsNoBackup(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 1)
		s.cutPower(append([]unit.NodeID{edge}, s.Plan().Nodes[edge].Backups...))
		s.Start(edge)
		s.obtain(3*time.Second, "an admit", edge, s.request("out", unit.Mbps, time.Hour))
		s.expectOrdinary(edge, ids)
	})
}

func TestThreeRebootedMembersOfFiveNeedNoFourth(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return oneLinkWith(5) }, 2, func(s *stage) {
		members := s.Plan().Hosts()
		s.cutPower(members)
		s.startAll(members[:3]...)
		s.obtain(5*time.Second, "a refill", holder, s.request("out", most, time.Hour))
	})
}

func TestAnEmptiedAndARebootedMachineDoNotWaitForADeadEdge(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return oneLinkWith(3) }, 2, func(s *stage) {
		members := s.Plan().Hosts()
		s.Machines[rival].PowerOff()
		s.Machines[members[0]].PowerOff()
		s.wipe(members[1])
		s.startAll(members[:2]...)
		s.obtain(10*time.Second, "a refill", holder, s.request("out", most, time.Hour))
	})
}

func TestAnEdgeThatFirstStartsFromAnIssuedFolderAdmitsAtOnce(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.wipe(added)
		s.Start(added)
		s.within(5*time.Second, "it is ready", s.ready(added))
		s.obtain(time.Second, "an admit", added, s.request("out", unit.Mbps, time.Hour))
	})
}

func TestNewIDsAreAdmittedAtOnceAfterAnyStart(t *testing.T) {
	for name, fault := range map[string]func(*estranged){
		"a clean move": func(e *estranged) { e.swapDisk(e.id) },
		"a power loss": (*estranged).losePower,
		"a lost tail":  func(e *estranged) { e.loseTail(e.expectAdmits) },
		"a restart without one backup, and a refounding": func(e *estranged) {
			e.onlyWith(0)
			e.stop(e.id)
			e.restart()
			e.refoundAll()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				kept := e.viewers(e.id, 1)[0]
				e.settle()
				fault(e)
				e.expectAdmits()
				e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: kept, TTL: eveningTTL})
				e.release(kept)
			})
		})
	}
}

func TestATrustedDiskThatIsPutBackWhileCutOffRejectsNoLiveID(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		putBack := s.snapshot(holder)
		booked := s.bookMost()
		s.Run(s.Plan().Lease)
		heal := s.Isolate([]unit.NodeID{holder})
		putBack()
		s.Start(holder)
		s.Run(5 * time.Second)
		s.expectUndecided(holder, booked)
		heal()
		s.expectBook(5*time.Second, holder, []string{booked.ID})
	})
}

// That breaks the operator's word, and looks just like a loss of power.
func TestKnownIssueATrustedDiskThatIsPutBackWithinItsLeaseSpendsTwice(t *testing.T) {
	withBatteries := func() *topology.Topology {
		net := withOneMachine()
		net.TrustRTC = plan.TrustAlways
		return net
	}
	knownBreach(t, withBatteries, check.UnbackedQuota, func(s *stage, cutOff bool) {
		booked := s.bookMost()
		s.Run(2 * time.Second)
		putBack := s.snapshot(holder)
		s.expectOutcome(holder, call.Request{Op: call.Release, ID: booked.ID}, call.OK)
		s.obtain(10*time.Second, "another edge gets the room", rival, s.request("out", most, time.Hour))
		if cutOff {
			s.Isolate([]unit.NodeID{holder})
		}
		putBack()
		s.Start(holder)
		s.Run(5 * time.Second)
	})
}

func TestTheOnlyStewardMachineRebootsBesideADeadEdgeOnAnOperatorsWord(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		machine := s.Plan().Hosts()[0]
		s.cutPower([]unit.NodeID{rival, machine})
		s.Start(machine)
		s.attestLoneMachine()
		s.obtain(10*time.Second, "a refill", holder, s.request("out", most, time.Hour))
	})
}
