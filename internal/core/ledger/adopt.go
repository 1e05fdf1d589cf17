package ledger

import (
	"maps"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// adopt sets capacities. A lower one takes nothing from anybody: it only empties the pool.
// A refounded steward's first plan gives every edge that may hold anything a fence of unknown amount.
func (l *Ledger) adopt(a *Adopt) bool {
	converts := a.Plan == l.Plan && l.unconverted() && a.Features >= plan.BaseFeatures
	if !a.Plan.After(l.Plan) && !converts || l.Begun.After(a.Plan) {
		return false
	}
	first, awaited := len(l.Links) == 0, map[unit.NodeID][]unit.LinkID{}
	if l.Begun = a.Plan; !converts || !a.More { // The last piece ends a conversion.
		l.Features = max(l.Features, a.Features)
	}
	if !a.More {
		l.Plan, l.Claims = a.Plan, slices.DeleteFunc(l.Claims, l.settled)
	}
	for _, s := range a.Links {
		link, _ := l.setCapacity(s.Link, s.Link, s.Capacity)
		l.rename(link, s.Naming)
		for _, node := range s.Awaited {
			awaited[node] = append(awaited[node], s.Link)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(awaited)) {
		l.fenceUnknown(node, awaited[node], a.Term)
	}
	for _, debt := range a.Debts {
		l.fenceDebt(debt, a.Term)
	}
	for _, limit := range l.setLimits(a.Limits) {
		limit.Lowered = limit.Unknown > 0 && !first // The class was free to take the whole link until now.
	}
	if len(a.Dropped) > 0 {
		l.dropLimits(a.Dropped)
	}
	return true
}

// unconverted reports whether the books are from before plan.BaseFeatures. A leader converts them by adopting their plan again.
// Replicas stop at different entries, so those before that one keep the rules under which they were written.
func (l *Ledger) unconverted() bool { return l.Features < plan.BaseFeatures }

// setCapacity opens a link's books if it has none, and reports whether it did.
func (l *Ledger) setCapacity(id, of unit.LinkID, capacity unit.Kbps) (link *Link, opened bool) {
	i, known := l.findLink(id)
	if !known {
		l.Links = slices.Insert(l.Links, i, &Link{ID: id, Of: of})
	}
	link = l.Links[i]
	link.Lowered = link.Lowered || link.Unknown > 0 && capacity < link.Capacity
	link.Capacity = capacity
	return link, !known
}

// setLimits returns the limits that are new. Whatever holds a link may be of any class, so a new
// limit starts with a copy of each charge on its link. If those exceed it, it drains.
func (l *Ledger) setLimits(limits []Limit) (added []*Link) {
	for _, m := range limits {
		if !plan.IsLimit(m.ID) || plan.IsLimit(m.Of) || l.Link(m.Of) == nil {
			continue
		}
		if limit, opened := l.setCapacity(m.ID, m.Of, m.Capacity); opened {
			added = append(added, limit)
		}
	}
	for c := range l.charges {
		var copies []wire.Amount
		for _, limit := range added {
			if held := c.Total(limit.Of).Quota(); held > 0 {
				copies = append(copies, wire.Amount{Link: limit.ID, Kbps: held})
			}
		}
		if len(copies) > 0 {
			l.raise(c, copies, c.Deadline, c)
		}
		for _, m := range copies {
			c.Totals[c.openTotal(m.Link)].Long = c.Total(l.Link(m.Link).Of).Long
		}
	}
	return added
}

// dropLimits forgets limits, and so what is charged to them.
func (l *Ledger) dropLimits(sorted []unit.LinkID) {
	gone := func(id unit.LinkID) bool {
		_, listed := slices.BinarySearch(sorted, id)
		return listed && plan.IsLimit(id)
	}
	l.Links = slices.DeleteFunc(l.Links, func(k *Link) bool { return gone(k.ID) })
	for c := range l.charges {
		c.Totals = slices.DeleteFunc(c.Totals, func(t Total) bool { return gone(t.Link) })
	}
	l.Fences = slices.DeleteFunc(l.Fences, func(f *Fence) bool { return len(f.Totals) == 0 })
}
