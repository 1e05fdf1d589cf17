package ledger

import "slices"

// adopt sets capacities. A lower one takes nothing from anybody: it only empties the pool.
// The first plan of a refounded steward fences every link whole.
func (l *Ledger) adopt(a *Adopt) bool {
	if !a.Plan.After(l.Plan) {
		return false
	}
	l.Plan = a.Plan
	for _, s := range a.Links {
		i, ok := l.findLink(s.Link)
		if !ok {
			l.Links = slices.Insert(l.Links, i, &Link{ID: s.Link, Awaited: slices.Clone(s.Awaited)})
		}
		link := l.Links[i]
		if len(link.Awaited) > 0 {
			// The old ledger may have been draining from a higher capacity, so a raise is no news of free room.
			link.Unowned += max(0, s.Capacity-link.Capacity)
		}
		link.Capacity = s.Capacity
	}
	l.adoptLimits(a.Limits)
	if a.Term.Length > 0 {
		l.extend(&l.Unowned, a.Term)
	}
	return true
}

// claim gives an edge that reports to a refounded steward the quota that it holds. A link's
// fence lifts once all who might use it have reported, and none of them has lost a disk.
func (l *Ledger) claim(a *Account, c *CheckIn) {
	for _, link := range l.Links {
		i := slices.Index(link.Awaited, c.Node)
		if i < 0 {
			continue
		}
		if held := c.Request.Claim(link.ID, c.Term.Now); held > 0 {
			a.credit(link, held)
			link.Unowned = max(0, link.Unowned-held)
			a.Deadline = l.Unowned // What the edge uses was admitted under the old horizons.
		}
		if !c.Request.InDoubt {
			link.Awaited = slices.Delete(link.Awaited, i, i+1)
		}
		if len(link.Awaited) == 0 {
			link.Unowned = 0
		}
	}
}
