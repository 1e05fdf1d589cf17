package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// In these stories an edge in doubt serves while a backup that answers holds more than its book.

func TestATakeoverRenewsNothingThatItsLastReadWillEnd(t *testing.T) {
	takeOverSlowly(t, time.Minute, func(*estranged) {})
}

func TestATakeoverThatCrashesDuringItsLastReadRenewsNothingThatItWillEnd(t *testing.T) {
	takeOverSlowly(t, 2*time.Minute, func(e *estranged) { // The next process begins the read again.
		e.Run(200 * time.Millisecond)
		e.Machines[e.id].Kill()
		e.Start(e.id)
	})
}

func takeOverSlowly(t *testing.T, limit time.Duration, meanwhile func(*estranged)) {
	inVillage(t, func(e *estranged) {
		ids, original := e.audience(e.id, 1000), e.Machines[e.id]
		late := e.request("out", 1, time.Hour)
		e.settle()
		e.narrow(20_000, func(_, to unit.NodeID) bool { return to == e.id })
		slow := e.Net.Blocked
		e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return is[*wire.Chunk](m) && slow(from, to, m) }
		e.Replace(e.id)
		e.Start(e.id)
		e.Run(2 * time.Second)
		e.AskOn(original, call.Request{Op: call.Release, ID: ids[0]}, nil)
		e.AskOn(original, late, nil)
		var renew func()
		renew = func() {
			if original.Up() {
				e.AskOn(original, call.Request{Op: call.Extend, ID: ids[1], TTL: eveningTTL}, nil)
				e.After(200*time.Millisecond, renew)
			}
		}
		renew()
		e.within(time.Minute, "it is in doubt", e.inStage(e.id, view.InDoubt))
		meanwhile(e)
		e.within(limit, "it has the original's last admit", func() bool {
			if e.ask(e.id, call.Request{Op: call.Extend, ID: ids[0], TTL: eveningTTL}).Outcome == call.OK {
				e.failf(check.Revived, "a release that both backups have is undone")
			}
			a := e.ask(e.id, call.Request{Op: call.Get, ID: late.ID})
			if a.Outcome == call.MaybeLost {
				e.failf(check.Lost, "an admit that both backups have is called lost")
			}
			return a.Outcome == call.OK
		})
		e.expectEnded(ids[0])
	})
}

func TestABackupThatAnswersButGivesNoCopyHoldsUpNoRenewal(t *testing.T) {
	inVillage(t, func(e *estranged) {
		kept := e.viewers(e.id, 1)
		e.hideAdmits()
		e.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == e.keepers[1] && is[*wire.Chunk](m) }
		e.Run(10 * time.Second)
		e.obtain(tick, "a renewal", e.id, call.Request{Op: call.Extend, ID: kept[0], TTL: time.Hour})
	})
}

func TestABackupThatWasReadStaysSoAcrossARestart(t *testing.T) {
	t.Skip("not ported yet")
}

func TestAFormerBackupThatGivesNoCopyHoldsUpNoAnswer(t *testing.T) {
	t.Skip("not ported yet")
}
