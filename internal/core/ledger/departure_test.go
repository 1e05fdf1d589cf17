package ledger

import (
	"testing"

	"headroom/internal/core/codec"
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
	if got := l.Account(1).Mark.In(l.Account(1).Mark.Run); got != 50 {
		t.Errorf("the account is at position %d, so a log without the close could take it over", got)
	}
	followed := l.Clone()
	expect(t, l, Op{Accept: &c}, true, "taking it")
	expectPool(t, l, 800)

	expect(t, followed, checkIn(followed, 1, 1, 2), true, "a new run")
	expect(t, followed, Op{Accept: &c}, false, "taking it after that")
	expectPool(t, followed, 400)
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
	zeros := []Op{{Attest: &Attestation{}}, {Keep: &Caller{}}, {Offer: &Closing{}}, {Accept: &Caller{}}, {Forfeit: &Forfeit{}}, {Reclaim: &Reclaim{}}}
	if ops, err := Decode(Encode(zeros)); err != nil || len(ops) != len(zeros) {
		t.Errorf("operations on node 0 decode as %v, %v", ops, err)
	}
	type laterOp struct {
		Later bool `pb:"99"`
	}
	type laterEntry struct {
		Ops []laterOp `pb:"1"`
	}
	for _, entry := range [][]byte{codec.Marshal(&laterEntry{[]laterOp{{true}}}), Encode([]Op{{}})} {
		if ops, err := Decode(entry); err == nil {
			t.Errorf("an operation of a later release was taken for %+v", ops)
		}
	}
}
