package check

import (
	"slices"
	"sync"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// listing is a List in progress, page by page, within one process.
type listing struct {
	first turn
	next  uint64
	owner string
	seen  map[string]bool

	incomplete bool
}

func (c *Checker) listed(o *op, a *call.Answer) {
	if a.Outcome != call.OK {
		return
	}
	p := o.process
	for i := range a.Page.Reservations {
		got := &a.Page.Reservations[i]
		asked := slices.ContainsFunc(o.edge.incarnations, func(in *incarnation) bool { return in.ids[got.ID] != nil })
		if !asked || o.Owner != "" && got.Owner != o.Owner {
			c.Fail(Altered, "n%d lists %q, which nobody asked for", o.edge.id, got.ID)
		}
		r := o.in.reservation(got.ID)
		c.present(o, r, got)
		r.keepVersion(p)
	}
	if o.Cursor == 0 {
		p.listing = &listing{first: o.order, owner: o.Owner, seen: map[string]bool{}}
	}
	l := p.listing
	if l == nil || l.next != o.Cursor || l.owner != o.Owner || a.Page.Incomplete && o.catchingUp() {
		p.listing = nil
		return
	}
	for _, got := range a.Page.Reservations {
		if l.seen[got.ID] && l.covers(o.in.ids[got.ID]) {
			c.Fail(BadAnswer, "n%d lists %s twice", o.edge.id, got.ID)
		}
		l.seen[got.ID] = true
	}
	l.incomplete = l.incomplete || a.Page.Incomplete
	if l.next = a.Page.Next; l.next == 0 {
		p.listing = nil
		c.leftOut(o, l)
	}
}

// catchingUp reports whether the edge could not tell what had expired, or could not name the links of a later plan.
func (o *op) catchingUp() bool { return !o.knewTime || o.plan.Version < o.edge.planned }

// covers reports whether a reservation was admitted before the listing began, and passes its filter.
func (l *listing) covers(r *reservation) bool {
	return r.claim != nil && r.claim.first < l.first && (l.owner == "" || l.owner == r.claim.owner)
}

// leftOut takes a listing as the edge's word that its log has nothing else live, and one that is complete as its word that no tail has.
func (c *Checker) leftOut(o *op, l *listing) {
	now := sync.OnceValue(func() unit.Time { return o.process.node.Edge().Clock.Now }) // Each view counts against the node's step.
	for _, r := range o.in.order {
		switch {
		case l.seen[r.id] || !l.covers(r):
		case l.incomplete && r.claim.expires <= now():
			// It may be overdue, of which the edge says neither that it is live nor that it has ended.
			c.missing(o, r, "is left out of a listing")
		default:
			c.gone(o, r)
		}
	}
	if l.incomplete {
		return
	}
	for _, in := range o.in.earlier() {
		for _, old := range in.order {
			if !l.seen[old.id] && l.covers(old) {
				c.checkDenial(o, o.in.reservation(old.id), "is left out of a complete listing")
			}
		}
	}
}
