package ledger

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Under short_ttl a charge has two deadlines. Only its long allowance of each link lasts to the later one, so it is really two charges,
// and charge.go's rule holds for each. An allowance starts whole, and only its edge's word lowers it. A raise takes nothing from the pool.
// See journal/a-short-horizon.md.

// Shrinks reports whether the charge has a short deadline that comes before its last.
func (c *Charge) Shrinks() bool { return c.Soon != Deadline{} && c.Soon.Horizon < c.Deadline.Horizon }

// ShrinksAt is that deadline's horizon, or zero.
func (c *Charge) ShrinksAt() unit.Time {
	if !c.Shrinks() {
		return 0
	}
	return c.Soon.Horizon
}

// Lasting is how much of a link stays held until the last deadline.
func (c *Charge) Lasting(link unit.LinkID) unit.Kbps {
	t := c.Total(link)
	if !c.Shrinks() {
		return t.Quota()
	}
	return min(t.Quota(), t.Long.Kbps())
}

func (c *Charge) brief(link unit.LinkID, held unit.Kbps) unit.Kbps { return held - c.Lasting(link) }

// Holds reports whether the account has a deadline that has yet to be acted on.
func (a *Account) Holds() bool { return a.Open || len(a.Totals) > 0 }

// putOffSoon never brings a short deadline forward. Once short_ttl is withdrawn it follows the last one, so that the edge needs no allowance.
func (l *Ledger) putOffSoon(c *Charge, t Term) {
	switch {
	case t.Short > 0:
		c.Soon = c.Soon.orLater(l.deadline(Term{Now: t.Now, Length: t.Short}))
	case c.Soon != Deadline{}:
		c.Soon = c.Soon.orLater(c.Deadline)
	}
}

// allow brings one of an allowance's totals up to the edge's.
func (l *Ledger) allow(w *Transfer, totals wire.Allowance) bool {
	a := l.Current(w.Caller)
	if a == nil || a.Soon == (Deadline{}) || l.Link(w.Link) == nil || l.OfferOf(a.Node) != nil {
		return false
	}
	was := a.Total(w.Link).Long
	is := was.OrLater(totals)
	if is == was || is.Kbps() < 0 || is.Kbps() > wire.Unknown {
		return false
	}
	a.Totals[a.openTotal(w.Link)].Long = is
	a.hear(w.Caller)
	if is.Raised > was.Raised {
		l.stamp(a.Node)
	}
	return true
}

// copyAllowances gives a new fence the short deadline and the allowances of the charge that it has been filled from.
func (f *Fence) copyAllowances(of *Charge) {
	if !of.Shrinks() {
		return
	}
	f.Soon = of.Soon
	for i, t := range f.Totals {
		f.Totals[i].Long = wire.AllowanceOf(of.Lasting(t.Link))
	}
}

// takeAllowances comes before an account takes over a fence, so that no part of that ends any sooner.
func (a *Account) takeAllowances(f *Fence) {
	if a.Soon == (Deadline{}) {
		return
	}
	if f.Shrinks() {
		a.Soon = a.Soon.orLater(f.Soon)
	}
	for _, held := range f.amounts(whole) {
		if long := &a.Totals[a.openTotal(held.Link)].Long; long.Kbps() < wire.MaxAmount {
			long.Raised += min(f.Lasting(held.Link), wire.MaxAmount-long.Kbps())
		}
	}
}

// shrink frees all but a charge's allowances, if its short deadline has passed.
func (l *Ledger) shrink(c *Charge, now unit.Time) bool {
	if !c.Shrinks() || !l.lower(c, c.amounts(c.brief), c.Deadline, evidence{kind: outlived, now: now}) {
		return false
	}
	c.Soon = Deadline{}
	return true
}

// lapseFence ends a fence whose last deadline has passed, or of which its short one leaves nothing.
func (l *Ledger) lapseFence(f *Fence, now unit.Time) (changed bool) {
	shrunk, why := l.shrink(&f.Charge, now), evidence{kind: expired, now: now}
	if shrunk && f.Empty() {
		why.kind = outlived
	}
	return l.dropFence(f, why) || shrunk
}

// shrinkAccount also ends the epoch, since the edge's totals no longer hold. The next one begins with what is left,
// which a check-in gives back to the same incarnation, and fences for any other.
func (l *Ledger) shrinkAccount(r *Reclaim) bool {
	a := l.Account(r.Node)
	if a == nil || !a.Open || a.Soon.Horizon != r.Horizon || !l.shrink(&a.Charge, r.Now) {
		return false
	}
	for i, t := range a.Totals {
		a.Totals[i] = Total{Link: t.Link, Granted: t.Quota()}
	}
	a.Totals = slices.DeleteFunc(a.Totals, func(t Total) bool { return t.Granted == 0 })
	a.Open, a.ShrankAt = false, r.Horizon
	a.Epoch++
	return true
}
