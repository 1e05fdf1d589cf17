package rig_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// These stories are about which log a start takes when it cannot go on with its own.

// No steward has heard more than the copy holds, so only the lack of a close shows that it is not the whole log.
func TestACopyWithNoCloseIsNotInherited(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		heal := s.stock(edge, 40)
		lost := s.viewers(edge, 10)
		s.wipe(edge)
		heal()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.get(edge, lost[0]) // The checker fails a not_found.
		s.expectHeld(edge, lost)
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
			s.failf(check.NeedlessBreak, "it is %s", s.Check.Edge(edge).Stage)
		}
		s.expectOrdinary(edge, ids)
		s.expectNoFence()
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
			s.failf(check.NeedlessBreak, "it is %s", s.Check.Edge(edge).Stage)
		}
		s.expectOrdinary(edge, ids)
	})
}

func TestAStartThatWaitsLongForItsBackupsInheritsTheirLog(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.stop(e.id)
		e.Replace(e.id)
		e.away = e.keepers
		e.Start(e.id)
		e.Run(quarterHour)
		e.withBoth()
		e.expectOrdinary(e.id, ids)
	})
}

// onlyInSecondCopy makes changes of every kind that the first backup does not get, and returns how to demand them of the book.
func (e *estranged) onlyInSecondCopy() (stale string, expect func()) {
	released, lowered := e.viewers(e.id, 1)[0], e.viewers(e.id, 1)[0]
	reused, extended := e.request("out", unit.Mbps, time.Hour), e.request("out", unit.Mbps, 30*time.Second)
	e.obtain(time.Second, "an admit", e.id, reused)
	e.obtain(time.Second, "an admit", e.id, extended)
	e.release(reused.ID)
	e.settle()
	e.onlyWith(1)
	e.release(released)
	e.obtain(time.Second, "a lower rate", e.id, call.Request{Op: call.Modify, ID: lowered, Rate: 1})
	e.obtain(time.Second, "an extension", e.id, call.Request{Op: call.Extend, ID: extended.ID, TTL: time.Hour})
	e.Run(2 * pastDead)
	e.obtain(time.Second, "an admit of the same id", e.id, reused)
	live := append(e.viewers(e.id, 3), reused.ID, extended.ID)
	e.settle()
	return released, func() {
		e.expectBook(10*time.Second, e.id, live)
		e.expectEnded(released)
		if a := e.get(e.id, lowered); a.Reservation.Rate != 1 {
			e.failf(check.Altered, "a lowered reservation reads as %+v", a)
		}
	}
}

func TestABreakWaitsForADarkBackupAndLosesNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(*estranged){
		"and no more":          func(*estranged) {},
		"through a crash":      func(e *estranged) { e.Machines[e.id].Kill() },
		"through a power loss": func(e *estranged) { e.Machines[e.id].PowerOff() },
		"through a clean stop": func(e *estranged) { e.stop(e.id) },
		"through a lost disk":  func(e *estranged) { e.wipe(e.id) },
		"despite an order to end the fence": func(e *estranged) {
			e.EndFences(e.id, func(err error) {
				if dark := e.Plan().Nodes[e.keepers[1]].Name; err == nil || !strings.Contains(err.Error(), dark) {
					e.t.Errorf("%s has the whole log, and the order gives %v", dark, err)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				stale, expect := e.onlyInSecondCopy()
				e.replace(e.keepers[1])
				e.expectSilent(quarterHour, e.id, stale)
				meanwhile(e)
				e.Start(e.id)
				e.expectSilent(time.Minute, e.id, stale)
				e.withBoth()
				expect()
				e.loseDisk(0)
				expect()
			})
		})
	}
}

func TestABreakDoesNotWaitForABackupThatHadLongBeenDark(t *testing.T) {
	inVillage(t, func(e *estranged) {
		_, expect := e.onlyInSecondCopy()
		e.replace(e.keepers[0])
		e.within(time.Second, "it is ready", e.ready(e.id))
		expect()
	})
}

// No copy can go past a close, so this start has no more need of the other backup than one whose own disk has the closed log.
func TestAClosedCopyIsInheritedBesideABackupThatHasJustDied(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.viewers(e.id, 3)
		e.stop(e.id)
		e.replace(e.keepers[1])
		e.expectVerdict(e.id, view.ClosedLog)
		e.expectOrdinary(e.id, ids)
	})
}

// The first backup never hears of the run that follows the close.
func TestAnOldClosedCopyDoesNotEndTheWaitForALaterOne(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.stop(e.id)
		e.away = e.keepers[:1]
		e.restart()
		ids := e.viewers(e.id, 3)
		e.Run(time.Second)
		e.replace(e.keepers[1])
		e.expectSilent(time.Minute, e.id, ids[0])
		e.withBoth()
		e.expectLive(e.id, ids)
	})
}

func TestABreakWaitsForFormerBackups(t *testing.T) {
	for name, hasCopy := range map[string]bool{"they have the log": true, "they have nothing": false} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.outsider()
				ids := s.viewers(edge, 3)
				s.AwaitBackups(backupLimit)
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return m.Class() == wire.ClassBackup && (from == edge || to == edge)
				}
				former := s.dismissBackups(edge)
				s.Run(time.Second)
				if s.wipe(edge); !hasCopy {
					for _, id := range former {
						s.loseCopy(edge, id)
					}
				}
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return m.Class() == wire.ClassBackup && to == edge && slices.Contains(former, from)
				}
				s.Start(edge)
				s.expectSilent(10*time.Second, edge, ids[0])
				s.Net.Blocked = nil
				s.within(backupLimit, "it is ready", s.ready(edge))
				s.expectHeld(edge, ids)
				s.endEveryFence(edge)
				if s.expectNoFence(); hasCopy {
					s.expectOrdinary(edge, ids)
				}
			})
		})
	}
}

func TestACopyThatWasGivenUpChangesNothingWhenItsBackupReturns(t *testing.T) {
	for name, then := range map[string]func(*estranged){
		"and no more":        func(*estranged) {},
		"after a crash":      (*estranged).crash,
		"after a clean stop": func(e *estranged) { e.stop(e.id); e.restart() },
		"after a power loss": (*estranged).losePower,
		"at a lost disk":     func(e *estranged) { e.replace() },
		"after a fence end":  func(e *estranged) { e.endFences(operator.FenceChoice{}); e.losePower() },
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				kept := e.viewers(e.id, 2)
				e.settle()
				lost := e.hideAdmits()
				e.release(kept[0])
				kept = append(kept, e.viewers(e.id, 1)...)
				e.Run(2 * pastDead)
				then(e)
				e.withBoth()
				e.expectEnded(append(lost, kept[0])...)
				e.expectLive(e.id, kept[1:])
				e.AwaitBackups(backupLimit)
			})
		})
	}
}

// The original's disk has more frames than the copies, and they have the later run.
func TestAnOldDiskThatReturnsUndoesNothingThatItsReplacementDid(t *testing.T) {
	const before, after = 25 * unit.Mbps, 40 * unit.Mbps
	for _, attested := range []bool{false, true} {
		for _, pause := range []time.Duration{0, pastDead} {
			t.Run(fmt.Sprint("attested ", attested, ", after ", pause), func(t *testing.T) {
				evening(t, plan.TrustNever, func(s *stage) {
					e := s.estrange()
					ids, original, reused := e.viewers(e.id, 3), e.Machines[e.id], e.request("out", unit.Mbps, time.Hour)
					raised, released, lowered := ids[0], ids[1], ids[2]
					var unheard string
					e.loseTail(func() {
						for range 100 {
							e.ask(e.id, call.Request{Op: call.Extend, ID: raised, TTL: eveningTTL})
						}
						e.ask(e.id, call.Request{Op: call.Modify, ID: lowered, Rate: unit.Mbps})
						e.release(reused.ID)
						unheard = e.viewers(e.id, 1)[0]
					})
					if attested {
						e.endEveryFence(e.id)
						e.expectNoFence()
					}
					e.obtain(2*time.Second, "a raise", e.id, call.Request{Op: call.Modify, ID: raised, Rate: after})
					e.obtain(2*time.Second, "an admit", e.id, reused)
					e.release(released)
					e.Run(pause)

					e.AwaitBackups(backupLimit)
					e.Machines[e.id].PowerOff()
					e.Replace(e.id).Disk.RollBack(original.Disk.Image())
					e.Start(e.id)
					e.expectVerdict(e.id, view.Broke)
					for i, id := range []string{raised, released, lowered, reused.ID, unheard} {
						if a, want := e.get(e.id, id), []unit.Kbps{after, 0, before, reused.Rate, 0}[i]; a.Reservation.Rate != want {
							e.failf(check.WorseLog, "%s should have %d kbps, and reads as %+v", id, want, a)
						}
					}
				})
			})
		}
	}
}

// refillInPart gives a backup a new disk, and cuts its refill short.
func (s *stage) refillInPart(edge, keeper unit.NodeID) {
	s.t.Helper()
	others := s.Net.Blocked
	line := s.narrow(250_000, func(from, to unit.NodeID) bool { return from == edge && to == keeper })
	slow := s.Net.Blocked
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return others(from, to, m) || slow(from, to, m) }
	s.loseCopy(edge, keeper)
	s.within(backupLimit, "the refill is under way", func() bool { return line.carried > 200_000 })
	line.cut = true
	s.Run(time.Second)
	logs, d := backup.Logs(edge), &s.Machines[keeper].Disk
	if size := sizeOf(d.Synced(logs[0])) + sizeOf(d.Synced(logs[1])); size < 50_000 || s.BackedUp(edge, keeper) != (unit.Mark{}) {
		s.fatalf("the copy has %d bytes, and is whole up to %+v", size, s.BackedUp(edge, keeper))
	}
}

// Such a copy ends at a later position than the whole one.
func TestACopyThatIsNotWholeHidesNoWholeLog(t *testing.T) {
	for name, lose := range map[string]func(s *stage, edge unit.NodeID, keepers []unit.NodeID){
		"the other backup's": func(s *stage, edge unit.NodeID, keepers []unit.NodeID) {
			s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return from == edge && to == keepers[1] && ships(m) }
			s.refillInPart(edge, keepers[0])
			s.wipe(edge)
		},
		"an old disk's own": func(s *stage, edge unit.NodeID, keepers []unit.NodeID) {
			putBack := s.snapshot(edge)
			s.refillInPart(edge, keepers[0])
			s.refillInPart(edge, keepers[1])
			putBack()
		},
		"a closed one": func(s *stage, edge unit.NodeID, keepers []unit.NodeID) {
			s.refillInPart(edge, keepers[0])
			s.stop(edge)
			s.Net.Blocked = nil
			s.Replace(edge)
			s.Start(edge)
			s.expectVerdict(edge, view.ClosedLog)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, eveningNetwork(plan.TrustNever), 1, func(s *stage) {
				edge := s.outsider()
				ids := s.audience(edge, 4000)
				s.awaitCaughtUp(edge)
				lose(s, edge, s.Plan().Nodes[edge].Backups)
				s.Net.Blocked = nil
				s.Start(edge)
				s.expectBook(5*time.Second, edge, ids)
			})
		})
	}
}

// The log takes many frames to save, and only one backup has it.
func TestARestoreThatIsCutShortLosesNothing(t *testing.T) {
	firstFrame := func(_ disk.LogID, unsynced int) int { return min(1, unsynced) }
	for name, then := range map[string]func(e *estranged, m *world.Machine){
		"the disk heals":                      func(*estranged, *world.Machine) {},
		"the process crashes":                 func(_ *estranged, m *world.Machine) { m.KillKeeping(firstFrame) },
		"the power fails":                     func(_ *estranged, m *world.Machine) { m.Crash(firstFrame) },
		"the disk is lost":                    func(e *estranged, _ *world.Machine) { e.wipe(e.id) },
		"the machine is stopped and replaced": func(e *estranged, m *world.Machine) { m.Stop(nil); e.Run(11 * time.Second); e.replace() },
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withTrust(plan.TrustAlways, village), 1, func(s *stage) {
				e := s.estrange()
				e.onlyWith(1)
				ids := e.audience(e.id, 5000)
				e.settle()
				kept := e.BackedUp(e.id, e.keepers[1])
				e.replace()
				m := e.Machines[e.id]
				if !e.Await(5*time.Second, tick/10, func() bool { return len(e.frames(e.id)) > 0 }) {
					e.fatalf("it saves nothing")
				}
				m.Disk.SetHealth(world.Full)
				if e.expectSilent(20*time.Second, e.id, ids[0]); e.BackedUp(e.id, e.keepers[1]) != kept {
					e.failf(check.CopyErased, "a copy is written over before the edge has saved what was in it")
				}
				then(e, m)
				m.Disk.SetHealth(world.Healthy)
				e.Start(e.id)
				e.expectVerdict(e.id, view.Broke)
				e.expectLive(e.id, ids)
			})
		})
	}
}

func TestASecondLostDiskDuringTheRefillsLosesNothing(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.audience(e.id, 4000)
		e.settle()
		line := e.narrow(250_000, func(from, _ unit.NodeID) bool { return from == e.id })
		e.replace()
		e.within(10*time.Second, "the refills are under way", func() bool { return line.carried > 500_000 })
		line.cut, e.Net.Blocked = true, nil
		e.replace()
		e.expectBook(5*time.Second, e.id, ids)
	})
}

// The original is still fetching its log when its replacement starts and serves.
func TestAStartThatWasOvertakenStopsWhenItsCopyComes(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		original, ids := s.Machines[edge], s.viewers(edge, 1)
		s.Run(2 * time.Second)
		s.wipe(edge)
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Chunk](m) }
		s.Start(edge)
		s.Run(time.Second)
		original.Unplugged, s.Net.Blocked = true, nil
		clone := s.Replace(edge)
		s.Start(edge)
		ids = append(ids, s.viewers(edge, 1)...)
		s.AwaitBackups(backupLimit)

		clone.Unplugged, original.Unplugged = true, false
		s.within(2*time.Second, "the original stops", func() bool { return !original.Up() })
		clone.Unplugged = false
		s.expectLive(edge, append(ids, s.viewers(edge, 1)...))
	})
}
