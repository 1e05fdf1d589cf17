package ledger

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const shortReach = 10 * time.Second

var soon = start.Add(shortReach)

func checkInShort(l *Ledger, incarnation unit.IncarnationID, run unit.RunID) Op {
	op := checkIn(l, 1, incarnation, run)
	op.CheckIn.Term.Short = shortReach
	return op
}

func renewAt(l *Ledger, after, short time.Duration) Op {
	return Op{Renew: &Renew{Caller: caller(l, 1), Term: Term{Now: start.Add(after), Length: reach, Short: short}}}
}

func forgoTo(l *Ledger, kbps unit.Kbps) Op {
	return Op{Forgo: &Transfer{Caller: caller(l, 1), Total: wire.AllowanceOf(kbps).Lowered}}
}

func shrinkNow() Op { return Op{Shrink: &Reclaim{Node: 1, Horizon: soon, Now: soon.Add(Allowance)}} }

// allowed returns a ledger in which node 1 holds 600, of which 200 are its long allowance.
func allowed(t *testing.T) *Ledger {
	t.Helper()
	l := holding(t)
	expect(t, l, forgoTo(l, 200), false, "a lowering without a short horizon")
	expect(t, l, renewAt(l, 0, shortReach), true, "the first renewal under short_ttl")
	expect(t, l, forgoTo(l, 200), true, "a lowering")
	return l
}

func TestAShortDeadlineNeedsBothClocksAndLeavesTheAllowance(t *testing.T) {
	l := allowed(t)
	expect(t, l, shrinkNow(), false, "by the wall clock alone")
	l.Apply(tick(shortReach + Allowance))
	expect(t, l, Op{Shrink: &Reclaim{Node: 1, Horizon: soon, Now: soon}}, false, "by the stopwatch alone")
	old := caller(l, 1)
	expect(t, l, shrinkNow(), true, "when due")
	expectPool(t, l, 800)
	expect(t, l, Op{Return: &Transfer{Caller: old, Total: 100}}, false, "a return of the ended epoch")

	l.Apply(tick(reach + Allowance))
	expect(t, l, Op{Reclaim: &Reclaim{Node: 1, Horizon: start.Add(reach), Now: start.Add(reach + Allowance)}}, true, "the last deadline")
	expectPool(t, l, capacity)
}

func TestAnAllowanceIsWholeUntilItsEdgeLowersIt(t *testing.T) {
	l := holding(t)
	l.Apply(renewAt(l, 0, shortReach))
	l.Apply(tick(shortReach + Allowance))
	expect(t, l, shrinkNow(), true, "the short deadline")
	expectPool(t, l, 400)
}

func TestChangesOfAnAllowanceCountOnceInAnyOrder(t *testing.T) {
	l := allowed(t)
	raise := Op{Allow: &Transfer{Caller: caller(l, 1), Total: 150}}
	promised := l.Promised(1)
	expect(t, l, forgoTo(l, 100), true, "a second lowering")
	if l.Promised(1) != promised {
		t.Fatal("a lowering, which no statement waits for, counts as a promise")
	}
	expect(t, l, raise, true, "a raise")
	if l.Promised(1) == promised || l.ChangedAt(1) != l.Applied {
		t.Fatal("a raise may be told before it is committed, or be forgotten unnoticed")
	}
	expect(t, l, raise, false, "its repeat")
	expect(t, l, forgoTo(l, 200), false, "an overtaken lowering")
	if got := l.Account(1).Lasting(0); got != 250 {
		t.Fatalf("%d last, want 250", got)
	}
}

func TestOnlyTheSameIncarnationGetsBackWhatAShortDeadlineLeft(t *testing.T) {
	for incarnation, want := range map[unit.IncarnationID]unit.Kbps{1: 200, 2: 0} {
		l := allowed(t)
		l.Apply(tick(shortReach + Allowance))
		l.Apply(shrinkNow())
		expect(t, l, checkInShort(l, incarnation, 2), true, "a check-in")
		if link := l.Link(0); link.Quota != want || link.Fenced != 200-want {
			t.Errorf("after incarnation %d has checked in, the link is %+v", incarnation, *link)
		}
	}
}

func TestAForfeitFreesWhatAShortDeadlineLeft(t *testing.T) {
	l := allowed(t)
	l.Apply(tick(shortReach + Allowance))
	l.Apply(shrinkNow())
	expect(t, l, Op{Forfeit: &Forfeit{Node: 1, Epoch: l.Account(1).Epoch}}, true, "an operator's word")
	expectPool(t, l, capacity)
}

func TestAFenceShrinksToItsAllowance(t *testing.T) {
	l := allowed(t)
	expect(t, l, checkInShort(l, 2, 2), true, "a new incarnation's check-in")
	due := Op{Lapse: &Lapse{Node: 1, Now: soon.Add(Allowance)}}
	expect(t, l, due, false, "by the wall clock alone")
	l.Apply(tick(shortReach + Allowance))
	expect(t, l, due, true, "when due")
	expect(t, l, due, false, "again")
	expectPool(t, l, 800)
}

func TestEndingAFenceMovesItsAllowance(t *testing.T) {
	l := allowed(t)
	l.Apply(checkInShort(l, 2, 2))
	l.Apply(forgoTo(l, 0))
	expect(t, l, Op{Attest: &Attestation{Keeping: Keeping{Caller: caller(l, 1)}, Fences: []unit.IncarnationID{1}}}, true, "an operator's word")
	if got := l.Account(1).Lasting(0); got != 200 {
		t.Fatalf("%d last, want 200", got)
	}
}

func TestANewLimitCopiesItsLinksAllowance(t *testing.T) {
	l := allowed(t)
	l.Apply(Op{Adopt: &Adopt{Plan: plan.Rank{Version: 2}, Limits: []Limit{{ID: plan.FirstLimit, Capacity: 900}}}})
	if got := l.Account(1).Lasting(plan.FirstLimit); got != 200 {
		t.Fatalf("%d of the limit last, want 200", got)
	}
}

func TestNoChangeOfShortTTLBringsADeadlineForward(t *testing.T) {
	l := allowed(t)
	l.Apply(renewAt(l, time.Second, time.Second))
	if got := l.Account(1).ShrinksAt(); got != soon {
		t.Fatalf("a lower short_ttl has moved the deadline by %v", got.Sub(soon))
	}
	l.Apply(renewAt(l, time.Second, 0))
	l.Apply(renewAt(l, 2*time.Second, time.Second))
	if got := l.Account(1).ShrinksAt(); got != start.Add(time.Second+reach) {
		t.Fatalf("the edge was free to make anything short, and its deadline is %v away", got.Sub(start))
	}
}
