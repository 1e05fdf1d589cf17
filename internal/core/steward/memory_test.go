package steward

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// guardedOffice is an office on a steward machine. It returns the books from before the secret too.
func guardedOffice(t testing.TB) (o *office, secretless []byte) {
	o = newOffice(t)
	secretless = o.steward.Snapshot()
	next := *o.site.Plan
	next.Version, next.MachinesOnly, next.Features = 2, true, plan.BaseFeatures
	next.Stewards = []plan.Steward{{FoundedAt: plan.FirstFounding}}
	o.site.Plan, o.site.Features, o.site.Rand = &next, next.Features, rand.New(rand.NewPCG(3, 4))
	o.pass(10 * time.Millisecond)
	return o, secretless
}

func (o *office) putBack(snapshot []byte) {
	o.steward = New(o.site, o)
	if err := o.steward.Restore(snapshot); err != nil {
		o.t.Fatal(err)
	}
	o.steward.Lead(2)
	o.pass(10 * time.Millisecond)
}

func (o *office) isStoppedBy(w wire.Witness) bool {
	o.steward.Receive(1, &wire.Hello{Promise: w.Promise, Proof: w.PromiseProof})
	o.pass(10 * time.Millisecond)
	return !o.steward.Leading()
}

func TestBooksThatHaveGoneBackAreFoundOutWithOrWithoutTheirSecret(t *testing.T) {
	for _, keepsSecret := range []bool{true, false} {
		o, snapshot := guardedOffice(t)
		var end exchange.End
		first := o.join(1, &end)
		if keepsSecret {
			snapshot = o.steward.Snapshot()
		}
		o.steward.Receive(1, &wire.CheckIn{SeenEpoch: first.Epoch, SeenMark: unit.Mark{Incarnation: 2, Run: 1}.At(1), Mark: unit.Mark{Incarnation: 2, Number: 1, Run: 3}.At(2)})
		o.pass(10 * time.Millisecond)
		last := o.statement(1).Witness
		if o.isStoppedBy(last) || o.isStoppedBy(wire.Witness{Promise: last.Promise + 1, PromiseProof: last.PromiseProof}) {
			t.Fatal("sound books are void")
		}
		if o.putBack(snapshot); !o.isStoppedBy(last) {
			t.Errorf("old books go on; they have their secret: %v", keepsSecret)
		}
	}
}

// The edge's first promise came after the snapshot, and so did the secret.
func TestBooksFromBeforeTheirSecretAreFoundOutByAnEdgeThatTheyNeverServed(t *testing.T) {
	for founded, at := range map[string]unit.Time{"by init": plan.FirstFounding, "later": plan.FirstFounding + 1} {
		o, snapshot := guardedOffice(t)
		o.site.Plan.Stewards[0].FoundedAt = at
		promised := o.join(1, new(exchange.End)).Witness
		if o.putBack(snapshot); !o.isStoppedBy(promised) {
			t.Errorf("the old books of a steward that was founded %s go on", founded)
		}
	}
}

// An honest edge says the same to a steward that has been founded again from init's folders, and has drawn another secret.
func TestKnownIssueAnEdgesKeyVoidsAFirstStewardThatHasNeverServedIt(t *testing.T) {
	for _, served := range []bool{true, false} {
		o, _ := guardedOffice(t)
		if served {
			o.join(1, new(exchange.End))
		}
		if o.isStoppedBy(wire.Witness{Promise: 1000}) == served {
			t.Errorf("a steward that has served the edge (%t) goes on (%t)", served, o.steward.Leading())
		}
	}
}

var foundedWithSecret = ledger.Inheritance{Secret: proof.Secret{7}}.Snapshot()

func TestLaterBooksThatBeganWithTheirSecretTakeNoBareWord(t *testing.T) {
	for generation := range unit.Generation(2) {
		o, _ := guardedOffice(t)
		o.site.Plan.Stewards[0] = plan.Steward{FoundedAt: plan.FirstFounding + 1, Generation: generation}
		for _, first := range [][]byte{New(o.site, o).Snapshot(), foundedWithSecret} {
			if o.putBack(first); o.isStoppedBy(wire.Witness{Promise: 1000}) {
				t.Errorf("an edge that generation %d has never served stops it", generation)
			}
		}
	}
}

// Books that were founded before feature version 7 draw another secret, and so cannot tell the honest edge from the one in the test above.
func TestKnownIssueLaterBooksThatArePutBackToBeforeTheirFirstCommitIgnoreALateWitness(t *testing.T) {
	for _, hadCommitted := range []bool{true, false} {
		o, _ := guardedOffice(t)
		o.site.Plan.Stewards[0].FoundedAt = plan.FirstFounding + 1
		snapshot := New(o.site, o).Snapshot()
		if o.putBack(snapshot); hadCommitted {
			snapshot = o.steward.Snapshot()
		}
		promised := o.join(1, new(exchange.End)).Witness
		if o.putBack(snapshot); o.isStoppedBy(promised) != hadCommitted {
			t.Errorf("books that had committed (%t) go on (%t)", hadCommitted, o.steward.Leading())
		}
	}
}

func TestBooksThatWereGivenTheirSecretHeedAWitnessFromTheirFirstCommit(t *testing.T) {
	o, _ := guardedOffice(t)
	o.site.Plan.Stewards[0].FoundedAt = plan.FirstFounding + 1
	o.putBack(foundedWithSecret)
	promised := o.join(1, new(exchange.End)).Witness
	if o.putBack(foundedWithSecret); !o.isStoppedBy(promised) {
		t.Error("the books go on")
	}
}

func TestTheArbiterGivesAllFoundersOfAStewardOneSecret(t *testing.T) {
	guarded, _ := guardedOffice(t)
	for o, want := range map[*office]int{guarded: 2, newOffice(t): 0} {
		for node := range unit.NodeID(2) {
			for _, steward := range []unit.StewardID{1, 2} {
				o.steward.Receive(node, &wire.FounderBid{Founder: wire.Founder{Steward: steward, Node: node, Disk: 5, Secret: proof.Secret{1}}})
			}
		}
		o.pass(10 * time.Millisecond)
		secrets := map[proof.Secret]bool{{}: true}
		chosen := o.steward.committed.Founders
		for _, f := range chosen {
			secrets[f.Secret] = true
		}
		if len(secrets)-1 != want || chosen[0].Secret != chosen[2].Secret {
			t.Errorf("the founders are told %+v, and should have %d secrets", chosen, want)
		}
	}
}

// It counts a leader's work from a decoded report to an encoded statement, with no grant in between.
func BenchmarkAnAnswer(b *testing.B) {
	guarded, _ := guardedOffice(b)
	for i, o := range []*office{newOffice(b), guarded} {
		var end exchange.End
		first := o.join(1, &end)
		b.Run([]string{"plain", "tagged"}[i], func(b *testing.B) {
			var encoded []byte
			for b.Loop() {
				o.steward.Receive(1, &wire.Report{Epoch: first.Epoch, Run: first.Run, Header: end.Next(o.now.Mono, true), Lines: []wire.ReportLine{{Urgent: true}}})
				o.pass(time.Millisecond)
				if answer := o.statement(1); answer != nil {
					end.Receive(o.now.Mono, answer.Header)
					encoded = wire.Append(encoded[:0], answer)
				}
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
	}
}

func TestAnEdgeDeclaresNoLinkDown(t *testing.T) {
	o, _ := guardedOffice(t)
	var end exchange.End
	first := o.join(1, &end)
	for _, at := range []unit.Time{1, o.now.Wall.Add(time.Hour)} {
		o.steward.Receive(1, &wire.Report{Epoch: first.Epoch, Run: first.Run, Header: end.Next(o.now.Mono, false), States: []wire.LinkState{{Down: true, At: at}}})
		if state := o.steward.LinkState(0); state.Down || state.At != 2 {
			t.Errorf("the link's state is %+v", state)
		}
	}
}
