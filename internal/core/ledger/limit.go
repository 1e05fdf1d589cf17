package ledger

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A class's limit on a link has books of its own, just as a link does. One invariant ties the two
// together: whatever an edge may have admitted under a limit is covered by its quota of that limit,
// even if it admitted it before the limit existed. So a new limit begins with a copy of the link's
// quotas and fences. If those exceed it, it drains like a link whose capacity was lowered.

// Limit is a class's limit as a plan has it.
type Limit struct {
	_        struct{} `cbor:",toarray"`
	ID       unit.LinkID
	Of       unit.LinkID
	Capacity unit.Kbps
}

// NewestLimit returns the highest id of a limit, or zero if there is none.
func (l *Ledger) NewestLimit() unit.LinkID {
	if len(l.Limits) == 0 {
		return 0
	}
	return l.Limits[len(l.Limits)-1].ID
}

// adoptLimits replaces the limits with a list that is sorted by id.
func (l *Ledger) adoptLimits(limits []Limit) {
	kept := make(map[unit.LinkID]bool, len(limits))
	l.Limits = slices.DeleteFunc(slices.Clone(limits), func(m Limit) bool { return !plan.IsLimit(m.ID) || l.Link(m.Of) == nil })
	for _, m := range l.Limits {
		i, ok := l.findLink(m.ID)
		if !ok {
			l.Links = slices.Insert(l.Links, i, &Link{ID: m.ID})
		}
		limit := l.Links[i]
		known := limit.Capacity // No room beyond this is known to be free while edges are awaited.
		if !ok {
			l.seed(limit, m.Of)
			known = limit.Quota + limit.Fenced
		}
		if len(l.Link(m.Of).Awaited) > 0 {
			l.addUnclaimed(m.ID, max(0, m.Capacity-known))
		}
		limit.Capacity, kept[m.ID] = m.Capacity, true
	}
	l.dropLimits(func(id unit.LinkID) bool { return plan.IsLimit(id) && !kept[id] })
	l.settleUnowned()
}

func (l *Ledger) seed(limit *Link, of unit.LinkID) {
	for _, a := range l.Accounts {
		if quota := a.Total(of).Quota(); quota > 0 {
			a.credit(limit, quota)
		}
	}
	for i := range l.Fences {
		f := &l.Fences[i]
		if at := slices.IndexFunc(f.Totals, func(t Total) bool { return t.Link == of }); at >= 0 {
			// Clones of the ledger share a fence's totals, so the list is copied.
			f.Totals = append(slices.Clip(f.Totals), Total{Link: limit.ID, Granted: f.Totals[at].Quota()})
			limit.Fenced += f.Totals[at].Quota()
		}
	}
}

func (l *Ledger) dropLimits(gone func(unit.LinkID) bool) {
	l.Links = slices.DeleteFunc(l.Links, func(k *Link) bool { return gone(k.ID) })
	ended := func(t Total) bool { return gone(t.Link) }
	for _, a := range l.Accounts {
		a.Totals = slices.DeleteFunc(a.Totals, ended)
	}
	for i := range l.Fences {
		l.Fences[i].Totals = slices.DeleteFunc(slices.Clone(l.Fences[i].Totals), ended)
	}
}

// claimLimits gives an edge that has just claimed its links from a refounded steward its part of their limits.
// A limit that the edge names is claimed like a link, since a copy of the link's quota would let it spend
// what it never held. One that it does not name is newer than its plan, and starts as any new limit does.
func (l *Ledger) claimLimits(a *Account, c *CheckIn) {
	for _, m := range l.Limits {
		quota := a.Total(m.Of).Quota()
		if slices.ContainsFunc(c.Request.Claims, func(claim wire.Claim) bool { return claim.Link == m.ID }) {
			quota = min(quota, c.Request.Claim(m.ID, c.Term.Now))
		}
		if quota > 0 {
			a.credit(l.Link(m.ID), quota)
			l.addUnclaimed(m.ID, -quota)
		}
	}
	l.settleUnowned()
}

func (l *Ledger) addUnclaimed(limit unit.LinkID, amount unit.Kbps) {
	sum := max(0, wire.AmountOf(l.Unclaimed, limit)+amount)
	l.dropUnclaimed(limit)
	l.Unclaimed = append(l.Unclaimed, wire.Amount{Link: limit, Kbps: sum})
}

func (l *Ledger) dropUnclaimed(limit unit.LinkID) {
	l.Unclaimed = slices.DeleteFunc(l.Unclaimed, func(a wire.Amount) bool { return a.Link == limit })
}

// settleUnowned works out how much of each limit a refounded steward keeps for the edges that it awaits.
// It keeps all that nobody has claimed, since they may hold more than a capacity that has been lowered.
// It also keeps at least as much as of the link, since they may not know of the limit.
func (l *Ledger) settleUnowned() {
	for _, m := range l.Limits {
		if len(l.Link(m.Of).Awaited) == 0 {
			l.dropUnclaimed(m.ID)
		}
		l.Link(m.ID).Unowned = max(wire.AmountOf(l.Unclaimed, m.ID), l.Link(m.Of).Unowned)
	}
}
