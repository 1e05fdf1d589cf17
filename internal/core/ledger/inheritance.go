package ledger

import (
	"slices"

	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Inheritance is what the replicas that outlived a steward's last generation knew. It is in a founder's first snapshot, and so
// on disk before the first election. No operation reads it, since two founders may have been told different things: a leader proposes what it holds.
type Inheritance struct {
	States   []wire.LinkState  `pb:"1"`
	Forfeits []lineage.LastRun `pb:"2"`
	Runs     []lineage.LastRun `pb:"3"` // Each edge's account had got this far. They are sorted by edge.
	Debts    Debts             `pb:"4" since:"6"`

	// Secret is the same for all the founders of a steward, so books that go back to their founding take it again.
	Secret proof.Secret `pb:"40" since:"7"`

	Keys []EdgeKey `pb:"41" since:"7"`
}

// EdgeKey is what a start without a disk checks its edge's copies with.
type EdgeKey struct {
	Node unit.NodeID `pb:"1" since:"7"`
	Key  wire.LogKey `pb:"2" since:"7"`

	// A private key lasts for as long as the Generation that has committed it. A later one may have lacked it, and its edge then drawn another.
	Generation unit.Generation `pb:"3" since:"7"`
}

// KeyOf returns an edge's key, or nil.
func (i Inheritance) KeyOf(node unit.NodeID) *wire.LogKey {
	if at := slices.IndexFunc(i.Keys, func(k EdgeKey) bool { return k.Node == node }); at >= 0 {
		return &i.Keys[at].Key
	}
	return nil
}

// Debts is what some books still charged. A plan says that longer horizons have lapsed, retires an edge or forgets a link, because
// books once showed that. If the fleet has gone back since, its books say otherwise, and a refounding must go by them too.
type Debts struct {
	Applied uint64    `pb:"1" since:"6"` // Of two survivors, the one with more is right.
	Until   unit.Time `pb:"2" since:"6"` // No charge lasts longer.
	Fences  []*Fence  `pb:"3" since:"6"` // There is one for each charge.

	Claims  []Claim       `pb:"4" since:"7"` // The charges may be for these links.
	Arrears []plan.Arrear `pb:"5" since:"7"` // OverlookedBy puts these in place of the claims.
}

// OverlookedBy leaves out what edges were charged on links of which a plan lists them as holders, since a refounding fences that anyway.
func (d Debts) OverlookedBy(p *plan.Plan) Debts {
	all := d.Fences
	d.Fences, d.Claims, d.Arrears = nil, nil, d.arrearsUnder(p)
	for _, f := range cloneEach(all) {
		if !p.Retired(f.Node) {
			f.Totals = slices.DeleteFunc(slices.Clone(f.Totals), func(t Total) bool { return int(t.Link) >= len(p.Links) || p.MayHold(f.Node, t.Link) })
		}
		if !f.Empty() {
			d.Fences = append(d.Fences, f)
		}
	}
	return d
}

// Legacy returns what a later generation needs to know of the edges.
func (l *Ledger) Legacy() Inheritance {
	legacy := Inheritance{Forfeits: l.Forfeits(), Runs: l.LastRuns()}
	for _, r := range l.Registers {
		if key := r.List.Key; key != nil && key.Private {
			legacy.Keys = append(legacy.Keys, EdgeKey{r.Node, *key, l.Newest(r.Node).Number.Generation()})
		}
	}
	d := &legacy.Debts
	d.Applied, d.Claims = l.Applied, l.allClaims()
	add := func(name unit.IncarnationID, c *Charge, stray bool) {
		if !c.Empty() {
			f := &Fence{Charge: Charge{Node: c.Node, Deadline: c.Deadline, Totals: slices.Clone(c.Totals)}, Name: name, Stray: stray}
			d.Until, d.Fences = max(d.Until, c.Deadline.Horizon), append(d.Fences, f)
		}
	}
	for _, f := range l.Fences {
		add(f.Name, &f.Charge, f.Stray)
	}
	for _, a := range l.Accounts {
		add(a.Mark.Incarnation, &a.Charge, false)
	}
	return legacy
}

// fenceDebt charges what earlier books did, for as long as is left of that. It may be of any class, so it counts toward its links' limits too.
func (l *Ledger) fenceDebt(f *Fence, t Term) {
	left := f.Deadline.Horizon.Sub(t.Now)
	if left <= -Allowance {
		return
	}
	totals := slices.DeleteFunc(slices.Clone(f.Totals), func(t Total) bool { return l.Link(t.Link) == nil })
	for _, limit := range l.Limits() {
		totals = append(totals, Total{Link: limit.ID, Granted: f.Total(limit.Of).Quota()})
	}
	owed := &Charge{Node: f.Node, Deadline: l.deadline(Term{Now: t.Now, Length: left}), Lease: l.lease(t), Totals: totals}
	l.fill(&Fence{Name: f.Name, Stray: f.Stray}, owed, owed.amounts(whole))
}

// Snapshot encodes a ledger that holds nothing else.
func (i Inheritance) Snapshot() []byte {
	l := New()
	l.Inherited = i
	return l.Snapshot()
}

// Remains returns a snapshot that holds only the Legacy of another and of the entries after it.
// It is empty if no edge is known, or if the ledger cannot be read.
func Remains(snapshot []byte, entries [][]byte) []byte {
	l := New()
	if len(snapshot) > 0 {
		var err error
		if l, err = Restore(snapshot); err != nil {
			return nil
		}
	}
	for _, entry := range entries {
		ops, err := Decode(entry)
		if err != nil {
			return nil
		}
		for _, op := range ops {
			l.Apply(op)
		}
	}
	if kept := l.Legacy(); len(kept.Forfeits)+len(kept.Runs) > 0 {
		return kept.Snapshot()
	}
	return nil
}

// KeptIn returns what Remains has kept.
func KeptIn(remains []byte) Inheritance {
	if len(remains) == 0 {
		return Inheritance{}
	}
	l, err := Restore(remains)
	if err != nil {
		return Inheritance{}
	}
	return l.Inherited
}
