package ledger

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file holds the three ways in which quota comes back before its horizon without a return:
// a closed run's offer, an operator's end of a fence, and an operator's forfeit of a dead edge.

// Offer is a closed run's word that it needs only some of its quota, and for how long. It stands until another run checks in.
type Offer struct {
	Closing
	At       time.Duration // The stopwatch read this when it was made.
	Accepted bool
}

// OfferOf returns an edge's offer, or nil if its current run has not closed.
func (l *Ledger) OfferOf(node unit.NodeID) *Offer {
	if i := slices.IndexFunc(l.Offers, func(o Offer) bool { return o.Caller.Node == node }); i >= 0 {
		return &l.Offers[i]
	}
	return nil
}

// offer also records the position of the close, so that no shorter log can take the account over.
func (l *Ledger) offer(k *Closing) bool {
	a := l.Current(k.Caller)
	if a == nil || l.OfferOf(a.Node) != nil {
		return false
	}
	a.Mark.Pos = max(a.Mark.Pos, k.Caller.Pos)
	l.Offers = append(l.Offers, Offer{Closing: *k, At: l.Stopwatch})
	return true
}

func (l *Ledger) withdrawOffer(node unit.NodeID) {
	l.Offers = slices.DeleteFunc(l.Offers, func(o Offer) bool { return o.Caller.Node == node })
}

func (l *Ledger) accept(node unit.NodeID) bool {
	o := l.OfferOf(node)
	if o == nil || o.Accepted {
		return false
	}
	o.Accepted = true
	a := l.Account(node)
	for i := range a.Totals {
		t := &a.Totals[i]
		l.debit(t, max(0, t.Quota()-l.needed(o.Keep, t.Link)))
	}
	// This is the one place where a horizon is lowered. No process acts on the old one any more,
	// and the next run gets a new one with its check-in.
	if o.Term.Now != 0 {
		a.Deadline.Horizon = min(a.Deadline.Horizon, o.Term.Now.Add(o.Term.Length))
		a.Deadline.Stopwatch = min(a.Deadline.Stopwatch, o.At+o.Term.Length)
	}
	return true
}

// FencesOf returns when an edge's last fence ends, which is zero if it has none, and what they hold.
func (l *Ledger) FencesOf(node unit.NodeID) (until unit.Time, held []wire.Amount) {
	for _, f := range l.Fences {
		if f.Node != node {
			continue
		}
		until = max(until, f.Deadline.Horizon)
		for _, t := range f.Totals {
			held = append(held, wire.Amount{Link: t.Link, Kbps: t.Quota()})
		}
	}
	for _, link := range l.Links {
		if l.Unowned.Horizon != 0 && l.awaits(link.ID, node) {
			until, held = max(until, l.Unowned.Horizon), append(held, wire.Amount{Link: link.ID, Kbps: link.Unowned})
		}
	}
	return until, held
}

// Awaited lists the edges for which a refounded steward keeps links fenced, sorted.
func (l *Ledger) Awaited() (nodes []unit.NodeID) {
	for _, link := range l.Links {
		nodes = append(nodes, link.Awaited...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// awaits reports whether a refounded steward keeps a link, or the link of a limit, fenced for an edge.
func (l *Ledger) awaits(id unit.LinkID, node unit.NodeID) bool {
	return slices.Contains(l.Link(l.linkOf(id)).Awaited, node)
}

// KeepsUnowned reports whether an order would keep part of a refounded steward's fence. What an edge
// restored may have ended long ago and be another's by now, so only Lift can carry that out.
func (l *Ledger) KeepsUnowned(k *Keeping) bool {
	return slices.ContainsFunc(l.Links, func(link *Link) bool {
		return slices.Contains(link.Awaited, k.Caller.Node) && wire.AmountOf(k.Keep, link.ID) > 0
	})
}

// unfence never credits more than the edge's own fences held, so it takes nothing from the pool.
func (l *Ledger) unfence(k *Keeping) bool {
	a := l.Current(k.Caller)
	until, held := l.FencesOf(k.Caller.Node)
	if a == nil || until == 0 || l.KeepsUnowned(k) {
		return false
	}
	l.dropFences(a.Node)
	for _, link := range l.Links {
		if kept := min(l.needed(k.Keep, link.ID), wire.AmountOf(held, link.ID)); kept > 0 {
			a.credit(link, kept)
		}
	}
	return true
}

// lift ends every fence of the awaited edges, if all that they keep fits in what was fenced.
func (l *Ledger) lift(orders []Keeping) bool {
	current := func(k Keeping, node unit.NodeID) bool { return k.Caller.Node == node && l.Current(k.Caller) != nil }
	if len(orders) == 0 || !slices.EqualFunc(orders, l.Awaited(), current) {
		return false
	}
	after := l.Clone()
	for _, k := range orders {
		after.dropFences(k.Caller.Node)
	}
	for i, link := range after.Links {
		for _, k := range orders {
			if kept := l.needed(k.Keep, link.ID); kept > 0 {
				after.Account(k.Caller.Node).credit(link, kept)
			}
		}
		if was := l.Links[i]; link.Quota+link.Fenced > max(link.Capacity, was.Quota+was.Fenced) {
			return false
		}
	}
	// A leader holds pointers to the links and accounts, so they are changed in place.
	for i, link := range after.Links {
		*l.Links[i] = *link
	}
	for i, a := range after.Accounts {
		*l.Accounts[i] = *a
	}
	l.Fences = after.Fences
	return true
}

// dropFences frees all that is fenced for an edge.
func (l *Ledger) dropFences(node unit.NodeID) {
	l.endFences(func(f Fence) bool { return f.Node == node })
	for _, link := range l.Links {
		if link.Awaited = slices.DeleteFunc(link.Awaited, func(n unit.NodeID) bool { return n == node }); len(link.Awaited) == 0 {
			link.Unowned = 0
		}
	}
	l.settleUnowned()
}

func (l *Ledger) forfeit(f *Forfeit) bool {
	a := l.Account(f.Node)
	if a == nil && f.Epoch != 0 || a != nil && a.Epoch != f.Epoch {
		return false
	}
	if a != nil && a.Open {
		l.endEpoch(a)
	}
	l.dropFences(f.Node)
	if !slices.Contains(l.Forfeited, f.Node) {
		l.Forfeited = append(l.Forfeited, f.Node)
	}
	return true
}

// needed returns what a list keeps of a link. A class's limit that the list does not name may be
// newer than the edge's plan, so it counts as needed as much as its link.
func (l *Ledger) needed(keep []wire.Amount, id unit.LinkID) unit.Kbps {
	if !slices.ContainsFunc(keep, func(a wire.Amount) bool { return a.Link == id }) {
		id = l.linkOf(id)
	}
	return wire.AmountOf(keep, id)
}

// linkOf returns the link that a limit is on, or the link itself.
func (l *Ledger) linkOf(id unit.LinkID) unit.LinkID {
	if i := slices.IndexFunc(l.Limits, func(m Limit) bool { return m.ID == id }); i >= 0 {
		return l.Limits[i].Of
	}
	return id
}
