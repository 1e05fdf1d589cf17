package steward

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file has lesser classes give way on a link that is draining, or that stranded reservations wait for.
// It is all soft state: a new leader learns it again from the edges.

const (
	// censusWait is how long a link waits for all of its edges to say which classes they hold, before any is refused.
	censusWait = time.Second
	// The edges' shares are worked out this far apart, or further on a link with many edges.
	reliefGap, reliefGapPerEdge = 10 * time.Millisecond, 200 * time.Microsecond
)

// relief is the state of such a link.
type relief struct {
	since, dueAt unit.Mono
	noted        bool
}

// hearCensus takes that part of an edge's latest line. An edge that is leaving or overdrawn renews nothing anyway.
func (h *holder) hearCensus(now unit.Mono, line *wire.ReportLine, quota unit.Kbps) {
	h.census = line.Census
	if h.census != nil && (line.Leaving || line.Used > quota) {
		h.census = &policy.Census{}
	}
	if t := h.allocation; t.relief == nil && h.waits() {
		t.relief = &relief{since: now}
	}
}

func (h *holder) waits() bool { return h.census != nil && h.census.Waits }

// relieve brings a link's reliefs up to date, and returns when to call it again.
func (l *leader) relieve(now unit.Mono, t *allocation) unit.Mono {
	lowered := t.link.Draining() && t.link.Capacity > 0
	switch {
	case t.relief == nil && !lowered:
		return unit.Never
	case t.relief == nil:
		t.relief = &relief{since: now}
	case now < t.relief.dueAt:
		return t.relief.dueAt
	}
	t.relief.dueAt = now.Add(max(reliefGap, time.Duration(len(t.holders))*reliefGapPerEdge))
	l.site.Pacer.Spend(work.Cost(len(t.holders)) * 2 * work.Lookup)

	holders := slices.SortedFunc(maps.Values(t.holders), func(a, b *holder) int { return cmp.Compare(a.session.node, b.session.node) })
	waited := slices.ContainsFunc(holders, (*holder).waits)
	counted := !slices.ContainsFunc(holders, func(h *holder) bool { return h.census == nil })
	switch patience := t.relief.since.Add(censusWait); {
	case !lowered && !waited:
		t.relief = nil
		l.askAll(holders, nil)
	case !counted && now < patience:
		l.askAll(holders, &policy.Relief{Excess: true}) // An earlier leader may have had some refused.
		return patience
	default:
		l.shareRelief(t, holders)
	}
	return unit.Never
}

func (l *leader) shareRelief(t *allocation, holders []*holder) {
	c := policy.Crowding{Classes: max(len(l.plan.Classes), 1), Capacity: t.link.Capacity, Frozen: t.link.Quota + t.link.Fenced}
	var counted []*holder
	for _, h := range holders {
		if h.census == nil || len(h.census.Classes) == 0 {
			l.ask(h, &policy.Relief{Excess: true})
			continue
		}
		counted, c.Edges = append(counted, h), append(c.Edges, policy.Holding{Census: h.census, Relief: h.relief})
		c.Frozen -= l.ahead.Account(h.session.node).Total(t.link.ID).Quota()
	}
	if t.link.Unknown > 0 { // Nothing that is freed can be granted.
		c.Frozen = t.link.Capacity
	}
	c.Relieve()
	for i, h := range counted {
		l.ask(h, c.Edges[i].Relief)
		if h.relief.Cut != nil && !t.relief.noted && int(t.link.Of) < len(l.plan.Links) {
			t.relief.noted = true
			l.site.Env.Note("a link lacks room, so some renewals of its least important class are refused", "link", l.plan.Links[t.link.Of].Name)
		}
	}
}

func (l *leader) askAll(holders []*holder, r *policy.Relief) {
	for _, h := range holders {
		l.ask(h, r)
	}
}

func (l *leader) ask(h *holder, r *policy.Relief) {
	if !r.Equal(h.relief) {
		h.relief = r
		l.mention(h, true)
	}
}
