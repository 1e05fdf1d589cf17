package ledger

import (
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func keeping(c Caller, amount unit.Kbps) *Keeping {
	return &Keeping{Caller: c, Keep: []wire.Amount{{Kbps: amount}}}
}

func TestAnOfferIsTakenUnlessARunFollows(t *testing.T) {
	l := holding(t)
	c := caller(l, 1)
	c.Pos = 50
	expect(t, l, Op{Offer: &Closing{Keeping: *keeping(c, 200)}}, true, "an offer")
	expect(t, l, Op{Grant: &Transfer{Caller: c, Total: 700}}, false, "a grant to a closed run")
	if got := l.Account(1).Mark.Pos; got != 50 {
		t.Errorf("the account is at position %d, so a log without the close could take it over", got)
	}
	followed := l.Clone()
	expect(t, l, Op{Accept: &c}, true, "taking it")
	expectPool(t, l, 800)

	expect(t, followed, checkIn(followed, 1, 1, 2), true, "a new run")
	expect(t, followed, Op{Accept: &c}, false, "taking it after that")
	expectPool(t, followed, 400)
}

func TestKeptReservationsTakeNoMoreThanTheFenceHeld(t *testing.T) {
	for need, pool := range map[unit.Kbps]unit.Kbps{0: 1000, 250: 750, 900: 400} {
		l := holding(t)
		earlier := caller(l, 1)
		expect(t, l, checkIn(l, 1, 2, 2), true, "a new incarnation")
		expect(t, l, Op{Unfence: keeping(earlier, need)}, false, "an order from the fenced run")
		expect(t, l, Op{Unfence: keeping(caller(l, 1), need)}, true, "the order")
		expect(t, l, Op{Unfence: keeping(caller(l, 1), need)}, false, "its repeat")
		expectPool(t, l, pool)
	}
}

func TestAForfeitedEdgeMustKnowItBeforeItChecksIn(t *testing.T) {
	l := holding(t)
	expect(t, l, Op{Forfeit: &Forfeit{Node: 1, Epoch: 2}}, false, "a forfeit of another epoch")
	expect(t, l, Op{Forfeit: &Forfeit{Node: 1, Epoch: 1}}, true, "the forfeit")
	expectPool(t, l, capacity)
	op := checkIn(l, 1, 1, 2)
	expect(t, l, op, false, "a check-in that keeps its reservations")
	op.CheckIn.Request.Forfeited = true
	expect(t, l, op, true, "one that has ended them")
}

func TestEveryOperationSurvivesEncodingAndNoOtherIsSkipped(t *testing.T) {
	zeros := []Op{{Unfence: &Keeping{}}, {Offer: &Closing{}}, {Accept: &Caller{}}, {Forfeit: &Forfeit{}}, {Reclaim: &Reclaim{}}}
	if ops, err := Decode(Encode(zeros)); err != nil || len(ops) != len(zeros) {
		t.Errorf("operations on node 0 decode as %v, %v", ops, err)
	}
	if _, err := Decode(append([]byte{format}, wire.Marshal([]map[int]int{{99: 1}})...)); err == nil {
		t.Error("an operation of a later release was skipped")
	}
}

func TestARefoundedFenceIsKeptFromOnlyOnEveryEdgesWord(t *testing.T) {
	l := New()
	expect(t, l, adopt(1, capacity, 1, 2, 3), true, "a refounding")
	for node := unit.NodeID(1); node <= 3; node++ {
		op := checkIn(l, node, 1, 1)
		op.CheckIn.Request.InDoubt = true
		expect(t, l, op, true, "a check-in in doubt")
	}
	lift := func(first, second unit.Kbps) Op {
		return Op{Lift: &[]Keeping{*keeping(caller(l, 1), first), *keeping(caller(l, 2), second)}}
	}
	expect(t, l, Op{Unfence: keeping(caller(l, 1), 300)}, false, "keeping a part while others are awaited")
	expect(t, l, lift(300, 200), false, "the word of two in three")
	expect(t, l, Op{Unfence: keeping(caller(l, 3), 0)}, true, "an order that keeps nothing")
	expectPool(t, l, 0)
	expect(t, l, lift(600, 600), false, "more than the link")
	expectPool(t, l, 0)
	expect(t, l, lift(300, 200), true, "the word of both that are left")
	expectPool(t, l, 500)
}
