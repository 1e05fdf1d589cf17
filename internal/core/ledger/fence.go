package ledger

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A fence begins when a new incarnation checks in, or when a steward is refounded. It is never merged
// with another. It ends at its deadline, or on an operator's word that names it.
//
// A stray fence is on a link that its edge does not know it holds, since a plan has forgotten that. The edge could
// neither list its use nor return its quota. So it is not told of the fence, which only a forfeit ends early.

// FencesOf returns an edge's fences, oldest first. The list is valid until the next operation.
func (l *Ledger) FencesOf(node unit.NodeID) []*Fence {
	from, to := l.findFences(node)
	return l.Fences[from:to:to]
}

func (l *Ledger) findFences(node unit.NodeID) (from, to int) {
	from, _ = slices.BinarySearchFunc(l.Fences, node, func(f *Fence, n unit.NodeID) int { return cmp.Compare(f.Node, n) })
	to = from
	for to < len(l.Fences) && l.Fences[to].Node == node {
		to++
	}
	return from, to
}

// RefoundingFence returns the fence for all that an edge admitted under earlier generations, or nil.
func (l *Ledger) RefoundingFence(node unit.NodeID) *Fence {
	if fences := l.FencesOf(node); len(fences) > 0 && fences[0].Name == wire.BeforeRefounding {
		return fences[0]
	}
	return nil
}

// addFence makes a fence of all that a charge holds, unless that is nothing.
func (l *Ledger) addFence(name unit.IncarnationID, of *Charge) {
	l.fill(&Fence{Name: name}, of, of.amounts(whole))
}

// fill books a new fence with some of what a charge holds, unless that is nothing.
func (l *Ledger) fill(f *Fence, of *Charge, held []wire.Amount) {
	if len(held) > 0 {
		f.Charge = Charge{Node: of.Node, Fence: true, Renewed: of.Renewed, Lease: of.Lease}
		l.raise(&f.Charge, held, of.Deadline, of)
		f.copyAllowances(of)
		_, end := l.findFences(f.Node)
		l.Fences = slices.Insert(l.Fences, end, f)
	}
}

func (l *Ledger) dropFence(f *Fence, why evidence) bool {
	if !l.empty(&f.Charge, why) {
		return false
	}
	from, _ := l.findFences(f.Node)
	at := from + slices.Index(l.Fences[from:], f)
	l.Fences = slices.Delete(l.Fences, at, at+1)
	return true
}

// fence ends the epoch of an account whose edge has begun another incarnation. Nobody knows how its quota was
// last spent, so all of it stays held.
func (l *Ledger) fence(a *Account) {
	l.addFence(a.Mark.Incarnation, &a.Charge)
	l.endEpoch(a, evidence{kind: moved})
}

// fenceUnknown charges an edge that an earlier generation may have granted anything of some links.
func (l *Ledger) fenceUnknown(node unit.NodeID, links []unit.LinkID, t Term) {
	anything := Charge{Node: node, Deadline: l.deadline(t), Lease: l.lease(t)}
	for _, link := range links {
		anything.Totals = append(anything.Totals, Total{Link: link, Granted: wire.Unknown})
	}
	l.addFence(wire.BeforeRefounding, &anything)
}

// declare takes an edge's word, at its first check-in with a refounded steward, for what it holds.
// That replaces its fence, unless it may have admitted more than it knows.
func (l *Ledger) declare(a *Account, c *CheckIn) {
	f := l.RefoundingFence(c.Node)
	if f == nil {
		return
	}
	held := l.measure(c.Request.Held(c.Term.Now))
	l.raise(&a.Charge, f.amounts(held.upTo), a.Deadline, &f.Charge)
	for _, id := range c.Request.Draining {
		if f.Total(id).Quota() == wire.Unknown {
			l.Link(id).Lowered = true
		}
	}
	if !c.Request.InDoubt {
		l.dropFence(f, evidence{kind: moved})
	} else if c.Outlasts {
		l.raise(&f.Charge, nil, l.deadline(c.Term), fromPool)
	}
}

func (l *Ledger) lapse(due Lapse) (changed bool) {
	for _, f := range slices.Clone(l.FencesOf(due.Node)) {
		changed = l.lapseFence(f, due.Now) || changed
	}
	return changed
}

// attest takes an operator's word that nothing under the named fences is in use but what the running edge has in its book.
// Each then becomes that edge's quota. A refounding's fence has no amount to give, so it only shrinks to what the edge
// lists: that may have been returned long ago and be another's by now, so it has yet to fit.
func (l *Ledger) attest(w *Attestation) (changed bool) {
	a := l.Current(w.Caller)
	if a == nil || l.OfferOf(a.Node) != nil {
		return false
	}
	fences := slices.Clone(l.FencesOf(a.Node))
	for _, f := range slices.Backward(fences) {
		switch {
		case !slices.Contains(w.Fences, f.Name):
		case f.Stray:
		case f.Name == wire.BeforeRefounding:
			spare := f.amounts(l.measure(w.Keep).beyond)
			changed = len(spare) > 0 && l.lower(&f.Charge, spare, f.Deadline, evidence{kind: attested}) || changed
		default:
			l.splitOff(f, w.Strays)
			a.takeAllowances(f)
			l.raise(&a.Charge, f.amounts(whole), a.Deadline, &f.Charge)
			l.dropFence(f, evidence{kind: attested})
			changed = true
		}
	}
	return changed
}

// splitOff moves what a fence holds of some links and their limits to a stray one.
func (l *Ledger) splitOff(f *Fence, links []unit.LinkID) {
	part := slices.DeleteFunc(f.amounts(whole), func(m wire.Amount) bool { return !slices.Contains(links, l.Link(m.Link).Of) })
	l.fill(&Fence{Name: f.Name, Stray: true}, &f.Charge, part)
	l.lower(&f.Charge, part, f.Deadline, evidence{kind: moved})
}

// keep turns what is left of a refounding's fence into quota, once every charge on its links is known and fits.
func (l *Ledger) keep(c Caller) bool {
	a, f := l.Current(c), l.RefoundingFence(c.Node)
	if a == nil || f == nil || l.OfferOf(a.Node) != nil {
		return false
	}
	if slices.ContainsFunc(f.Totals, func(t Total) bool { return t.Quota() > 0 && !l.Link(t.Link).fits() }) {
		return false
	}
	kept, until := f.amounts(whole), a.Deadline
	if len(kept) > 0 {
		until = f.Deadline
	}
	a.takeAllowances(f)
	l.dropFence(f, evidence{kind: moved})
	return l.raise(&a.Charge, kept, until, fromPool)
}

// needs is an edge's word for how much it needs of each link and limit.
type needs map[unit.LinkID]unit.Kbps

// measure reads an edge's list. A limit that the list leaves out may be newer than the edge's plan,
// so it is needed as much as its link.
func (l *Ledger) measure(list []wire.Amount) needs {
	n := make(needs, len(list))
	for _, a := range list {
		n[a.Link] = min(max(a.Kbps, 0), wire.MaxAmount)
	}
	for _, limit := range l.Limits() {
		if _, listed := n[limit.ID]; !listed && n[limit.Of] > 0 {
			n[limit.ID] = n[limit.Of]
		}
	}
	return n
}

func (n needs) upTo(link unit.LinkID, held unit.Kbps) unit.Kbps { return min(held, n[link]) }

func (n needs) beyond(link unit.LinkID, held unit.Kbps) unit.Kbps { return held - n[link] }
