package routes

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// Enlist counts an entry on its route and its links.
func (rt *Router) Enlist(text []byte, entry *book.Entry) {
	r := rt.RouteOf(entry)
	r.Span.Number = uint32(r.Number)
	before := r.Span.Load()
	_, name, _ := book.Split(text, entry)
	rt.Usage.Add(usage.Member{Group: GroupKey(name), Span: r.Span, Rate: entry.Rate})
	rt.tally(r, entry, 1, before)
}

// Delist undoes enlist, for an entry that is still in the book.
func (rt *Router) Delist(was usage.Member, entry *book.Entry) {
	r := rt.RouteOf(entry)
	before := r.Span.Load()
	rt.Usage.Remove(was)
	rt.tally(r, entry, -1, before)
	if r.live == 0 {
		r.Move = nil
	}
	rt.Routes.forgetUnused(r)
}

// tally adds or takes away one entry in the counts, once its route's load has changed from what it was before.
func (rt *Router) tally(r *Route, entry *book.Entry, one int, before usage.Load) {
	cost := work.Cost(len(r.Shares)) * work.Glance
	if entry.GroupLen > 0 {
		cost *= 2 * work.Lookup
	}
	rt.Pacer.Spend(cost)
	r.live += one
	if entry.Stranded {
		r.stranded += one
	}
	if r.Astray {
		rt.Stranded += one
	}
	if r.Move != nil {
		r.Move.add(one, r.Span.Load().Minus(before))
	}
}

// RouteOf returns a live entry's route, bound.
func (rt *Router) RouteOf(entry *book.Entry) *Route {
	return rt.bound(rt.Routes.ByNumber[entry.Route])
}

// GroupKey is zero for an empty name.
func GroupKey(name []byte) usage.Group {
	if len(name) == 0 {
		return usage.Group{}
	}
	return usage.GroupNamed(name)
}

// Uses returns a page of what the edge's routes carry, from a cursor that is zero at first.
func (rt *Router) Uses(cursor int) view.Uses {
	const pageSize = 1000
	routes := rt.Routes.ByNumber[min(max(cursor, 0), len(rt.Routes.ByNumber)):]
	page := view.Uses{Streams: rt.Usage.Streams()}
	if len(routes) > pageSize {
		routes, page.Next = routes[:pageSize], max(cursor, 0)+pageSize
	}
	for _, r := range routes {
		if r != nil && r.live > 0 {
			rt.Pacer.Spend(work.Lookup)
			load := r.Span.Load()
			page.Routes = append(page.Routes, view.Use{Path: r.Path, Class: r.Class, Links: r.Links, Count: r.live, Plain: load.Plain, Streams: load.Streams})
		}
	}
	return page
}

// CountUnconfirmed counts the reservations that cross a share which is overdrawn, or not checked in.
func (rt *Router) CountUnconfirmed() (count int) {
	for r := range rt.Routes.all {
		if slices.ContainsFunc(r.Shares, func(s *quota.Share) bool { return !s.CheckedIn() || s.Overdrawn() }) {
			count += r.live
		}
	}
	return count
}

// Uncovered returns a link on which the edge is not known to be charged for an entry until it expires, or nil.
func (r *Route) Uncovered(entry *book.Entry) *quota.Share {
	for _, s := range r.Shares {
		if !s.CheckedIn() || entry.Expires > s.Horizon() || s.Overdrawn() {
			return s
		}
	}
	return nil
}
