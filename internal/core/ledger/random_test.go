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

const randomEdges = 3

// Whatever is asked of it, the ledger's sums match its charges, no edge's charges rise unless all then
// fit, and a replica that goes through the stored formats ends up the same.
func TestRandomOperationsKeepTheRule(t *testing.T) {
	applied := map[string]int{}
	for seed := range uint64(200) {
		rng, l := rand.New(rand.NewPCG(seed, 0)), New()
		l.Apply(limited(1, 700, []unit.NodeID{0, 1, 2}[:rng.IntN(randomEdges+1)]...))
		twin := l.Clone()
		for step := range 150 {
			before := l.Clone()
			kind, op := randomOp(rng, l, time.Duration(step)*time.Second)
			ops, err := Decode(Encode([]Op{op}))
			if err != nil {
				t.Fatal(err)
			}
			twin.Apply(ops[0])
			if l.Apply(op) {
				applied[kind]++
			} else if !bytes.Equal(before.Snapshot(), l.Snapshot()) {
				t.Fatalf("seed %d, step %d: a refused %s changed the ledger", seed, step, kind)
			}
			if twin, err = Restore(twin.Snapshot()); err != nil || !bytes.Equal(twin.Snapshot(), l.Snapshot()) {
				t.Fatalf("seed %d, step %d: after %s the replica differs (%v)", seed, step, kind, err)
			}
			for _, link := range l.Links {
				for node := range unit.NodeID(randomEdges) {
					if was := before.Link(link.ID); was != nil && charged(l, node, link.ID) > charged(before, node, link.ID) && !link.fits() {
						t.Fatalf("seed %d, step %d: %s raised n%d on %+v", seed, step, kind, node, link)
					}
				}
			}
		}
	}
	if len(applied) != 15 {
		t.Errorf("only these were ever applied: %v", applied)
	}
}

func charged(l *Ledger, node unit.NodeID, link unit.LinkID) (sum unit.Kbps) {
	for c := range l.charges {
		if c.Node == node {
			sum += c.Total(link).Quota()
		}
	}
	return min(sum, wire.Unknown)
}

func randomOp(rng *rand.Rand, l *Ledger, elapsed time.Duration) (kind string, op Op) {
	node, now, amount := unit.NodeID(rng.IntN(randomEdges)), start.Add(elapsed), unit.Kbps(rng.IntN(500)-50)
	a := l.Account(node)
	if a == nil || rng.IntN(8) == 0 {
		op = checkIn(l, node, unit.IncarnationID(1+rng.IntN(3)), unit.RunID(rng.Uint64()|1))
		r := &op.CheckIn.Request
		r.Claims, r.InDoubt, r.Forfeited = []wire.Claim{{Used: amount, Quota: unit.Kbps(rng.IntN(500))}}, rng.IntN(2) == 0, rng.IntN(3) == 0
		r.Mark.Number = l.Newest(node).Number + unit.RunNumber(rng.IntN(2))
		return "check-in", op
	}
	c, link := caller(l, node), l.Links[rng.IntN(len(l.Links))].ID
	next := adopt(l.Plan.Version+1, capacity-amount)
	next.Adopt.Limits = []Limit{{ID: max(plan.FirstLimit, l.NewestLimit()) + unit.LinkID(rng.IntN(2)), Capacity: 500 + amount}}
	if old := l.NewestLimit(); old != 0 && old != next.Adopt.Limits[0].ID {
		next.Adopt.Dropped = []unit.LinkID{old}
	}
	choices := []struct {
		kind string
		op   Op
	}{
		{"grant", Op{Grant: &Transfer{Caller: c, Link: link, Total: a.Total(link).Granted + amount}}},
		{"return", Op{Return: &Transfer{Caller: c, Link: link, Total: a.Total(link).Returned + amount}}},
		{"renewal", Op{Renew: &Renew{Caller: c, Term: Term{Now: now, Length: time.Second}}}},
		{"reclaim", Op{Reclaim: &Reclaim{Node: node, Horizon: a.Deadline.Horizon, Now: now}}},
		{"lapse", Op{Lapse: &Lapse{Node: node, Now: now}}},
		{"word", attest(c, amount, unit.IncarnationID(rng.IntN(4)), unit.IncarnationID(rng.IntN(4)))},
		{"keep", Op{Keep: &c}},
		{"plan", next},
		{"tick", tick(elapsed)},
		{"accept", Op{Accept: &c}},
		{"list", Op{List: &Listing{Node: node, Run: c.Run, List: wire.BackupList{Change: rng.Uint32N(4), Backups: []wire.Listing{{Node: node + 1}}}}}},
		{"number", Op{TakeNumber: &Numbering{Node: node, Run: c.Run + unit.RunID(rng.IntN(2)), Seen: a.Mark.Number, Heard: c}}},
		{"offer", Op{Offer: &Closing{Keeping: *keeping(c, amount), Term: Term{Now: now}}}},
		{"forfeit", Op{Forfeit: &Forfeit{Node: node, Epoch: c.Epoch}}},
	}
	choice := choices[rng.IntN(len(choices)-3*min(1, rng.IntN(5)))] // The last three silence an edge, so they are rarer.
	return choice.kind, choice.op
}
