package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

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

// The backup that has the last frames is silent at the next start, so only the boot mark can supply them.
func TestAStartGoesOnFromAllThatACutShortCloseShipped(t *testing.T) {
	for name, after := range map[string]time.Duration{"before the close record": 0, "after it": 100 * tick} {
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
				heal()
				s.Run(backupLimit)
				s.expectNoFence()
				s.expectOrdinary(edge, ids[1:])
				if a := s.ask(edge, call.Request{Op: call.Get, ID: ids[0]}); a.Outcome != call.NotFound {
					s.fatalf("the reservation whose release was shipped reads as %+v", a)
				}
			})
		})
	}
}

func TestAnOlderDiskIsNotCompletedFromTheBootMark(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.bystander()
		old := s.Machines[edge].Disk.Image()
		ids := s.viewers(edge, 5)
		s.Isolate([]unit.NodeID{edge})
		s.cutCloseShort(edge, ids[0], 0)
		s.Machines[edge].Disk.RollBack(old)
		s.Check.Excuse(edge)
		s.Start(edge)
		if proof := s.Status(edge).GetProof(); proof != "none" || s.Machines[edge].Disk.Unsynced(rig.EdgeLog) > 1 {
			s.fatalf("the start has the proof %s, or has written the mark's frames after a gap", proof)
		}
	})
}

// Only the boot mark has the close. After a reboot, the edge cannot tell its disk from a clone of one that still runs.
func TestKnownIssueACloseThatNoDiskHasIsLostAtAReboot(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 1, func(s *stage) {
		s.viewers(0, 1)
		m := s.Machines[0]
		m.Disk.SetHealth(world.Full)
		m.Stop(nil)
		s.Run(11 * time.Second)
		m.PowerOff()
		m.Disk.SetHealth(world.Healthy)
		s.Start(0)
		s.knownIssue(s.Status(0).GetProof() == "none", "the start after a clean stop is in doubt")
	})
}

// losePowerInClose cuts a stop short while a write waits for the disk, and reports whether the next start is in doubt.
// Some backups answer that start late.
func (e *estranged) losePowerInClose(late ...unit.NodeID) bool {
	e.cutCloseShort()
	e.away = late
	e.restart()
	e.withBoth()
	return e.Status(e.id).GetProof() == "none"
}

func (e *estranged) cutCloseShort() {
	m := e.Machines[e.id]
	m.Disk.SetHealth(world.Full)
	e.Ask(e.id, e.request("out", unit.Mbps, time.Minute), nil)
	e.Run(20 * time.Millisecond)
	m.Stop(nil)
	e.Run(200 * time.Millisecond)
	m.PowerOff()
	m.Disk.SetHealth(world.Healthy)
}

func TestAPowerLossWhileACloseWaitsForABackupFencesNoTrustedDisk(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		e := s.estrange()
		e.viewers(e.id, 1)
		e.settle()
		if e.away = e.keepers[1:]; e.losePowerInClose() {
			e.fatalf("the start is in doubt: %s", e.Check.Edge(e.id).Start)
		}
	})
}

func TestAFrameThatIsBegunDuringACloseWaitsForTheDiskToo(t *testing.T) {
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
		e.Run(425 * time.Millisecond) // A frame takes two syncs on a trusted disk.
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
					if e.onlyWith(0); e.losePowerInClose() {
						e.fatalf("the start is in doubt: %s", e.Check.Edge(e.id).Start)
					}
					e.expectNoFence()
					e.expectOrdinary(e.id, ids[:1])

					later := e.viewers(e.id, 1)[0]
					e.loseDisk(1)
					for _, id := range []string{ids[0], later} {
						e.obtain(time.Second, "the other backup restores it", e.id, call.Request{Op: call.Get, ID: id})
					}
				})
			})
		}
	}
}

func TestAStartThatEndsBeforeItTakesOverItsOwnCloseIsNoRivalOfTheNext(t *testing.T) {
	for name, end := range map[string]func(*world.Machine){"it is killed": (*world.Machine).Kill, "it loses power": (*world.Machine).PowerOff} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustAlways, func(s *stage) {
				e := s.estrange()
				ids := e.viewers(e.id, 1)
				e.onlyWith(0)
				e.cutCloseShort()

				before := e.BackedUp(e.id, e.keepers[1])
				e.away = e.keepers[:1]
				e.Start(e.id)
				e.within(200*time.Millisecond, "the other backup has the new run", func() bool { return e.BackedUp(e.id, e.keepers[1]) != before })
				end(e.Machines[e.id])

				e.away = nil
				e.restart()
				if e.settle(); e.Status(e.id).GetProof() == "none" {
					e.fatalf("the start is in doubt: %s", e.Check.Edge(e.id).Start)
				}
				e.expectNoFence()
				e.expectOrdinary(e.id, ids)
			})
		})
	}
}

func TestKnownIssueACloseThatOnlyOneBackupHasFencesATrustedDisk(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		e := s.estrange()
		e.viewers(e.id, 1)
		e.onlyWith(0)
		e.knownIssue(e.losePowerInClose(e.keepers[0]), "the start is in doubt")
	})
}

// Every disk ends up as in the known issue, but here the last write was synced and answered before the disk was put back.
func TestKnownIssueATrustedDiskThatIsPutBackForgetsUntilALateBackupAnswers(t *testing.T) {
	net := village()
	net.TrustDisk = plan.TrustAlways
	knownIssue(t, net, func(s *stage) bool {
		e := s.estrange()
		e.viewers(e.id, 1)
		e.onlyWith(0)
		m, putBack := e.Machines[e.id], e.snapshot(e.id)
		m.Disk.SetHealth(world.Full)
		last, admitted := e.request("out", unit.Mbps, time.Hour), false
		e.Ask(e.id, last, func(a *call.Answer) { admitted = a.Outcome == call.OK })
		e.Run(20 * time.Millisecond)
		m.Stop(nil)
		e.Run(200 * time.Millisecond)

		apart := e.Net.Blocked
		e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return from == e.id || apart(from, to, m) }
		m.Disk.SetHealth(world.Healthy)
		e.within(time.Second, "the admit is answered", func() bool { return admitted })
		putBack()
		e.Run(time.Second)
		e.Net.Blocked, e.away = apart, e.keepers[:1]
		e.Start(e.id)
		return e.Await(5*time.Second, tick, e.ready(e.id)) && e.ask(e.id, call.Request{Op: call.Get, ID: last.ID}).Outcome == call.NotFound
	})
}
