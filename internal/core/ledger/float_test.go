package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Among any other operations, an election or an edge's word never adds to what a link's books cover, and nothing stays withheld for nobody.
func TestRandomElectionsWithholdOnlyWhatWasInThePool(t *testing.T) {
	covered := func(k *Link) unit.Kbps { return k.Quota + k.Fenced + k.Withheld.Kbps }
	var recovered int
	for seed := range uint64(100) {
		rng, l, first := rand.New(rand.NewPCG(seed, 0)), New(), limited(1, 700)
		first.Adopt.Features = plan.FrontDoorFeatures
		l.Apply(first)
		for step := range 200 {
			before := l.Clone()
			kind, op := randomOp(rng, l, time.Duration(step)*time.Second)
			figures := []wire.Amount{{Kbps: unit.Kbps(rng.IntN(2000))}, {Link: l.NewestLimit(), Kbps: wire.Unknown}, {Link: 77}}
			switch node := unit.NodeID(rng.IntN(randomEdges)); {
			case op.CheckIn != nil:
				op.CheckIn.Request.Use = &wire.Use{Covered: rng.IntN(2) == 0, Amounts: figures}
			case l.Account(node) != nil && rng.IntN(2) == 0:
				kind, op = "float", []Op{
					{Launch: &Launching{Node: node, Afloat: rng.IntN(5) > 0}},
					{Succeed: new(unit.Term(step))},
					{Tally: &Tally{Caller: caller(l, node), Granted: figures}},
				}[rng.IntN(3)]
			}
			if !l.Apply(op) && !bytes.Equal(before.Snapshot(), l.Snapshot()) {
				t.Fatalf("seed %d, step %d: a refused %s changed the ledger", seed, step, kind)
			}
			if err := l.Audit(); err != nil {
				t.Fatalf("seed %d, step %d: after %s, %v", seed, step, kind, err)
			}
			for _, link := range l.Links {
				was, w := before.Link(link.ID), link.Withheld
				if was == nil {
					continue
				}
				if covered(link) > covered(was) && !link.fits() || w.Kbps > w.Each*unit.Kbps(w.Holders) {
					t.Fatalf("seed %d, step %d: %s made %+v of %+v", seed, step, kind, link, was)
				}
				if op.Tally != nil && link.Quota > was.Quota {
					recovered++
				}
			}
		}
	}
	if recovered == 0 {
		t.Error("no grant was ever recovered")
	}
}

func TestAnEdgeThatHadOnlyAFloatedGrantStillShowsThatALedgerHasGoneBack(t *testing.T) {
	l, first := New(), adopt(1, capacity)
	first.Adopt.Features = plan.FrontDoorFeatures
	l.Apply(first)
	l.Apply(checkIn(l, 0, 1, 1))
	l.Apply(Op{Launch: &Launching{Afloat: true}})
	l.Apply(tick(time.Second))
	committed := wire.Promise(l.Applied)
	l.Apply(Op{Succeed: new(unit.Term(2))})
	l.Apply(tick(2 * time.Second))
	l.Apply(Op{Succeed: new(unit.Term(3))})
	if l.Apply(Op{Refute: &Testimony{Promise: committed}}) {
		t.Fatal("a grant that floated on the last commit voided the ledger")
	}
	if !l.Apply(Op{Refute: &Testimony{Promise: committed + 1}}) {
		t.Fatal("a grant that floated on a forgotten commit did not")
	}
}

// A plan may have retired the edge or forgotten the link, and the debt is then all that a refounding fences.
func TestADebtCoversWhatMayHaveFloated(t *testing.T) {
	l, first := New(), adopt(1, capacity)
	first.Adopt.Features = plan.FrontDoorFeatures
	first.Adopt.Links[0].Naming.Name = "old"
	l.Apply(first)
	l.Apply(checkIn(l, 0, 1, 1))
	l.Apply(Op{Grant: &Transfer{Caller: caller(l, 0), Total: 1}})
	l.Apply(Op{Return: &Transfer{Caller: caller(l, 0), Total: 1}})
	l.Apply(Op{Launch: &Launching{Afloat: true}})
	floated := l.Link(0).EdgeFloat()
	if floated == 0 || !l.MayFloat(&Transfer{Caller: caller(l, 0), Total: 1 + floated}, floated) {
		t.Fatal("nothing may float")
	}
	expectDebt := func(when string) {
		t.Helper()
		d := l.Legacy().Debts
		if len(d.Fences) != 1 || d.Fences[0].Total(0).Quota() != floated || len(d.Claims) == 0 || d.Claims[0].Naming.Name != "old" {
			t.Errorf("%s, the debts for %d kbps are %+v", when, floated, d)
		}
	}
	expectDebt("under the same leader")
	l.Apply(Op{Succeed: new(unit.Term(2))})
	expectDebt("after an election")
	forgetting := adopt(2, capacity)
	forgetting.Adopt.Links[0].Naming = Naming{Name: "new", Reuses: 1}
	l.Apply(forgetting)
	expectDebt("once the link is forgotten")
}
