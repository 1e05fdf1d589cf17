package ledger

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file frees the quota of an edge that has gone, before its horizon: on a closed run's offer,
// or on an operator's forfeit.

// Offer is a closed run's word that it needs only some of its quota, and for how long. It stands until another run checks in.
type Offer struct {
	Closing  `pb:"1"`
	At       time.Duration `pb:"2"` // The stopwatch read this when it was made.
	Accepted bool          `pb:"3"`
}

func (l *Ledger) findOffer(node unit.NodeID) (int, bool) {
	return slices.BinarySearchFunc(l.Offers, node, func(o Offer, n unit.NodeID) int { return cmp.Compare(o.Caller.Node, n) })
}

// OfferOf returns an edge's offer, or nil if its current run has not closed.
func (l *Ledger) OfferOf(node unit.NodeID) *Offer {
	if i, ok := l.findOffer(node); ok {
		return &l.Offers[i]
	}
	return nil
}

// offer also records the position of the close, so that no shorter log can take the account over.
func (l *Ledger) offer(k *Closing) bool {
	a := l.Current(k.Caller)
	i, made := l.findOffer(k.Caller.Node)
	if a == nil || made {
		return false
	}
	a.hear(k.Caller)
	a.Lease = Deadline{} // A closed log never goes on alone.
	l.Offers = slices.Insert(l.Offers, i, Offer{Closing: *k, At: l.Stopwatch})
	l.stamp(a.Node)
	return true
}

func (l *Ledger) withdrawOffer(node unit.NodeID) {
	if i, ok := l.findOffer(node); ok {
		l.Offers = slices.Delete(l.Offers, i, i+1)
	}
}

// accept may lower the horizon too. No process acts on the old one any more, and the next run gets a
// new one with its check-in.
func (l *Ledger) accept(node unit.NodeID) bool {
	o := l.OfferOf(node)
	if o == nil || o.Accepted {
		return false
	}
	o.Accepted = true
	a := l.Account(node)
	until := a.Deadline
	if o.Term.Now != 0 {
		until = Deadline{Horizon: o.Term.Now.Add(o.Term.Length), Stopwatch: o.At + o.Term.Length}
	}
	return l.lower(&a.Charge, a.amounts(l.measure(o.Keep).beyond), until, evidence{kind: closed})
}

func (l *Ledger) forfeit(f *Forfeit) bool {
	a := l.Account(f.Node)
	if a == nil && f.Epoch != 0 || a != nil && a.Epoch != f.Epoch {
		return false
	}
	if a != nil && a.Holds() {
		l.endEpoch(a, evidence{kind: attested})
	}
	l.dropFencesOf(f.Node)
	if !slices.Contains(l.Forfeited, f.Node) {
		l.Forfeited = append(l.Forfeited, f.Node)
		l.noteFirstForfeit(f)
	}
	l.stamp(f.Node)
	return true
}

func (l *Ledger) dropFencesOf(node unit.NodeID) {
	for _, f := range slices.Clone(l.FencesOf(node)) {
		l.dropFence(f, evidence{kind: attested})
	}
}
