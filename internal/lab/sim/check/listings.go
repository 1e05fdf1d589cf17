package check

import (
	"slices"

	"headroom/internal/core/call"
)

// listing is a List in progress, page by page, within one process.
type listing struct {
	first turn
	next  uint64
	owner string
	seen  map[string]bool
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
	if l == nil || l.next != o.Cursor || l.owner != o.Owner || a.Page.Incomplete {
		p.listing = nil
		return
	}
	for _, got := range a.Page.Reservations {
		if l.seen[got.ID] && l.covers(o.in.ids[got.ID]) {
			c.Fail(BadAnswer, "n%d lists %s twice", o.edge.id, got.ID)
		}
		l.seen[got.ID] = true
	}
	if l.next = a.Page.Next; l.next == 0 {
		p.listing = nil
		c.leftOut(o, l)
	}
}

// covers reports whether a reservation was admitted before the listing began, and passes its filter.
func (l *listing) covers(r *reservation) bool {
	return r.claim != nil && r.claim.first < l.first && (l.owner == "" || l.owner == r.claim.owner)
}

// leftOut takes a whole listing as the edge's word that nothing else is live.
func (c *Checker) leftOut(o *op, l *listing) {
	for _, in := range append(slices.Clone(o.in.earlier()), o.in) {
		for _, old := range in.order {
			if l.seen[old.id] || !l.covers(old) {
				continue
			}
			if r := o.in.reservation(old.id); r == old || r.claim == nil {
				c.absent(o, r)
			}
		}
	}
}
