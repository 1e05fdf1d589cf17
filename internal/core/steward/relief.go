package steward

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file has lesser classes give way on a link that is draining, or that stranded reservations wait for.
// It is all soft state: a new leader learns it again from the edges. Not knowing of a claim is not knowing that there is none,
// so each edge's relief stands while a census is missing, for a bounded time.

const (
	// censusWait is how long a link waits for all of its edges to say which classes they hold, before any is refused.
	censusWait = time.Second
	// absenceWait is how long the reliefs of a crowded link stand for an edge that has restarted or fallen silent.
	absenceWait = 2 * time.Second
	// The edges' shares are worked out this far apart, or further on a link with many edges.
	reliefGap, reliefGapPerEdge = 10 * time.Millisecond, 200 * time.Microsecond
)

// relief is the state of such a link, with its limits.
type relief struct {
	nest         []*allocation // These of them are crowded.
	since, dueAt unit.Mono     // The last has been so since then.
	ranking      plan.Ranking  // Another list of classes begins it anew.
	noted        bool

	absent      []*holder // These have each lost a census,
	absentSince unit.Mono // the first of them then.
}

// missCensus notes that an edge may have forgotten what it last said of a crowded link.
// Without its sessions the link would seem to fit, and the rest of a choice that is partly carried out would be lost.
func (l *leader) missCensus(h *holder) {
	if !h.allocation.crowded() || !l.counts(h) || h.lost != nil {
		return
	}
	r := &l.allocation(h.allocation.link.Of).relief
	if len(r.absent) == 0 {
		r.absentSince = l.site.Clock.Mono()
	}
	h.lost, r.absent = h.census, append(r.absent, h)
}

// dropAbsent stops waiting for the edges that are back, or for all once their time is up.
func (r *relief) dropAbsent(now unit.Mono) {
	for len(r.absent) > 0 && (r.absent[0].lost == nil || now.Sub(r.absentSince) >= absenceWait) {
		r.absent[0].lost, r.absent = nil, r.absent[1:]
	}
}

// hearCensus takes that part of an edge's latest line. An edge that is leaving or overdrawn renews nothing anyway.
func (l *leader) hearCensus(h *holder, line *wire.ReportLine, quota unit.Kbps) {
	h.census, h.ranking, h.heard = line.Census, line.Ranking, true
	if h.census != nil && (line.Leaving || line.Used > quota) {
		h.census = &policy.Census{}
	}
	if h.lost != nil && l.hasCensus(h) && (h.census.Claim() > 0 || h.lost.Claim() == 0) {
		h.lost = nil
	}
	h.allocation.awaited = h.allocation.awaited || h.waits()
}

// hasCensus leaves out one whose ranks stand for other classes than the leader's do.
func (l *leader) hasCensus(h *holder) bool { return h.census != nil && l.plan.RanksAs(h.ranking) }

// counts reports whether an edge has given a census, and could be asked to give way.
func (l *leader) counts(h *holder) bool { return l.hasCensus(h) && len(h.census.Classes) > 0 }

func (h *holder) waits() bool { return h.census != nil && len(h.census.Classes) > 0 && h.census.Waits }

func (t *allocation) crowded() bool { return t.awaited || t.link.Draining() && !t.removed() }

func (t *allocation) holdersInOrder() []*holder {
	return slices.SortedFunc(maps.Values(t.holders), func(a, b *holder) int { return cmp.Compare(a.session.node, b.session.node) })
}

// relieve brings the reliefs of a link and its limits up to date, and returns when to call it again.
func (l *leader) relieve(now unit.Mono, t *allocation) unit.Mono {
	r := &l.allocation(t.link.Of).relief
	if t.crowded() && !slices.Contains(r.nest, t) {
		r.nest, r.since, r.dueAt = append(r.nest, t), now, now
	}
	if len(r.nest) > 0 && r.ranking != l.plan.Ranking() {
		r.ranking, r.since, r.dueAt = l.plan.Ranking(), now, now
	}
	r.dropAbsent(now)
	switch {
	case len(r.absent) > 0:
		return r.absentSince.Add(absenceWait)
	case len(r.nest) == 0:
		*r = relief{}
		return unit.Never
	case now < r.dueAt:
		return r.dueAt
	}
	holders := l.thinNest(r)
	all := slices.Concat(holders...)
	r.dueAt = now.Add(max(reliefGap, time.Duration(len(all))*reliefGapPerEdge))
	l.site.Pacer.Spend(work.Cost(len(all)) * 2 * work.Lookup)
	young := now < r.since.Add(censusWait)
	counting := young && slices.ContainsFunc(all, func(h *holder) bool { return !l.hasCensus(h) })
	for _, h := range all {
		if !l.counts(h) && h.heard { // One that is unheard may have an earlier leader's relief, which says more.
			l.ask(h, &policy.Relief{Excess: true}) // An earlier leader may have had some refused.
		}
	}
	wake := unit.Never
	if !counting && len(r.nest) > 0 {
		var detoured unit.Kbps
		detoured, wake = l.lastingCopies(now, t.link.Of)
		l.shareRelief(r, holders, young, detoured)
	}
	if young {
		return min(wake, r.since.Add(censusWait))
	}
	return wake
}

// thinNest ends the relief of whatever is no longer crowded, and returns the holders of each that still is.
func (l *leader) thinNest(r *relief) (holders [][]*holder) {
	var nest []*allocation
	for _, t := range r.nest {
		all := t.holdersInOrder()
		switch t.awaited = slices.ContainsFunc(all, (*holder).waits); {
		case l.ahead.Link(t.link.ID) != t.link: // The limit has been lifted.
		case t.crowded():
			nest, holders = append(nest, t), append(holders, all)
		default:
			for _, h := range all {
				l.ask(h, nil)
			}
		}
	}
	r.nest = nest
	return holders
}

// shareRelief asks the counted holders of each of a relief's nest to give way.
// A young relief ends no refusal, since an edge claims room only once it has heard its reach.
func (l *leader) shareRelief(r *relief, holders [][]*holder, young bool, detoured unit.Kbps) {
	nest := make([]*policy.Crowding, len(r.nest))
	for i, t := range r.nest {
		holders[i] = slices.DeleteFunc(holders[i], func(h *holder) bool { return !l.counts(h) })
		nest[i] = l.crowding(t.link, holders[i], detoured)
	}
	policy.Relieve(nest)
	cut := false
	for i, c := range nest {
		for j, h := range holders[i] {
			next := c.Edges[j].Relief
			next.Excess = next.Excess || young
			l.ask(h, next)
			cut = cut || h.relief.Cut != nil
		}
	}
	if link := r.nest[0].link.Of; cut && !r.noted && int(link) < len(l.plan.Links) {
		r.noted = true
		l.site.Env.Note("a link lacks room, so some renewals of its least important class are refused", "link", l.plan.Links[link].Name)
	}
}

func (l *leader) crowding(link *ledger.Link, counted []*holder, detoured unit.Kbps) *policy.Crowding {
	c := &policy.Crowding{Classes: max(len(l.plan.Classes), 1), Capacity: link.Capacity, Frozen: link.Quota + link.Fenced}
	if !link.Draining() { // A detour by itself makes nobody give way, but its room is not free for those who wait.
		c.Frozen += min(detoured, link.Capacity)
	}
	for _, h := range counted {
		edge := policy.Holding{Census: h.census}
		if l.plan.RanksAs(h.basis.Ranking) {
			edge.Relief = h.relief
		}
		c.Edges = append(c.Edges, edge)
		c.Frozen -= l.ahead.Account(h.session.node).Total(link.ID).Quota()
	}
	if link.Unknown > 0 { // Nothing that is freed can be granted.
		c.Frozen = link.Capacity
	}
	return c
}

func (l *leader) ask(h *holder, r *policy.Relief) {
	if !r.Equal(h.relief) || r != nil && h.basis.Plan != l.plan.Rank() {
		h.relief, h.basis = r, wire.ReliefBasis{Plan: l.plan.Rank(), Ranking: l.plan.Ranking()}
		l.mention(h, true)
	}
}
