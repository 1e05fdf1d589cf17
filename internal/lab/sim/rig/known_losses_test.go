package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In these stories an edge answers from its own state, which lacks what would change the answer. All are expected to fail.

func TestKnownIssueAnEdgeThatIsCutOffAdmitsOnALinkThatIsDown(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		heal := s.stock(edge, 10)
		s.SetLinkDown(core, true)
		s.Run(5 * time.Second)
		s.knownIssue(s.admitsOn(s.Machines[edge], s.request("out", unit.Mbps, time.Second)), "it admits on the link 5 s after the order")
		s.SetLinkDown(core, false)
		heal()
	})
}

func TestKnownIssueAModifyWithNoRevisionUndoesALaterOne(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		id := s.viewers(edge, 1)[0]
		earlier := call.Request{Op: call.Modify, ID: id, Rate: 5 * unit.Mbps}
		s.obtain(time.Second, "the earlier change", edge, earlier)
		s.obtain(time.Second, "the later change", edge, call.Request{Op: call.Modify, ID: id, Rate: 10 * unit.Mbps})
		s.knownIssue(s.ask(edge, earlier).Outcome == call.OK, "a copy of the earlier change, held up on its way, is applied")
	})
}

func TestKnownIssueAnUndatedReserveThatIsOverAMinuteLateRevivesItsID(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Minute)
		s.obtain(time.Second, "an admit", edge, r)
		s.obtain(time.Second, "a release", edge, call.Request{Op: call.Release, ID: r.ID})
		s.Run(3 * time.Minute)
		r.Made = rig.Undated
		s.knownIssue(s.Await(2*time.Second, tick, func() bool { return s.ask(edge, r).Outcome == call.OK }), "a copy of the Reserve is admitted")
	})
}

// The disk is the same as if the edge had been idle while it was cut off, and had then lost power.
func TestKnownIssueAnOldImageThatNobodyHeardPastAdmitsAReleasedID(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustNever)(), func(s *stage) bool {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		heal, putBack := s.stock(edge, 10), s.snapshot(edge)
		s.obtain(time.Second, "an admit", edge, r)
		s.obtain(time.Second, "a release", edge, call.Request{Op: call.Release, ID: r.ID})
		putBack()
		s.Check.Excuse(edge)
		heal()
		s.Start(edge)
		r.Made = rig.Undated
		return s.Await(5*time.Second, tick, func() bool { return s.admitsOn(s.Machines[edge], r) })
	})
}

// The new machine hears the same as if the old one had died, and the id had never been used.
func TestKnownIssueAReplacementAdmitsAnIDThatItsCutOffOriginalHasJustReleased(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustNever)(), func(s *stage) bool {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		heal, original := s.stock(edge, 10), s.Machines[edge]
		s.obtain(time.Second, "an admit", edge, r)
		original.Unplugged = true
		s.Replace(edge)
		heal()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(call.DeadTime / 2)
		released := s.admitsOn(original, call.Request{Op: call.Release, ID: r.ID})
		s.Run(call.DeadTime / 2)
		r.Made = rig.Undated
		return released && s.Await(5*time.Second, tick, func() bool { return s.admitsOn(s.Machines[edge], r) })
	})
}

// No node that is left can tell this from a history without the Release, in which the session must go on.
func TestKnownIssueAReleaseThatNoBackupHadIsUndone(t *testing.T) {
	inVillage(t, func(e *estranged) {
		id := e.viewers(e.id, 1)[0]
		e.loseTail(func() { e.release(id) })
		e.knownIssue(e.get(e.id, id).Outcome == call.OK, "a released reservation is restored")
	})
}

// The edge cannot tell this reservation from one that was released, and whose tombstone has gone.
func TestKnownIssueASessionWhoseLostRenewalWasItsLastEndsAtTheRestoredExpiry(t *testing.T) {
	inVillage(t, func(e *estranged) {
		r := e.session(e.id, e.request("out", 1, 30*time.Second))
		e.loseTail(func() {
			e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: r.ID, TTL: time.Hour})
		})
		e.Run(r.TTL)
		e.knownIssue(e.ask(e.id, r).Outcome == call.MaybeLost, "its Reserve gives data_loss, an hour before the expiry that it was told")
	})
}

// A revision tells when it was made, and not by which machine.
func TestKnownIssueAModifyAtAReplacedMachineIsHiddenByOneAtItsReplacement(t *testing.T) {
	knownBreach(t, village, check.HiddenLoss, func(s *stage, modifiedAgain bool) {
		e := s.estrange()
		id, original := e.viewers(e.id, 1)[0], e.Machines[e.id]
		e.settle()
		original.Unplugged = true
		e.Replace(e.id)
		e.restart()
		e.settle()
		renewal := call.Request{Op: call.Extend, ID: id, TTL: eveningTTL}
		e.AskOn(original, call.Request{Op: call.Modify, ID: id, Rate: unit.Mbps}, func(a *call.Answer) { renewal.Revision = a.Reservation.Revision })
		if e.Run(time.Second); modifiedAgain {
			e.obtain(time.Second, "another caller's change", e.id, call.Request{Op: call.Modify, ID: id, Rate: 2 * unit.Mbps})
		}
		e.promise(e.ask(e.id, renewal).Outcome == call.MaybeLost, check.HiddenLoss, "a renewal that names the lost change is not told data_loss")
	})
}

func TestKnownIssueAdmitsThatNoBackupHasRoomForGoWithTheDisk(t *testing.T) {
	knownBreach(t, village, check.Lost, func(s *stage, full bool) {
		e := s.estrange()
		e.settle()
		for _, keeper := range e.keepers {
			if full {
				e.Machines[keeper].Disk.SetHealth(world.Full)
			}
			e.After(time.Minute, func() { // Until now it has had the admit in its memory.
				e.Machines[keeper].Kill()
				e.Machines[keeper].Disk.SetHealth(world.Healthy)
				e.Start(keeper)
			})
		}
		id := e.viewers(e.id, 1)[0]
		e.Run(time.Minute - time.Second)
		e.Machines[e.id].PowerOff()
		e.settle()
		e.replace()
		e.restart()
		e.promise(e.get(e.id, id).Outcome == call.OK, check.Lost, "an admit that is a minute old goes with the disk")
	})
}
