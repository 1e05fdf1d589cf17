package steward

import (
	"maps"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps room for the reservations that edges have yet to move, whose classes are known. The room stays in the pool
// until its edge asks for it, and the policy serves that before any request.
//
// From the first class that does not fit, nothing is withheld. The edges are barred from new reservations of that class and the
// later ones instead, so what is free goes to the moves that fit it, and to more important requests.

// A link counts as full for a class once no more than this is left for those before it.
const importantRoom = 5 * plan.Percent

// arrivals is what has yet to move onto a link or under a limit. Each figure is for a class and those before it.
type arrivals struct {
	all, unasked [plan.MaxClasses]unit.Kbps
}

func (a *arrivals) add(part arrivals, sign unit.Kbps) {
	for rank := range a.all {
		a.all[rank] += sign * part.all[rank]
		a.unasked[rank] += sign * part.unasked[rank]
	}
}

// expect replaces all of an edge's arrivals. It takes no word about a link that the edge could not use.
func (l *leader) expect(s *session, known []wire.Arrival) {
	gone := maps.Clone(s.arrivals)
	for _, a := range known {
		l.site.Pacer.Spend(2 * work.Lookup)
		if of, exists := l.linkOf(a.Link); exists && l.plan.MayHold(s.node, of) {
			delete(gone, a.Link)
			l.setArrivals(s, a.Link, a.UpTo)
		}
	}
	for _, link := range slices.Sorted(maps.Keys(gone)) {
		l.setArrivals(s, link, nil)
	}
}

// linkOf returns the link that an id names, or that its limit is on, if that is this steward's.
func (l *leader) linkOf(id unit.LinkID) (_ unit.LinkID, exists bool) {
	if limit := l.plan.Limit(id); limit != nil {
		id = limit.Link
	}
	return id, int(id) < len(l.plan.Links) && l.plan.Links[id].Steward == l.name.Steward
}

func (l *leader) setArrivals(s *session, link unit.LinkID, upTo wire.ClassSums) {
	var is arrivals
	var asked, sum unit.Kbps
	if t := l.allocations[link]; t != nil && t.holders[s.node] != nil {
		asked = t.holders[s.node].wants
	}
	for rank := range is.all {
		sum = min(max(upTo.At(rank), sum), mostForeseen)
		is.all[rank], is.unasked[rank] = sum, max(sum-asked, 0)
	}
	if is == s.arrivals[link] {
		return
	}
	total := l.detours.arrivals[link]
	total.add(s.arrivals[link], -1)
	total.add(is, 1)
	if s.arrivals == nil {
		s.arrivals = map[unit.LinkID]arrivals{}
	}
	setUnlessZero(s.arrivals, link, is)
	setUnlessZero(l.detours.arrivals, link, total)
	l.redealIfKnown(link)
}

func setUnlessZero[V comparable](m map[unit.LinkID]V, link unit.LinkID, v V) {
	var zero V
	if m[link] = v; v == zero {
		delete(m, link)
	}
}

// setWants notes how much slack the policy is to fetch for an edge's moves.
func (l *leader) setWants(h *holder, wants unit.Kbps) {
	h.wants = min(max(wants, 0), mostForeseen)
	if own, has := h.session.arrivals[h.allocation.link.ID]; has {
		l.setArrivals(h.session, h.allocation.link.ID, own.all[:])
	}
}

// roomForArrivals returns what to withhold of a link, and which classes to bar from it.
// A bar is lifted only once the slack that was dealt under it has come back.
func (l *leader) roomForArrivals(t *allocation, books policy.Books) (withheld unit.Kbps, bar wire.ClassBar) {
	due, some := l.detours.arrivals[t.link.ID]
	fenced := l.detours.fenced.on(t.link)
	if !some && fenced == 0 {
		return 0, 0
	}
	free, pool, firstRank := t.allocator.Free(books), max(books.Pool, 0), 0
	if limit := l.plan.Limit(t.link.ID); limit != nil {
		firstRank = limit.Class
	}
	for rank, all := range due.all {
		if all == 0 || rank > 0 && all == due.all[rank-1] {
			continue
		}
		fits := all <= free && (rank <= firstRank || all <= free-importantRoom.Of(books.Capacity))
		if bar == 0 && (!fits || t.bar.Stops(rank) && due.unasked[rank] > pool) {
			bar = wire.BarFrom(rank)
		}
		if !fits {
			break
		}
		withheld = due.unasked[rank]
	}
	if fenced == 0 {
		return withheld, bar
	}
	// What was forgotten may be of any class. It comes after the moves, since the restored sessions among those are a part of it.
	fits := due.all[plan.MaxClasses-1]+fenced <= free
	if fits {
		withheld += fenced
	}
	if !fits || t.bar.Stops(0) && withheld > pool {
		bar = wire.BarFrom(0)
	}
	return withheld, bar
}
