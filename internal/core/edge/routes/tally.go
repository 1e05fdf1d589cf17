package routes

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// Enlist counts an entry on its route and its links.
func (rt *Router) Enlist(text []byte, entry *book.Entry) {
	r := rt.RouteOf(entry)
	r.Span.Number = uint32(r.Number)
	before := r.Span.Load()
	rt.Usage.Add(usage.Member{Group: usage.Group(book.GroupOf(text, entry)), Span: r.Span, Rate: entry.Rate, TTL: entry.Expires.Sub(entry.Began)})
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
		rt.Stranded, rt.strandedLoad = rt.Stranded+one, rt.strandedLoad.Plus(r.Span.Load().Minus(before))
	}
	if r.left {
		rt.behind += one
	}
	if r.Move != nil {
		r.Move.add(one, r.Span.Load().Minus(before))
	}
}

// StrandedRate is the bandwidth of the stranded reservations. A group counts once for each of its routes.
func (rt *Router) StrandedRate() unit.Kbps { return rt.strandedLoad.Plain + rt.strandedLoad.Streams }

// MayHaveStranded is false only if no reservation is stranded. Routes that are yet to be bound are not counted.
func (rt *Router) MayHaveStranded() bool { return rt.Stranded > 0 || rt.sweeping }

// RouteOf returns a live entry's route, bound.
func (rt *Router) RouteOf(entry *book.Entry) *Route {
	return rt.bound(rt.Routes.ByNumber[entry.Route])
}

// Hold gives a route a number, and keeps it in the table until LetGo. That must come in the same step.
func (rt *Router) Hold(r *Route) { r.Span.Number = uint32(rt.Routes.pin(r).Number) }

// LetGo undoes Hold.
func (rt *Router) LetGo(r *Route) {
	r.pins--
	rt.Routes.forgetUnused(r)
}

// Tally counts the reservations of one party on each route. The zero Tally is empty.
type Tally struct {
	live   map[*Route]int
	Memory int // Those routes take so many bytes.
}

// Count adds a reservation if one is 1, and takes it away if that is -1.
func (t *Tally) Count(r *Route, one int) {
	if t.live == nil {
		t.live = map[*Route]int{}
	}
	before := t.live[r]
	if before == 0 || before+one == 0 {
		t.Memory += one * r.memory()
	}
	if t.live[r] = before + one; before+one == 0 {
		delete(t.live, r)
	}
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

// CountUnconfirmed counts the reservations that cross a share which is not spendable, or wait for the quota of one.
func (rt *Router) CountUnconfirmed() (count int) {
	for r := range rt.Routes.all {
		switch {
		case slices.ContainsFunc(r.Shares, func(s *quota.Share) bool { return !s.Spendable() || !rt.Quota.Fits(s) }):
			count += r.live
		case slices.ContainsFunc(r.Shares, (*quota.Share).Scarce):
			count += r.live - r.Span.InPart
		}
	}
	return count
}

// Uncovered returns a link on which the edge is not known to be charged for an entry until it expires, or nil.
func (r *Route) Uncovered(entry *book.Entry, overdraws func(*quota.Share) bool) *quota.Share {
	for _, s := range r.Shares {
		if !s.Spendable() || entry.Expires > s.Horizon() || overdraws(s) {
			return s
		}
	}
	return nil
}
