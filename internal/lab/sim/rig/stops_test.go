package rig_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// These stories are about clean stops: what one says, and what is left if it is cut short.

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

func TestAStopSaysIfNoBackupHasItsClose(t *testing.T) {
	powerOff := func(s *stage, keeper unit.NodeID) { s.Machines[keeper].PowerOff() }
	stall := func(s *stage, keeper unit.NodeID) { s.Machines[keeper].Disk.SetHealth(world.Stalled) }
	for name, c := range map[string]struct {
		fault   func(s *stage, keeper unit.NodeID)
		keepers int
		want    error
	}{
		"both are sound":       {},
		"one is down":          {powerOff, 1, nil},
		"one syncs nothing":    {stall, 1, nil},
		"both are down":        {powerOff, 2, edge.ErrUnbacked},
		"neither syncs a byte": {stall, 2, edge.ErrUnbacked},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				id := s.outsider()
				s.viewers(id, 3)
				s.awaitCaughtUp(id)
				for _, keeper := range s.Plan().Nodes[id].Backups[:c.keepers] {
					c.fault(s, keeper)
				}
				process := s.Node(id)
				if s.stop(id); !errors.Is(process.Unbacked(), c.want) {
					s.fatalf("the stop says %v, not %v", process.Unbacked(), c.want)
				}
			})
		})
	}
}

func TestAnEdgeThatIsStoppedWhileCutOffCanBeRebootedWithoutAFence(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		heal := s.stock(edge, 10)
		s.stop(edge)
		s.Machines[edge].PowerOff()
		heal()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.expectOrdinary(edge, ids)
		s.expectNoFence()
	})
}

// A trusted disk would keep its log open: see stopped_cut_off_test.go.
func TestAnEdgeThatIsStoppedWhileCutOffCanBeMovedAndItsOriginalStaysIdle(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 5)
		heal := s.stock(edge, 10)
		s.stop(edge)
		original := s.Machines[edge]
		original.Unplugged = true
		heal()
		s.World.Replace(original).Disk.Restore(original.Disk.Image())
		s.Start(edge)
		s.within(5*time.Second, "the copy is ready", s.ready(edge))
		s.expectOrdinary(edge, ids)
		s.expectNoFence()

		s.StartOn(original)
		s.Run(2 * time.Second)
		for _, r := range []call.Request{s.request("out", unit.Mbps, time.Minute), {Op: call.Release, ID: ids[0]}} {
			if s.admitsOn(original, r) {
				s.fatalf("the original has done %+v, which the copy knows nothing of", r)
			}
		}
	})
}

func TestAStopOnFullDisksCostsNothing(t *testing.T) {
	for _, edges := range []int{1, 3} {
		t.Run(fmt.Sprint(edges, " edges"), func(t *testing.T) {
			scriptOn(t, firstEdges(edges, plan.TrustNever), 3, func(s *stage) {
				ids := s.viewers(0, 5)
				for _, m := range s.Machines {
					m.Disk.SetHealth(world.Full)
					m.Stop(nil)
				}
				s.Run(11 * time.Second)
				for _, m := range s.Machines {
					m.Disk.SetHealth(world.Healthy)
					s.Start(m.ID)
				}
				s.within(5*time.Second, "the edge is ready", s.ready(0))
				s.expectOrdinary(0, ids)
			})
		})
	}
}

// cutCloseShort has an edge on a full disk take a Release and begin to close, and kills it once one backup has more than the disk.
func (s *stage) cutCloseShort(edge unit.NodeID, release string, after time.Duration) {
	m := s.Machines[edge]
	m.Disk.SetHealth(world.Full)
	s.Ask(edge, call.Request{Op: call.Release, ID: release}, nil)
	s.Run(10 * tick)
	m.Stop(nil)
	s.within(5*time.Second, "it closes", func() bool {
		return !m.Up() || m.Disk.Unsynced(rig.EdgeLog) > 1 || after == 0 && s.Check.View(m).Stage == "closed"
	})
	s.Run(after)
	m.Kill()
}

// losePowerInClose cuts a stop short while a write waits for the disk.
func (e *estranged) losePowerInClose(after time.Duration) {
	m := e.Machines[e.id]
	m.Disk.SetHealth(world.Full)
	e.Ask(e.id, e.request("out", unit.Mbps, time.Minute), nil)
	e.Run(20 * time.Millisecond)
	m.Stop(nil)
	e.Run(after)
	m.PowerOff()
	m.Disk.SetHealth(world.Healthy)
}

func TestAPowerLossWhileACloseWaitsForABackupFencesNoTrustedDisk(t *testing.T) {
	for _, after := range []time.Duration{beforeStall, afterStall} {
		for late := range 2 {
			t.Run(fmt.Sprint("after ", after, ", late backups: ", late), func(t *testing.T) {
				evening(t, plan.TrustAlways, func(s *stage) {
					e := s.estrange()
					ids := e.viewers(e.id, 1)
					e.settle()
					e.away = e.keepers[1:]
					e.losePowerInClose(after)
					e.away = e.keepers[:late]
					e.restart()
					e.withBoth()
					e.expectNoFence()
					e.expectOrdinary(e.id, ids)
				})
			})
		}
	}
}

func TestAFrameThatIsBegunDuringACloseWaitsForTheDiskToo(t *testing.T) {
	for _, after := range []time.Duration{125 * tick, 275 * tick, 425 * tick} { // Each is just before a sync ends.
		t.Run(after.String(), func(t *testing.T) { losePowerBetweenFramesOfAClose(t, after) })
	}
}

func losePowerBetweenFramesOfAClose(t *testing.T, after time.Duration) {
	evening(t, plan.TrustAlways, func(s *stage) {
		e := s.estrange()
		id, m := e.viewers(e.id, 1)[0], e.Machines[e.id]
		e.settle()
		quick := e.Sync
		e.away, e.Sync = e.keepers[1:], world.Span{Min: 150 * time.Millisecond}
		for range 2 { // The second waits for the first one's frame.
			e.Ask(e.id, call.Request{Op: call.Extend, ID: id, TTL: eveningTTL}, nil)
			e.Run(5 * time.Millisecond)
		}
		m.Stop(nil)
		e.Run(after)
		m.Crash(func(disk.LogID, int) int { return 0 })
		e.away, e.Sync = nil, quick
		e.restart()
		if e.settle(); e.Status(e.id).GetProof() == "none" {
			e.fatalf("the start is in doubt: %s", e.Check.Edge(e.id).Start)
		}
	})
}

func TestACloseThatOnlyOneBackupHasIsTakenOverIfThatOneAnswersInTime(t *testing.T) {
	for name, trust := range map[string]plan.Trust{"trusted": plan.TrustAlways, "untrusted": plan.TrustNever} {
		for _, viewers := range []int{1, 10_000} {
			t.Run(fmt.Sprint(name, " with ", viewers), func(t *testing.T) {
				evening(t, trust, func(s *stage) {
					e := s.estrange()
					ids := e.audience(e.id, viewers)
					e.settle()
					e.onlyWith(0)
					e.losePowerInClose(afterStall)
					e.away = nil
					e.restart()
					e.settle()
					e.expectNoFence()
					e.expectOrdinary(e.id, ids[:1])

					later := e.viewers(e.id, 1)[0]
					e.loseDisk(1)
					e.expectLive(e.id, []string{ids[0], later})
				})
			})
		}
	}
}

func TestAStartThatEndsBeforeItTakesOverItsOwnCloseIsNoRivalOfTheNext(t *testing.T) {
	evenings(t, everySetting, func(s *stage, end func(...unit.NodeID)) {
		e := s.estrange()
		ids := e.viewers(e.id, 1)
		e.onlyWith(0)
		e.losePowerInClose(afterStall)
		e.away = e.keepers[:1]
		for _, life := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
			e.Start(e.id)
			e.Run(life)
			end(e.id)
		}
		e.away = nil
		e.restart()
		e.settle()
		e.expectNoFence()
		e.expectOrdinary(e.id, ids)
	})
}

// stopKeeps stops a node, and reports whether it says to keep its folder.
func (s *stage) stopKeeps(id unit.NodeID) bool {
	process := s.Node(id)
	s.stop(id)
	return errors.Is(process.Unbacked(), edge.ErrUnbacked)
}

func TestABackupThatStopsSaysIfItsEdgeIsNotRunning(t *testing.T) {
	for name, c := range map[string]struct {
		before func(s *stage, id unit.NodeID)
		keep   bool
	}{
		"the edge is idle":    {func(s *stage, _ unit.NodeID) { s.Run(time.Minute) }, false},
		"it has stopped":      {(*stage).stop, true},
		"it is dead":          {func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff(); s.Run(15 * time.Second) }, true},
		"it has just died":    {func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff(); s.Run(time.Second) }, true},
		"it has lost power":   {func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff(); s.Start(id); s.Run(time.Minute) }, false},
		"it has a new folder": {func(s *stage, id unit.NodeID) { s.swapDisk(id); s.awaitCaughtUp(id) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				id := s.outsider()
				s.viewers(id, 3)
				s.awaitCaughtUp(id)
				c.before(s, id)
				if keep := s.stopKeeps(s.Plan().Nodes[id].Backups[0]); keep != c.keep {
					s.fatalf("the stop says to keep the folder: %v", keep)
				}
			})
		})
	}
}

func TestTheEdgeOfAClusterOfOneSaysToKeepItsFolder(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 1, func(s *stage) {
		if s.viewers(0, 1); !s.stopKeeps(0) {
			s.fatalf("it says that a new folder will do")
		}
	})
}

func TestAMemberOfAStewardOfTwoSaysToKeepItsFolder(t *testing.T) {
	for edges, keep := range map[int]bool{2: true, 3: false} {
		t.Run(fmt.Sprint(edges, " edges"), func(t *testing.T) {
			scriptOn(t, firstEdges(edges, plan.TrustNever), 1, func(s *stage) {
				s.viewers(0, 1)
				if s.Run(5 * time.Second); s.stopKeeps(0) != keep {
					s.fatalf("the stop says to keep the folder: %v", !keep)
				}
			})
		})
	}
}

func TestAMemberOfAStewardOfThreeSaysToKeepItsFolderIfAnotherCannotVote(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*world.Machine)
		keep  bool
	}{
		"the others are well":    {func(*world.Machine) {}, false},
		"one is dead":            {(*world.Machine).PowerOff, true},
		"one's disk has stalled": {func(m *world.Machine) { m.Disk.SetHealth(world.Stalled) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
				s.Run(5 * time.Second)
				members := s.members(s.Plan().Links[core].Steward)
				c.fault(s.Machines[members[0]])
				s.refillOfCore(6*time.Second, 0)
				s.Run(4 * time.Second)
				if s.stopKeeps(members[1]) != c.keep {
					s.fatalf("the stop says to keep the folder: %v", !c.keep)
				}
				s.Machines[members[0]].Disk.SetHealth(world.Healthy)
			})
		})
	}
}

func TestAShipmentFromBeforeAStopDoesNotShowThatItsEdgeRuns(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id := s.outsider()
		keeper := s.Plan().Nodes[id].Backups[0]
		s.awaitCaughtUp(id)
		line := s.narrow(1_000_000, func(from, to unit.NodeID) bool { return from == id && to == keeper })
		line.freeAt = s.Now() + time.Second
		s.viewers(id, 1)
		s.Run(200 * time.Millisecond)
		if s.Machines[id].PowerOff(); line.carried == 0 || !s.stopKeeps(keeper) {
			s.fatalf("after %d late bytes, the stop says that a new folder will do", line.carried)
		}
	})
}

func TestAShipmentThatEndsALongSilenceDuringAStopDoesNotShowThatItsEdgeRuns(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		id := s.outsider()
		keeper := s.Plan().Nodes[id].Backups[0]
		s.awaitCaughtUp(id)
		line := s.narrow(1_000_000, func(from, to unit.NodeID) bool { return from == id && to == keeper })
		line.freeAt = s.Now() + 12*time.Second
		s.viewers(id, 1)
		s.Run(12*time.Second - time.Millisecond)
		if s.Machines[id].PowerOff(); line.carried == 0 || !s.stopKeeps(keeper) {
			s.fatalf("after %d late bytes, the stop says that a new folder will do", line.carried)
		}
	})
}

func TestAStopBeforeAnyBackupHasAnsweredSaysToKeepTheFolder(t *testing.T) {
	powerOff := func(s *stage, id unit.NodeID) { s.Machines[id].PowerOff() }
	for name, c := range map[string]struct {
		trust plan.Trust
		end   func(s *stage, id unit.NodeID)
		want  error
	}{
		"after a stop":                     {plan.TrustNever, (*stage).stop, edge.ErrUnbacked},
		"after a trusted disk's outage":    {plan.TrustAlways, powerOff, edge.ErrUnbacked},
		"after an untrusted disk's outage": {plan.TrustNever, powerOff, edge.ErrUnbacked},
		"unless the folder is new":         {plan.TrustNever, (*stage).wipe, nil},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, c.trust, func(s *stage) {
				id := s.outsider()
				s.stock(id, 3)
				s.viewers(id, 1)
				c.end(s, id)
				for range 2 {
					s.Start(id)
					s.Run(2 * time.Second)
					process := s.Node(id)
					if s.stop(id); !errors.Is(process.Unbacked(), c.want) {
						s.fatalf("the stop says %v, not %v", process.Unbacked(), c.want)
					}
				}
			})
		})
	}
}

// moveTwoOfThree moves one edge and then another, while the third is paused for a time. It reports whether the cluster then comes to order.
func (s *stage) moveTwoOfThree(pause time.Duration) bool {
	const first, second, third unit.NodeID = 0, 1, 2
	s.stop(first)
	s.Run(time.Second)
	s.Machines[third].Pause()
	s.After(pause, s.Machines[third].Resume)
	s.Move(first)
	s.Start(first)
	m := s.Machines[second]
	m.Stop(nil)
	s.within(8*time.Second, "the second stops", func() bool { return !m.Up() })
	s.Move(second)
	s.Start(second)
	return s.Await(10*time.Second, tick, func() bool { return s.Disorder() == "" })
}

func TestTwoMovesInAClusterOfThreeOutlastAPauseOfTheThird(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustNever), 5, func(s *stage) {
		if !s.moveTwoOfThree(3 * time.Second) {
			s.failf(check.Stuck, "%s", s.Disorder())
		}
	})
}

func TestTwoMovesInAClusterOfThreeNeedNoAttestIfTheThirdStaysAwayForBoth(t *testing.T) {
	scriptOn(t, firstEdges(3, plan.TrustNever), 5, func(s *stage) {
		if !s.moveTwoOfThree(9 * time.Second) {
			s.failf(check.Stuck, "%s", s.Disorder())
		}
	})
}

// The backup that has the last frames is silent at the next start. Their Release was never answered, so the start may do without it.
func TestWhatACutShortCloseShippedDoesNotContradictTheNextStart(t *testing.T) {
	for name, after := range map[string]time.Duration{"before the close record": 0, "after it": 100 * tick, "once the disk is passed by": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.bystander()
				ids, backups := s.viewers(edge, 5), s.Plan().Nodes[edge].Backups
				s.Run(2 * time.Second)
				heal := s.Cut([]unit.NodeID{edge}, backups[1:])
				s.cutCloseShort(edge, ids[0], after)
				heal()
				s.Run(100 * tick)
				heal = s.Isolate(backups[:1])

				for range 3 { // These starts save nothing.
					s.Start(edge)
					s.Run(300 * tick)
					s.Machines[edge].Kill()
				}
				s.Machines[edge].Disk.SetHealth(world.Healthy)
				s.Start(edge)
				s.within(5*time.Second, "the edge is ready", s.ready(edge))
				unanswered := s.get(edge, ids[0]).Outcome
				heal()
				s.Run(backupLimit)
				s.expectNoFence()
				s.expectOrdinary(edge, ids[1:])
				s.expectOutcome(edge, call.Request{Op: call.Get, ID: ids[0]}, unanswered)
			})
		})
	}
}

func TestAnOlderDiskIsNoticedAfterACutShortClose(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.bystander()
		heal, old := s.stock(edge, 5), s.Machines[edge].Disk.Image()
		ids := s.viewers(edge, 5)
		s.cutCloseShort(edge, ids[0], 0)
		s.Machines[edge].Disk.RollBack(old)
		s.Check.Excuse(edge)
		s.Start(edge)
		heal()
		s.expectHeld(edge, ids)
	})
}

// A close is shipped without its disk only once that counts as stalled.
const beforeStall, afterStall = 200 * time.Millisecond, 5 * time.Second

func TestAnOvertakenReceiptDoesNotHoldUpAStop(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, ended, overtaken := s.bystander(), false, map[unit.NodeID]bool{}
		s.viewers(edge, 1)
		s.Run(3 * time.Second)
		m := s.Machines[edge]
		s.Net.Blocked = func(from, to unit.NodeID, sent wire.Message) bool {
			r, ok := sent.(*wire.Receipt)
			if ok && to == edge && !ended && r.Synced == s.Check.View(m).Written && s.Check.View(m).Stage == view.Closed {
				earlier := *r
				earlier.Synced, overtaken[from] = r.Synced.Plus(-1), true
				s.After(10*time.Millisecond, func() { m.Do(func() { s.Node(edge).Receive(from, &earlier) }) })
			}
			return to == edge && slices.ContainsFunc(wire.Parts(sent), is[*wire.Standing]) // It then waits a second for its stewards.
		}
		m.Stop(func() { ended = true })
		if s.within(2*time.Second, "it has stopped", func() bool { return ended }); len(overtaken) < 2 {
			s.fatalf("only the receipts of %v were overtaken", overtaken)
		}
	})
}
