package ledger

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func attest(c Caller, keep unit.Kbps, fences ...unit.IncarnationID) Op {
	return Op{Attest: &Attestation{Keeping: *keeping(c, keep), Fences: fences}}
}

// refounded returns a new generation's ledger, with which the given edges have checked in, all in doubt.
func refounded(t *testing.T, nodes ...unit.NodeID) *Ledger {
	t.Helper()
	l := New()
	expect(t, l, adopt(1, capacity, nodes...), true, "a refounding")
	for _, node := range nodes {
		op := checkIn(l, node, 1, 1)
		op.CheckIn.Request.InDoubt, op.CheckIn.Term.Length = true, time.Second
		expect(t, l, op, true, "a check-in in doubt")
	}
	return l
}

func TestAnEndedFenceBecomesTheRunningEdgesQuota(t *testing.T) {
	for _, need := range []unit.Kbps{0, 250, 900} {
		l := holding(t)
		earlier, next := caller(l, 1), checkIn(l, 1, 2, 2)
		next.CheckIn.Term.Length = time.Second
		expect(t, l, next, true, "a new incarnation")
		expect(t, l, attest(earlier, need, 1), false, "an order from the fenced run")
		expect(t, l, attest(caller(l, 1), need, 1), true, "the order")
		expect(t, l, attest(caller(l, 1), need, 1), false, "its repeat")
		if a := l.Account(1); a.Total(0).Quota() != 600 || a.Deadline.Horizon != start.Add(reach) {
			t.Errorf("with a need of %d, the account is %+v", need, a)
		}
		expectPool(t, l, 400)
	}
}

func TestAFenceEndsOnlyByItsOwnName(t *testing.T) {
	l := holding(t)
	expect(t, l, checkIn(l, 1, 2, 2), true, "a second incarnation")
	expect(t, l, Op{Grant: &Transfer{Caller: caller(l, 1), Total: 100}}, true, "a grant")
	expect(t, l, checkIn(l, 1, 4, 3), true, "a third")
	both := l.Clone()
	expect(t, l, attest(caller(l, 1), 0, 6), false, "an order about no fence")
	expect(t, l, attest(caller(l, 1), 0, 2), true, "an order about the later fence")
	expect(t, both, attest(caller(both, 1), 250, 1, 2), true, "an order about both")
	if l.Link(0).Fenced != 600 || l.Link(0).Quota != 100 || both.Link(0).Fenced != 0 || both.Link(0).Quota != 700 {
		t.Errorf("the link reads %+v after the one, and %+v after both", l.Link(0), both.Link(0))
	}
}

func TestWhatARefoundingsFenceKeepsWaitsUntilAllIsKnownAndFits(t *testing.T) {
	l := refounded(t, 1, 2, 3)
	keep := func(node unit.NodeID) Op { return Op{Keep: new(caller(l, node))} }
	word := func(node unit.NodeID, need unit.Kbps) Op { return attest(caller(l, node), need, wire.BeforeRefounding) }
	expect(t, l, keep(1), false, "keeping without an operator's word")
	expect(t, l, word(1, 600), true, "the word on one edge")
	expect(t, l, word(2, 600), true, "the word on another")
	expect(t, l, keep(1), false, "keeping while the third is unknown")
	expect(t, l, word(3, 0), true, "the word that the third keeps nothing")
	expect(t, l, keep(3), true, "the end of its fence")
	expect(t, l, keep(1), false, "keeping more than the link")
	expect(t, l, word(2, 200), true, "a word that keeps less")
	expect(t, l, keep(1), true, "keeping what fits")
	expect(t, l, keep(2), true, "keeping the rest")
	expectPool(t, l, 200)
	if got := l.Account(1).Deadline.Horizon; got != start.Add(reach) {
		t.Errorf("what was kept is held for %v, and its fence was for %v", got.Sub(start), reach)
	}
}

func TestALinkDrainsWhileAnUnknownAmountHidesWhetherItFits(t *testing.T) {
	for why, lower := range map[string]func(l *Ledger) Op{
		"a lower capacity": func(*Ledger) Op { return adopt(2, capacity-1) },
		"an edge's word": func(l *Ledger) Op {
			op := checkIn(l, 1, 1, 1)
			op.CheckIn.Request.Draining = []unit.LinkID{0}
			return op
		},
	} {
		l := New()
		expect(t, l, adopt(1, capacity, 1, 2), true, "a refounding")
		if l.Link(0).Draining() {
			t.Fatal("a refounding alone drains the link")
		}
		expect(t, l, lower(l), true, why)
		if !l.Link(0).Draining() {
			t.Errorf("after %s the link does not drain", why)
		}
		l.Apply(tick(reach + Allowance))
		l.Apply(Op{Lapse: &Lapse{Node: 1, Now: start.Add(reach + Allowance)}})
		expect(t, l, Op{Lapse: &Lapse{Node: 2, Now: start.Add(reach + Allowance)}}, true, "the deadline")
		if l.Link(0).Draining() {
			t.Errorf("after %s the link drains for ever", why)
		}
	}
}

func TestTheLedgerNotesWhomAnOperationChanges(t *testing.T) {
	l := holding(t)
	granted := l.ChangedAt(1)
	expect(t, l, Op{Return: &Transfer{Caller: caller(l, 1), Total: 100}}, true, "a return")
	if granted != l.Applied-1 || l.ChangedAt(1) != granted {
		t.Errorf("a grant is noted at %d and then %d, of %d operations", granted, l.ChangedAt(1), l.Applied)
	}
	expect(t, l, limited(2, 800), true, "a new limit")
	if l.Account(1).Total(plan.FirstLimit).Quota() == 0 || l.ChangedAt(1) != l.Applied {
		t.Errorf("a limit's first quota is noted at %d, of %d operations", l.ChangedAt(1), l.Applied)
	}
}
