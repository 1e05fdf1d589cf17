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
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// In these stories an edge's stopwatch misses some time. What frees its room is whether another one ran through that.

func (s *stage) makeAllClocksFast() {
	for _, m := range s.Machines {
		m.Clock.Step = 2 * time.Hour
	}
}

// bookForAMinute returns the request that reads the reservation. The peers' stopwatches have been sighted by then.
func (s *stage) bookForAMinute() (get call.Request) {
	s.Run(5 * time.Second)
	r := s.request("out", most, time.Minute)
	s.obtain(2*time.Second, "an admit", holder, r)
	return call.Request{Op: call.Get, ID: r.ID}
}

func (s *stage) expectRead(get call.Request, want call.Outcome, when string) {
	s.t.Helper()
	if a := s.ask(holder, get); a.Outcome != want {
		s.fatalf("%s, it answers %+v", when, a)
	}
}

func (s *stage) bootAgain(ids ...unit.NodeID) {
	s.startAll(ids...)
	for _, id := range ids {
		s.within(10*time.Second, "it starts", s.ready(id))
	}
}

func TestNodesThatBootWithFastClocksTogetherEndNothingEarly(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 3, func(s *stage) {
		s.expectHeldForItsTTL(func() {
			s.cutPower(s.Others())
			s.makeAllClocksFast()
			s.startAll(s.Others()...)
		})
	})
}

func TestClocksThatAreAllSlewedAheadEndNothingEarly(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 2, func(s *stage) {
		get := s.bookForAMinute()
		for _, m := range s.Machines {
			m.Clock.Slew(83_333)
		}
		s.Run(58 * time.Second)
		s.expectRead(get, call.Unavailable, "past its expiry by the wall clocks alone")
		s.Run(3 * time.Second)
		s.expectRead(get, call.NotFound, "after its ttl")
	})
}

func TestOnePeersStopwatchMeasuresADowntime(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 3, func(s *stage) {
		get := s.bookForAMinute()
		s.cutPower([]unit.NodeID{holder, rival})
		s.Run(61 * time.Second)
		s.bootAgain(holder, rival)
		s.expectRead(get, call.NotFound, "after a downtime that a peer ran through")
		s.obtain(2*time.Second, "its room", rival, s.request("out", most, time.Minute))
	})
}

// With so many edges, few have a steward machine among their peers.
func TestAStewardMachinesStopwatchMeasuresABlackoutOfAllTheEdges(t *testing.T) {
	const edges = 24
	scriptOn(t, func() *topology.Topology {
		net := oneLinkWith(3)
		for i := len(net.Edges); i < edges; i++ {
			net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: net.Edges[holder].Paths})
		}
		return net
	}, 2, func(s *stage) {
		dark := slices.DeleteFunc(s.Others(), func(id unit.NodeID) bool { return s.Plan().Nodes[id].StewardMachine })
		s.Run(25 * time.Second)
		for _, id := range dark {
			s.obtain(2*time.Second, "an admit", id, s.request("out", unit.Mbps, time.Minute))
		}
		ends := s.Time().Add(time.Minute)
		keeping := func() int {
			return len(slices.DeleteFunc(slices.Clone(dark), func(id unit.NodeID) bool { return s.Check.Edge(id).Live == 0 }))
		}
		s.cutPower(dark)
		s.makeAllClocksFast()
		s.Run(50 * time.Second)
		s.bootAgain(dark...)
		if s.Run(ends.Sub(s.Time()) - 2*time.Second); keeping() != edges {
			s.failf(check.EndedEarly, "only %d edges keep their room", keeping())
		}
		s.within(3*time.Second, "every edge frees its room", func() bool { return keeping() == 0 })
	})
}

func TestAMeasuredDowntimeCountsAlthoughEveryWallClockIsFast(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 3, func(s *stage) {
		get := s.bookForAMinute()
		ends := s.Time().Add(time.Minute)
		s.Machines[holder].PowerOff()
		s.makeAllClocksFast()
		s.Run(30 * time.Second)
		s.bootAgain(holder)
		s.Run(ends.Sub(s.Time()) - time.Second)
		s.expectRead(get, call.Unavailable, "a second short of its ttl")
		s.Run(2 * time.Second)
		s.expectRead(get, call.NotFound, "after its ttl")
	})
}

func TestAStopwatchThatAnswersLateStillMeasuresTheGap(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 3, func(s *stage) {
		get, witness := s.bookForAMinute(), s.Others(holder, rival)
		s.cutPower([]unit.NodeID{holder, rival})
		heal := s.Isolate(witness)
		s.Run(61 * time.Second)
		s.bootAgain(holder, rival)
		s.Run(2 * time.Second)
		s.expectRead(get, call.Unavailable, "while no stopwatch has measured the gap")
		heal()
		s.within(5*time.Second, "its room is freed", func() bool { return s.Check.Edge(holder).Live == 0 })
	})
}

func TestTheKernelsStopwatchMeasuresADowntimeWithoutTheBootMark(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustAlways), 1, func(s *stage) {
		get := s.bookForAMinute()
		s.Machines[holder].Kill()
		s.Machines[holder].SetMarkAside()
		s.Run(61 * time.Second)
		s.bootAgain(holder)
		s.expectRead(get, call.NotFound, "after a downtime within one boot")
	})
}

func TestACrashDelaysNoRoomThatIsReservedAfterIt(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 2, func(s *stage) {
		s.obtain(2*time.Second, "one that outlasts the crash", holder, s.request("out", unit.Mbps, time.Hour))
		lateness := func() time.Duration {
			get := s.bookForAMinute()
			expires := s.ask(holder, get).Reservation.Expires
			s.within(61*time.Second, "its room is freed", func() bool { return s.Check.Edge(holder).Live == 1 })
			return s.Time().Sub(expires)
		}
		usual := lateness()
		s.Machines[holder].Kill()
		s.Run(5 * time.Minute)
		s.bootAgain(holder)
		if late := lateness(); late > usual+10*time.Millisecond {
			s.fatalf("room is freed %v after an expiry, and was %v after", late, usual)
		}
	})
}

func TestAPeersStopwatchMeasuresASuspension(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 3, func(s *stage) {
		get := s.bookForAMinute()
		s.Machines[holder].Suspend()
		s.Run(61 * time.Second)
		s.Machines[holder].Resume()
		s.Run(time.Second)
		s.expectRead(get, call.NotFound, "after a suspension that its peers ran through")
	})
}

// The first reading after the suspension comes before the time has leapt, while the reboot's gap is still the last.
func TestASuspensionAfterARebootIsCountedOnce(t *testing.T) {
	for name, net := range map[string]func() *topology.Topology{"by peers": firstEdges(3, plan.TrustAlways), "by the battery clock too": withBatteries(3)} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, net, 2, func(s *stage) {
				get := s.bookForAMinute()
				ends := s.Time().Add(time.Minute)
				s.Machines[holder].PowerOff()
				s.makeAllClocksFast()
				s.Run(5 * time.Second)
				s.bootAgain(holder)
				s.Run(5 * time.Second)
				s.Machines[holder].Suspend()
				s.Run(20 * time.Second)
				s.Machines[holder].Resume()
				s.Run(ends.Sub(s.Time()) - time.Second)
				s.expectRead(get, call.Unavailable, "a second short of its ttl")
				s.Run(4 * time.Second)
				s.expectRead(get, call.NotFound, "after its ttl")
			})
		})
	}
}

func TestABackupsCopyHasTheSightingsThatMeasureALostDisksGap(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 3, func(s *stage) {
		s.bookForAMinute()
		s.Run(2 * time.Second)
		s.Machines[holder].PowerOff()
		s.Machines[holder].Disk.Wipe()
		s.Check.Excuse(holder)
		s.makeAllClocksFast()
		s.Run(30 * time.Second)
		s.bootAgain(holder)
		if s.Run(20 * time.Second); s.Check.Edge(holder).Live != 1 {
			s.failf(check.EndedEarly, "its room has been freed")
		}
		s.within(10*time.Second, "it ends", func() bool { return s.Check.Edge(holder).Live == 0 })
	})
}

func TestAnEdgeSaysHowMuchRoomItKeepsAfterABlackout(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 1, func(s *stage) {
		get := s.bookForAMinute()
		s.obtain(2*time.Second, "one that is still live afterwards", holder, s.request("out", unit.Mbps, time.Hour))
		s.cutPower(s.Others())
		s.Run(10 * time.Minute)
		s.bootAgain(s.Others()...)
		s.Run(2 * time.Second)
		kept := s.Check.Edge(holder).Overdue
		if left := kept.Until.Sub(s.Time()); kept.Count != 1 || kept.Rate != most || left < 50*time.Second || left > time.Minute {
			s.fatalf("it says that it keeps %+v, for %v", kept, left)
		}
		s.obtain(time.Second, "a release", holder, call.Request{Op: call.Release, ID: get.ID})
		s.within(2*time.Second, "it keeps nothing", func() bool { return s.Check.Edge(holder).Overdue == view.Overdue{} })
	})
}

func TestOnlyAnEdgeThatHasHeardAnotherTimeSuspectsItsClock(t *testing.T) {
	scriptOn(t, firstEdges(2, plan.TrustAlways), 1, func(s *stage) {
		s.Machines[holder].PowerOff()
		s.Machines[holder].Clock.Step = time.Hour
		heal := s.Isolate([]unit.NodeID{holder})
		s.Start(holder)
		s.Run(5 * time.Second)
		if e := s.Check.Edge(holder); e.ClockSuspect() || operator.HindranceOf(e) != operator.ByHome {
			s.fatalf("cut off, it is hindered by %q and waits for %s", operator.HindranceOf(e), e.Waiting)
		}
		heal()
		s.within(5*time.Second, "it suspects its clock", func() bool { return operator.HindranceOf(s.Check.Edge(holder)) == operator.ByClock })
	})
}

// The steward's own ledger is left alone, so the checker fails an edge that takes the horizon at its word.
func TestAnEdgeCountsAHorizonOnItsOwnStopwatch(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		s.bookMost()
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			for _, part := range wire.Parts(m) {
				if statement, ok := part.(*wire.Statement); ok { // It reads like one from a steward whose time is fast.
					statement.Horizon = statement.Horizon.Add(2 * time.Hour)
				}
			}
			return false
		}
		s.Machines[holder].LagIn = 3 * time.Second
		s.Run(30 * time.Second)
		s.obtain(time.Second, "the longest ttl", holder, s.request("out", unit.Kbps(1), s.Plan().MaxTTL))
	})
}

func withBatteries(edges int) func() *topology.Topology {
	return func() *topology.Topology {
		net := firstEdges(edges, plan.TrustAlways)()
		net.TrustRTC = plan.TrustAlways
		return net
	}
}

func TestATrustedBatteryClockMeasuresABlackout(t *testing.T) {
	for _, edges := range []int{1, 3} {
		t.Run(fmt.Sprint(edges, " edges"), func(t *testing.T) {
			scriptOn(t, withBatteries(edges), 3, func(s *stage) {
				get := s.bookForAMinute()
				ends := s.Time().Add(time.Minute)
				for range 2 {
					s.cutPower(s.Others())
					s.makeAllClocksFast()
					s.Run(20 * time.Second)
					s.bootAgain(s.Others()...)
					s.Run(3 * time.Second)
				}
				s.Run(ends.Sub(s.Time()) - 100*time.Millisecond)
				s.expectRead(get, call.Unavailable, "just short of its ttl")
				s.Run(5 * time.Second) // Each blackout is measured up to 2 s short.
				s.expectRead(get, call.NotFound, "after its ttl")
			})
		})
	}
}

func TestAnotherMachinesBatteryClockMeasuresNothing(t *testing.T) {
	for name, wiped := range map[string]bool{"the disk is moved": false, "a backup's copy is taken": true} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withBatteries(3), 2, func(s *stage) {
				s.bookForAMinute()
				s.Run(2 * time.Second)
				s.cutPower(s.Others())
				if m := s.Move(holder); wiped {
					m.Disk.Wipe()
				}
				s.Check.Excuse(holder)
				s.makeAllClocksFast()
				s.bootAgain(s.Others()...)
				if s.Run(20 * time.Second); s.Check.Edge(holder).Live != 1 {
					s.failf(check.EndedEarly, "its room has been freed")
				}
			})
		})
	}
}

// The boot mark vouches for the log, and would for the time too, though no log has heard of its leap.
func TestACrashDuringAStartForgetsNoLeap(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustAlways), 2, func(s *stage) {
		get := s.bookForAMinute()
		s.Machines[holder].Stop(nil)
		s.within(10*time.Second, "it stops", func() bool { return !s.Machines[holder].Up() })
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			return to == holder && slices.ContainsFunc(wire.Parts(m), is[*wire.Register])
		}
		s.Start(holder)
		s.Run(time.Second)
		s.makeAllClocksFast()
		s.within(5*time.Second, "its time leaps", func() bool {
			c := s.Check.Edge(holder).Clock
			return c.Trusted && c.Now.Sub(s.Time()) > time.Hour
		})
		s.Machines[holder].Kill()
		s.Net.Blocked = nil
		s.bootAgain(holder)
		s.Run(2 * time.Second)
		s.expectRead(get, call.Unavailable, "well within its ttl")
	})
}

func TestBeforeTheUpgradeIsFinishedARebootEndsNothingEarlyAndACrashDelaysNothing(t *testing.T) {
	atBase := func(s *stage) {
		config := world.Config{Sync: s.Sync, BackupSync: s.BackupSync}
		s.Cluster = rig.NewAt(plan.BaseFeatures, firstEdges(3, plan.TrustAlways)(), config)
	}
	scriptOn(t, firstEdges(3, plan.TrustAlways), 1, func(s *stage) {
		get := s.bookForAMinute()
		s.Machines[holder].Kill()
		s.Run(61 * time.Second)
		s.bootAgain(holder)
		s.expectRead(get, call.NotFound, "after a crash")
		s.expectHeldForItsTTL(func() {
			s.cutPower(s.Others())
			s.makeAllClocksFast()
			s.startAll(s.Others()...)
		})
	}, atBase)
}
