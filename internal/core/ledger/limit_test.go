package ledger

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// limited adopts a plan that puts one limit on the link.
func limited(version plan.Version, limit unit.Kbps, awaited ...unit.NodeID) Op {
	op := adopt(version, capacity, awaited...)
	op.Adopt.Limits = []Limit{{ID: plan.FirstLimit, Capacity: limit}}
	return op
}

func TestANewLimitCountsAllQuotaAndFencesOfItsLink(t *testing.T) {
	l := holding(t)
	expect(t, l, checkIn(l, 1, 2, 2), true, "a check-in that fences 600")
	expect(t, l, Op{Grant: &Transfer{Caller: caller(l, 1), Total: 300}}, true, "a grant")
	before := l.Clone()
	expect(t, l, limited(2, 800), true, "a plan with a limit")
	if limit := l.Link(plan.FirstLimit); !limit.Draining() || limit.Quota != 300 || limit.Fenced != 600 || len(before.Fences[0].Totals) != 1 {
		t.Fatalf("the limit begins as %+v, and an earlier clone has the fence %+v", limit, before.Fences[0])
	}
	transfer := func(total unit.Kbps) *Transfer {
		return &Transfer{Caller: caller(l, 1), Link: plan.FirstLimit, Total: total}
	}
	expect(t, l, Op{Return: transfer(150)}, true, "a return")
	expect(t, l, Op{Grant: transfer(351)}, false, "a grant past the limit")
	expect(t, l, Op{Grant: transfer(350)}, true, "a grant up to the limit")
	expectPool(t, l, 100)

	without := adopt(3, capacity)
	without.Adopt.Dropped = []unit.LinkID{plan.FirstLimit}
	expect(t, l, without, true, "a plan without the limit")
	if l.Link(plan.FirstLimit) != nil || len(l.Account(1).Totals) != 1 || len(l.Fences[0].Totals) != 1 {
		t.Fatalf("the limit has left something in %+v", l)
	}
}

func TestARefoundedStewardHoldsALimitUntilEveryEdgeHasClaimed(t *testing.T) {
	l := New()
	expect(t, l, limited(1, 800, 1, 2), true, "the first plan")
	for i, pool := range []unit.Kbps{0, 200} {
		op := checkIn(l, unit.NodeID(i+1), 1, 1)
		op.CheckIn.Request.Claims = []wire.Claim{{Used: 300, Quota: 300}}
		if expect(t, l, op, true, "a claim"); l.Link(plan.FirstLimit).Pool() != pool {
			t.Fatalf("after %d claims the limit is %+v", i+1, l.Link(plan.FirstLimit))
		}
	}
}

// The capacity may have been lowered with the refounding, so a silent edge may hold more than is left of the link.
func TestARefoundedStewardGrantsNoneOfALimitThatNobodyHasClaimed(t *testing.T) {
	l := New()
	expect(t, l, limited(1, 300, 1, 2), true, "the first plan")
	op := checkIn(l, 1, 1, 1)
	op.CheckIn.Request.Claims = []wire.Claim{{Used: 900, Quota: 900}, {Link: plan.FirstLimit, Used: 50, Quota: 50}}
	expect(t, l, op, true, "a claim of most of the link, and little of the limit")
	transfer := func(total unit.Kbps) *Transfer {
		return &Transfer{Caller: caller(l, 1), Link: plan.FirstLimit, Total: total}
	}
	expect(t, l, Op{Grant: transfer(51)}, false, "a grant of what was not claimed")
	expect(t, l, limited(2, 500), true, "a higher limit")
	expect(t, l, Op{Grant: transfer(51)}, false, "a grant of the raise")
	expect(t, l, Op{Return: transfer(20)}, true, "a return")
	expect(t, l, Op{Grant: transfer(70)}, false, "a grant of what was returned")
	expect(t, l, checkIn(l, 2, 1, 1), true, "the last edge's check-in")
	expect(t, l, Op{Grant: transfer(520)}, true, "a grant of the rest")
}

func TestAnOlderPlanDoesNotUndoPartOfANewerOne(t *testing.T) {
	l, piece := holding(t), adopt(3, 700)
	piece.Adopt.More = true
	expect(t, l, piece, true, "a piece of plan 3")
	expect(t, l, adopt(2, capacity), false, "plan 2, from a leader that has no later one")
	if l.Plan.Version != 1 {
		t.Fatalf("the ledger claims to have plan %d", l.Plan.Version)
	}
	expect(t, l, Op{Adopt: &Adopt{Plan: piece.Adopt.Plan}}, true, "the last piece")
	expect(t, l, piece, false, "a piece after the last")
	expectPool(t, l, 100)
}

func TestTheLaterWordOnALinkWins(t *testing.T) {
	l := holding(t)
	expect(t, l, Op{SetState: &wire.LinkState{Down: true, At: 2}}, true, "a cut")
	expect(t, l, Op{SetState: &wire.LinkState{At: 1}}, false, "an earlier mend")
	expect(t, l, Op{SetState: &wire.LinkState{Link: 7, Down: true, At: 3}}, false, "another steward's link")
	if restored, err := Restore(l.Snapshot()); err != nil || !restored.State(0).Down {
		t.Fatalf("a snapshot reads back as %+v, %v", restored, err)
	}
}

func TestALimitAddedWhileAnEdgeIsAwaitedCountsWhatThatEdgeMayHold(t *testing.T) {
	l := New()
	first := limited(1, 500, 1, 2)
	first.Adopt.Limits = nil
	expect(t, l, first, true, "the first plan")
	op := checkIn(l, 1, 1, 1)
	op.CheckIn.Request.Claims = []wire.Claim{{Used: 500, Quota: 500}}
	expect(t, l, op, true, "a claim of half the link")
	expect(t, l, limited(2, 500), true, "a new limit, all of which the silent edge may be using")
	expect(t, l, Op{Return: &Transfer{Caller: caller(l, 1), Link: plan.FirstLimit, Total: 500}}, true, "a return")
	expect(t, l, Op{Grant: &Transfer{Caller: caller(l, 1), Link: plan.FirstLimit, Total: 1000}}, false, "a grant of it")
}
