package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// enlist counts an entry on its route and its links.
func (rt *router) enlist(text []byte, entry *book.Entry) {
	r := rt.routeOf(entry)
	r.span.Number = uint32(r.number)
	before := r.span.Load()
	_, name, _ := book.Split(text, entry)
	rt.usage.Add(usage.Member{Group: groupKey(name), Span: r.span, Rate: entry.Rate})
	rt.tally(r, entry, 1, before)
}

// delist undoes enlist, for an entry that is still in the book.
func (rt *router) delist(was usage.Member, entry *book.Entry) {
	r := rt.routeOf(entry)
	before := r.span.Load()
	rt.usage.Remove(was)
	rt.tally(r, entry, -1, before)
	if r.live == 0 {
		r.move = nil
	}
	rt.routes.forgetUnused(r)
}

// tally adds or takes away one entry in the counts, once its route's load has changed from what it was before.
func (rt *router) tally(r *route, entry *book.Entry, one int, before usage.Load) {
	cost := work.Cost(len(r.shares)) * work.Glance
	if entry.GroupLen > 0 {
		cost *= 2 * work.Lookup
	}
	rt.pacer.Spend(cost)
	r.live += one
	if entry.Stranded {
		r.stranded += one
	}
	if r.astray {
		rt.stranded += one
	}
	if r.move != nil {
		r.move.add(one, r.span.Load().Minus(before))
	}
}

// routeOf returns a live entry's route, bound.
func (rt *router) routeOf(entry *book.Entry) *route {
	return rt.bound(rt.routes.byNumber[entry.Route])
}

// groupKey is zero for an empty name.
func groupKey(name []byte) usage.Group {
	if len(name) == 0 {
		return usage.Group{}
	}
	return usage.GroupNamed(name)
}

// uses returns a page of what the edge's routes carry, from a cursor that is zero at first.
func (rt *router) uses(cursor int) view.Uses {
	const pageSize = 1000
	routes := rt.routes.byNumber[min(max(cursor, 0), len(rt.routes.byNumber)):]
	page := view.Uses{Streams: rt.usage.Streams()}
	if len(routes) > pageSize {
		routes, page.Next = routes[:pageSize], max(cursor, 0)+pageSize
	}
	for _, r := range routes {
		if r != nil && r.live > 0 {
			rt.pacer.Spend(work.Lookup)
			load := r.span.Load()
			page.Routes = append(page.Routes, view.Use{Path: r.Path, Class: r.Class, Links: r.Links, Count: r.live, Plain: load.Plain, Streams: load.Streams})
		}
	}
	return page
}

// countUnconfirmed counts the reservations that cross a share which is overdrawn, or not checked in.
func (rt *router) countUnconfirmed() (count int) {
	for r := range rt.routes.all {
		if slices.ContainsFunc(r.shares, func(s *share) bool { return !s.checkedIn() || s.overdrawn() }) {
			count += r.live
		}
	}
	return count
}

// uncovered returns a link on which the edge is not known to be charged for an entry until it expires, or nil.
func (r *route) uncovered(entry *book.Entry) *share {
	for _, s := range r.shares {
		if !s.checkedIn() || entry.Expires > s.horizon() || s.overdrawn() {
			return s
		}
	}
	return nil
}
