package steward

import (
	"maps"
	"slices"

	"headroom/internal/core/ledger"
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
	all     [plan.MaxClasses]unit.Kbps
	unasked [plan.MaxClasses]unit.Kbps // The edges have yet to ask for this part,
	awaited [plan.MaxClasses]unit.Kbps // and have asked for this one, but do not hold it yet.
}

func (a *arrivals) add(part arrivals, sign unit.Kbps) {
	for rank := range a.all {
		a.all[rank] += sign * part.all[rank]
		a.unasked[rank] += sign * part.unasked[rank]
		a.awaited[rank] += sign * part.awaited[rank]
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
	var asked, slack, sum unit.Kbps
	if t := l.allocations[link]; t != nil && t.holders[s.node] != nil {
		if h := t.holders[s.node]; h.wants > 0 {
			asked, slack = h.wants, l.ahead.Account(s.node).Total(link).Quota()-h.used
		}
	}
	for rank := range is.all {
		sum = min(max(upTo.At(rank), sum), mostForeseen)
		is.all[rank], is.unasked[rank], is.awaited[rank] = sum, max(sum-asked, 0), max(min(sum, asked)-slack, 0)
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

// setWants notes how much slack the policy is to fetch for an edge's moves. It follows each change of the edge's slack.
func (l *leader) setWants(h *holder, wants unit.Kbps) {
	h.wants = min(max(wants, 0), mostForeseen)
	if own, has := h.session.arrivals[h.allocation.link.ID]; has {
		l.setArrivals(h.session, h.allocation.link.ID, own.all[:])
	}
}

// keptRoom is how one deal of a link provides for the traffic that has yet to move onto it.
type keptRoom struct {
	withheld unit.Kbps
	fitting  int // So many classes fit.
	bar      wire.ClassBar
}

// roomForArrivals lifts a bar only once the slack that was dealt under it has come back.
func (l *leader) roomForArrivals(t *allocation, books policy.Books) (kept keptRoom) {
	due, some := l.detours.arrivals[t.link.ID]
	fenced := l.detours.fenced.on(t.link)
	if !some && fenced == 0 {
		return kept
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
		if kept.bar == 0 && (!fits || t.bar.Stops(rank) && due.unasked[rank]+due.awaited[rank] > pool) {
			kept.bar = wire.BarFrom(rank)
		}
		if !fits {
			break
		}
		kept.withheld, kept.fitting = due.unasked[rank], rank+1
	}
	if fenced == 0 {
		return kept
	}
	// What was forgotten may be of any class. It comes after the moves, since the restored sessions among those are a part of it.
	const last = plan.MaxClasses - 1
	fits := due.all[last]+fenced <= free
	if fits {
		kept.withheld += fenced
	}
	if !fits || t.bar.Stops(0) && due.unasked[last]+due.awaited[last]+fenced > pool {
		kept.bar = wire.BarFrom(0)
	}
	return kept
}

// grantable is the most that an edge may have of a link's pool. What other edges' moves await is theirs, since the slack
// that is being recalled for them may be spent first.
func (l *leader) grantable(s *session, link *ledger.Link, kept keptRoom) unit.Kbps {
	pool := max(link.Pool()-l.detours.copied.on(link)-kept.withheld, 0)
	if kept.fitting == 0 {
		return pool
	}
	all, own := l.detours.arrivals[link.ID].awaited[kept.fitting-1], s.arrivals[link.ID].awaited[kept.fitting-1]
	return max(min(own, pool), pool-(all-own))
}
