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
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// These stories are about what callers are told after a break.

func TestAfterALostDiskRepeatsAreNotDeniedAndReleasedIDsStayDead(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.bystander()
		released, unshipped := s.request("out", unit.Mbps, time.Hour), s.request("out", most, time.Hour)
		named := s.session(edge, released)
		s.ask(edge, call.Request{Op: call.Release, ID: released.ID})
		s.Run(2 * time.Second)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && m.Class() == wire.ClassBackup }
		s.obtain(2*time.Second, "an admit", edge, unshipped)
		s.wipe(edge)
		s.Net.Blocked = nil
		s.Start(edge)
		s.within(time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		for range 20 {
			if a := s.ask(edge, unshipped); a.Outcome == call.Rejected && !a.EarlierMayBeLive() {
				s.fatalf("a repeat of a live admit is answered %+v", a)
			}
			for _, again := range []call.Request{released, named} {
				if a := s.ask(edge, again); a.Outcome == call.OK {
					s.failf(check.Revived, "a released id is admitted again")
				}
			}
			s.Run(100 * time.Millisecond)
		}
	})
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

		// What the backups had is back. The rest is in doubt, never "not found".
		restored, recent := 0, 0
		for _, old := range own.admitted {
			if s.Now()-old.at > 900*time.Millisecond {
				continue // it has expired, or soon will
			}
			switch a := s.get(edge, old.id); {
			case a.Outcome == call.OK:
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

func TestATombstoneOnAnOldDiskDoesNotDenyALaterAdmit(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		m := s.Machines[edge]
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && ships(m) }
		s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
		old := m.Disk.Image()
		s.wipe(edge)
		s.Start(edge)
		s.obtain(2*time.Second, "an admit", edge, r)

		m.PowerOff()
		m.Disk.RollBack(old)
		s.Start(edge)
		s.within(2*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		if a := s.get(edge, r.ID); a.Outcome != call.MaybeLost {
			s.fatalf("it reads as %+v", a)
		}
	})
}

// The log that is restored ends with the id's tombstone.
func TestATombstoneInACopyDoesNotDenyALaterAdmit(t *testing.T) {
	inVillage(t, func(e *estranged) {
		r := e.request("out", unit.Mbps, time.Hour)
		e.obtain(time.Second, "an admit", e.id, r)
		e.release(r.ID)
		e.loseTail(func() {
			e.Run(pastDead)
			r = e.session(e.id, r)
		})
		e.expectOutcome(e.id, call.Request{Op: call.Get, ID: r.ID}, call.MaybeLost)
		e.obtain(time.Second, "it is admitted again", e.id, r)
	})
}

func TestASessionOfTheTailIsAdmittedAgainAtOnce(t *testing.T) {
	for name, then := range map[string]func(e *estranged, again *call.Request){
		"by its revision":          func(*estranged, *call.Request) {},
		"by its first Reserve":     func(_ *estranged, again *call.Request) { again.Revision = 0 },
		"after a power loss":       func(e *estranged, _ *call.Request) { e.losePower() },
		"after a fence end":        func(e *estranged, _ *call.Request) { e.settle(); e.endFences(operator.FenceChoice{}) },
		"after a second lost tail": func(e *estranged, again *call.Request) { e.loseTail(func() { *again = e.session(e.id, *again) }) },
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				again := e.request("out", unit.Mbps, 30*time.Second)
				e.loseTail(func() { again = e.session(e.id, again) })
				then(e, &again)
				e.expectOutcome(e.id, call.Request{Op: call.Extend, ID: again.ID, Revision: again.Revision, TTL: again.TTL}, call.MaybeLost)
				e.obtain(time.Second, "it is admitted again", e.id, again)
			})
		})
	}
}

// One copy has a Release, and was given up. The other has the next incarnation, which admitted the id.
func TestAnEarlierIncarnationsTombstoneDoesNotDenyALaterAdmit(t *testing.T) {
	inVillage(t, func(e *estranged) {
		r := e.request("out", unit.Mbps, time.Hour)
		e.onlyWith(0)
		e.release(r.ID)
		e.loseDisk(1)
		e.obtain(time.Second, "an admit", e.id, r)
		e.Run(100 * time.Millisecond)
		e.replace()
		e.obtain(time.Second, "its repeat", e.id, r)
	})
}

func TestAReleasedSessionIsNotAdmittedAgainOnceItsTombstoneHasGone(t *testing.T) {
	for name, then := range map[string]func(*estranged){
		"in one doubt":       func(*estranged) {},
		"after a power loss": (*estranged).losePower,
		"after a lost disk":  func(e *estranged) { e.loseDisk(0) },
	} {
		t.Run(name, func(t *testing.T) {
			inSmallVillage(t, func(e *estranged) {
				e.losePower()
				e.endManyIDs(2)
				r := e.session(e.id, e.request("out", 1, time.Hour))
				e.release(r.ID)
				e.Run(2 * pastDead)
				then(e)
				e.settle()
				if a := e.ask(e.id, r); a.Outcome == call.OK {
					e.failf(check.Revived, "a released session is admitted again")
				}
			})
		})
	}
}

// endManyIDs ends ids a few at a time, so that their tombstones do not fill the memory.
func (e *estranged) endManyIDs(rounds int) {
	for range rounds {
		e.Run(pastDead)
		for range 200 {
			r := e.request("out", 1, time.Hour)
			r.Wait = time.Second
			e.expectOutcome(e.id, r, call.OK)
			e.expectOutcome(e.id, call.Request{Op: call.Release, ID: r.ID}, call.OK)
		}
	}
}

func TestIDsThatEndDuringADoubtDoNotFillTheMemory(t *testing.T) {
	inSmallVillage(t, func(e *estranged) {
		e.hideAdmits()
		e.endManyIDs(12)
	})
}

func TestAReleaseWithAStewardAwayOutlastsAPowerLoss(t *testing.T) {
	for name, ops := range map[string][]call.Op{"alone": {call.Release}, "in the frame of a renewal": {call.Extend, call.Release}} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, separateStewards, 2, func(s *stage) {
				edge := s.outsider()
				s.stop(edge)
				s.startApartFrom(edge, core)
				s.awaitAdmitsInPart(edge)
				r := s.session(edge, s.request("home", unit.Mbps, time.Hour))
				requests := []call.Request{{Op: call.Extend, ID: r.ID, TTL: time.Hour}, {Op: call.Release, ID: r.ID}}
				s.AskTogether(edge, requests[len(requests)-len(ops):], func(r call.Request, a *call.Answer) {
					if a.Outcome != call.OK {
						s.t.Errorf("%+v is answered %+v", r, a)
					}
				})
				s.Run(2 * call.DeadTime)
				s.Net.Blocked = nil
				s.cutPower([]unit.NodeID{edge})
				s.Start(edge)
				s.within(10*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
				s.expectOutcome(edge, r, call.MaybeLost)
			})
		})
	}
}

// Only the tail has the former holder's Release, and the successor's admit.
func TestALostSuccessorIsNotToldThatItHasEndedWhateverTheFormerHolderDoes(t *testing.T) {
	for name, c := range map[string]struct{ age, ttl, wait time.Duration }{
		"it is modified when its revisions have begun to repeat": {146 * time.Minute, eveningTTL, 0},
		"it is modified and expires":                             {0, 4 * time.Minute, 4 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				r := e.request("out", unit.Mbps, c.ttl)
				e.obtain(time.Second, "the former holder's admit", e.id, r)
				e.Run(c.age)
				e.loseTail(func() {
					e.release(r.ID)
					e.Run(pastDead)
					r.TTL = time.Hour
					r = e.session(e.id, r)
				})
				e.obtain(time.Second, "a change", e.id, call.Request{Op: call.Modify, ID: r.ID, Rate: 1})
				e.Run(c.wait)
				e.expectOutcome(e.id, call.Request{Op: call.Extend, ID: r.ID, Revision: r.Revision, TTL: r.TTL}, call.MaybeLost)
				if a := e.ask(e.id, r); a.Outcome != call.OK && a.Outcome != call.Exists {
					e.failf(check.Lost, "the successor's Reserve is answered %+v", a)
				}
			})
		})
	}
}

func TestAFirstFolderThatEveryStewardHasForgottenAdmitsNoReleasedSession(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		released, backups := s.session(edge, s.request("out", unit.Mbps, maxTTL)), s.Plan().Nodes[edge].Backups
		s.ask(edge, call.Request{Op: call.Release, ID: released.ID})
		s.Run(2 * call.DeadTime)
		s.Machines[edge].PowerOff()
		s.Machines[edge].Disk.Restore(world.New(world.Config{}).Add().Disk.Image())
		s.wipe(backups[0])
		s.Start(backups[0])
		s.refoundAll(edge)
		s.Run(2 * (maxTTL + lease)) // The refoundings' fences lapse.

		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return to == edge && from == backups[1] && m.Class() == wire.ClassBackup
		}
		s.Start(edge)
		s.expectSilent(10*time.Second, edge, released.ID)
		s.Net.Blocked = nil
		s.within(backupLimit, "it is ready", s.ready(edge))
		if a := s.ask(edge, released); a.Outcome != call.NotFound && a.Outcome != call.MaybeLost {
			s.failf(check.Revived, "a released session is answered %+v", a)
		}
	})
}
