package steward

import (
	"maps"
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps room for the traffic that a reroute has sent over the steward's links, and that is not booked on them yet.
// A leader goes by the edge's own count of that, if it has heard one since the edge's last reroute. Otherwise it goes by the
// plan's copy of the edge's charges, so a new leader errs on the safe side.

// detours is what a leader keeps room for.
type detours struct {
	copied   unclassed                // The plan has these amounts. They are withheld from everybody.
	risen    unclassed                // They may have risen by these since they were read. See surelyFree.
	fenced   unclassed                // The edges have counted these,
	arrivals map[unit.LinkID]arrivals // and these, which are the sums of the sessions'.
}

// unclassed is traffic whose classes nobody knows, so it counts against a link and all of its limits.
type unclassed struct {
	byEdge map[unit.NodeID]map[unit.LinkID]unit.Kbps
	byLink map[unit.LinkID]unit.Kbps // The sum over the edges.
}

func newDetours() detours {
	none := func() unclassed {
		return unclassed{map[unit.NodeID]map[unit.LinkID]unit.Kbps{}, map[unit.LinkID]unit.Kbps{}}
	}
	return detours{copied: none(), risen: none(), fenced: none(), arrivals: map[unit.LinkID]arrivals{}}
}

// hearCount takes that part of an edge's latest report. Before feature version 9 an edge counts nothing, and says only which plan it follows.
func (l *leader) hearCount(s *session, m *wire.Report) {
	switch {
	case m.Displaced != nil:
		s.count = *m.Displaced
	case m.Condition != nil && !l.plan.Allows(plan.MendedFeatures):
		s.count = wire.Displaced{Plan: m.Condition.Plan}
	default:
		return
	}
	l.reviewCount(s)
	if s.count.Plan == l.plan.Rank() {
		l.makeUp(s)
	}
}

// makeUp has the allocators learn an edge's true quota from a full exchange, if a grant has been left out.
func (l *leader) makeUp(s *session) {
	if s.shorted {
		s.shorted = false
		l.restate(s)
	}
}

// surelyFree cuts a grant down to what is free even if the copied charges have risen. Nothing is recalled for that, and the link is not
// called full, since it lasts only until the edges have counted or the charges are read again. A move adds no traffic, so it need not wait.
func (l *leader) surelyFree(s *session, t *allocation, grant, grantable unit.Kbps) unit.Kbps {
	grant = min(grant, grantable)
	risen := l.detours.risen.on(t.link)
	if risen == 0 {
		return grant
	}
	sure := min(grant, max(grantable-risen, s.arrivals[t.link.ID].awaited[plan.MaxClasses-1]))
	if sure < grant {
		s.shorted, t.shorted = true, true
	}
	return sure
}

// resumeGrants follows the end of that.
func (l *leader) resumeGrants(t *allocation) {
	if !t.shorted || l.detours.risen.on(t.link) > 0 {
		return
	}
	t.shorted = false
	l.site.Pacer.Spend(work.Cost(len(l.roster)) * work.Glance)
	for _, s := range l.roster {
		if t.holders[s.node] != nil {
			l.makeUp(s)
		}
	}
}

// awaitsCount reports whether an edge is to get no more of a link until it has counted. On a former route that would outdate
// the plan's copy, and on a new one it would be frozen beside that copy. An edge that asks for a link which has left its paths has an old plan.
func (l *leader) awaitsCount(s *session, link unit.LinkID) bool {
	if _, sharer := slices.BinarySearch(l.plan.Sharers(link), s.node); !sharer {
		return true
	}
	left := func(d plan.Detour) bool {
		if !d.Since.After(s.count.Plan) {
			return false
		}
		l.site.Pacer.Spend(work.Cost(len(d.Paths)) * work.Glance)
		return slices.ContainsFunc(d.Paths, func(was plan.FormerPath) bool { return slices.Contains(was.Links, link) })
	}
	return l.detours.copied.byEdge[s.node][link] > 0 || slices.ContainsFunc(l.plan.DetoursOf(s.node), left)
}

// eachDetour brings what is withheld up to a new plan.
func (a *adoption) eachDetour() work.Job {
	return work.InOrder(
		work.Each(a.plan.Detours, func(d plan.Detour) { a.weighDetours(d.Node) }),
		work.Each(a.roster, a.reviewCount),
	)
}

// reviewCount does nothing for an edge that needs no room and has none.
func (l *leader) reviewCount(s *session) {
	if len(l.detours.copied.byEdge[s.node])+len(l.detours.risen.byEdge[s.node])+len(l.detours.fenced.byEdge[s.node])+len(s.arrivals)+len(s.count.Known)+len(s.count.Fenced) > 0 || l.plan.ReroutesAfter(s.node, s.count.Plan) {
		l.weighDetours(s.node)
	}
}

// ageCount drops a silent edge's count once the plan stands in for it, or all that it has counted has expired.
// The plan's copy shrinks and ends with the charges on the former routes, which this steward does not see.
func (l *leader) ageCount(s *session) {
	if s.inTouch || !s.count.Behind {
		return
	}
	if a := l.ahead.Account(s.node); a == nil || !a.Open && a.Empty() || len(l.plan.DetoursOf(s.node)) > 0 {
		s.count = wire.Displaced{}
		l.reviewCount(s)
	}
}

func (l *leader) weighDetours(node unit.NodeID) {
	var count wire.Displaced
	if s := l.sessions[node]; s != nil {
		count = s.count
	}
	var copied, risen map[unit.LinkID]unit.Kbps
	if l.plan.ReroutesAfter(node, count.Plan) {
		for _, d := range l.plan.DetoursOf(node) {
			l.site.Pacer.Spend(work.Cost(len(d.Paths)) * 4 * work.Lookup)
		}
		copied = l.plan.Uncounted(node, count.Settled())
		if slices.ContainsFunc(l.plan.DetoursOf(node), plan.Detour.MayRise) {
			risen = l.plan.UncountedAtWorst(node, count.Settled())
			for link, kbps := range copied {
				setUnlessZero(risen, link, risen[link]-kbps)
			}
		}
		count = wire.Displaced{}
	}
	l.site.Pacer.Spend(work.Glance + work.Cost(len(count.Fenced))*work.Lookup)
	fenced := map[unit.LinkID]unit.Kbps{}
	for _, m := range count.Fenced {
		if m.Kbps > 0 && l.plan.MayHold(node, m.Link) {
			fenced[m.Link] = min(m.Kbps, mostForeseen)
		}
	}
	elsewhere := func(link unit.LinkID, _ unit.Kbps) bool { return l.plan.Links[link].Steward != l.name.Steward }
	maps.DeleteFunc(copied, elsewhere)
	maps.DeleteFunc(risen, elsewhere)
	maps.DeleteFunc(fenced, elsewhere)
	if len(copied)+len(risen) > 0 || l.sessions[node] != nil {
		s := l.session(node)
		if len(l.detours.copied.byEdge[node]) == 0 {
			s.countAskedAt = l.site.Clock.Mono()
		}
		l.withhold(l.detours.copied, s, copied)
		l.withhold(l.detours.risen, s, risen)
		l.withhold(l.detours.fenced, s, fenced)
		l.expect(s, count.Known)
	}
}

func (l *leader) withhold(sums unclassed, s *session, kept map[unit.LinkID]unit.Kbps) {
	before := sums.byEdge[s.node]
	if maps.Equal(kept, before) {
		return
	}
	links := slices.AppendSeq(slices.Collect(maps.Keys(kept)), maps.Keys(before))
	slices.Sort(links)
	for _, link := range slices.Compact(links) {
		setUnlessZero(sums.byLink, link, sums.byLink[link]+kept[link]-before[link])
		l.redealIfKnown(link)
	}
	l.site.Pacer.Spend(work.Cost(len(l.ahead.Limits())) * work.Glance)
	for _, limit := range l.ahead.Limits() {
		if kept[limit.Of] != before[limit.Of] {
			l.redealIfKnown(limit.ID)
		}
	}
	if sums.byEdge[s.node] = kept; len(kept) == 0 {
		delete(sums.byEdge, s.node)
	}
}

func (l *leader) redealIfKnown(id unit.LinkID) {
	if t := l.allocations[id]; t != nil {
		l.redeal(t)
	}
}

// on is what counts against a link or one of its limits.
func (d unclassed) on(link *ledger.Link) unit.Kbps { return d.byLink[link.Of] }

// lastingCopies is the room of a link that others may have to give way for, and when that may rise. It leaves out the edges that
// claim their own room, or are about to count. A copy is a whole quota of every class, and a refusal would outlast it.
func (l *leader) lastingCopies(now unit.Mono, link unit.LinkID) (kbps unit.Kbps, risesAt unit.Mono) {
	if kbps, risesAt = l.detours.copied.byLink[link], unit.Never; kbps == 0 {
		return 0, risesAt
	}
	for _, node := range l.plan.Sharers(link) {
		l.site.Pacer.Spend(work.Lookup)
		copied, s := l.detours.copied.byEdge[node][link], l.sessions[node]
		switch h := l.allocation(link).holders[node]; {
		case copied == 0 || !s.inTouch:
		case h != nil && h.waits():
			kbps -= copied
		case now < s.countAskedAt.Add(absenceWait):
			kbps, risesAt = kbps-copied, min(risesAt, s.countAskedAt.Add(absenceWait))
		}
	}
	return kbps, risesAt
}

// frozen is what is dealt to nobody of a link: its fences, and the room for detours.
func (l *leader) frozen(link *ledger.Link) unit.Kbps {
	return link.Frozen() + min(l.detours.copied.on(link), max(link.Capacity-link.Frozen(), 0))
}
