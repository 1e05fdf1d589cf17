package steward

import (
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file keeps a link's room for the more important classes, on whichever edges a break has restored them. It is all soft state.
// An edge that has not been heard since another came back may have lost power with it, so room is kept for that one too.

const (
	// rollGap spaces the calls for every edge's word. An edge that comes back within it went dark before the last call.
	rollGap = time.Second
	// The turns are worked out so far apart for each of a link's edges, or at once for one that has just come back.
	turnsGapPerEdge = 20 * time.Microsecond
)

// turns is the state of a link on which edges have restored use.
type turns struct {
	kept     bool      // Some edge has said that it has any, and the plan has classes to put in order.
	rollAt   unit.Mono // Every edge was then asked whether it has any.
	dueAt    unit.Mono
	withheld unit.Kbps // So much of the link is kept for important classes.
}

// hearRestored takes that part of an edge's latest line.
func (l *leader) hearRestored(now unit.Mono, h *holder, line *wire.ReportLine) {
	t, returns := h.allocation, h.returner.Restored == nil && line.Restored != nil
	h.returner.Hear(line.Restored)
	h.byClass, h.lineAt = line.ByClass, now
	if line.Restored == nil || len(l.plan.Classes) < 2 {
		return
	}
	if t.turns.kept = true; !returns {
		return
	}
	if t.turns.dueAt = now; t.turns.rollAt != 0 && now.Sub(t.turns.rollAt) < rollGap {
		return
	}
	t.turns.rollAt = now
	l.site.Pacer.Spend(work.Cost(len(t.holders)) * work.Lookup)
	for _, node := range l.plan.Sharers(t.link.ID) {
		other := t.holders[node]
		if other == nil || other == h {
			continue
		}
		l.mention(other, true)
		if a := l.ahead.Account(node); a != nil && other.lineAt != 0 && other.returner.Restored == nil { // If it has broken, whatever it were dealt now would be fenced too.
			t.allocator.Await(now, node, a.Total(t.link.ID).Quota())
		}
	}
}

// keepTurns brings the classes' turns on a link up to date, and returns when to call it again.
func (l *leader) keepTurns(now unit.Mono, t *allocation, books policy.Books) unit.Mono {
	switch {
	case !t.turns.kept:
		return unit.Never
	case now < t.turns.dueAt:
		return t.turns.dueAt
	}
	t.turns.dueAt, t.turns.withheld = now.Add(time.Duration(t.sharers)*turnsGapPerEdge), 0
	t.allocator.MayLend(0)
	p := policy.NewPrecedence(max(len(l.plan.Classes), 1))
	var returners []*holder
	for _, node := range l.plan.Sharers(t.link.ID) {
		l.site.Pacer.Spend(work.Lookup)
		switch h := t.holders[node]; {
		case h == nil:
			p.Unheard(l.heldFor(node, t.link.ID), nil)
		case h.returner.Restored != nil:
			l.site.Pacer.Spend(work.Change)
			p.Returners, returners = append(p.Returners, &h.returner), append(returners, h)
		case h.lineAt == 0 || h.lineAt < t.turns.rollAt:
			p.Unheard(l.heldFor(node, t.link.ID), h.byClass)
		}
	}
	if t.turns.kept = len(returners) > 0 && len(l.plan.Classes) > 1; len(returners) == 0 {
		return unit.Never
	}
	free := t.allocator.Free(books)
	p.Deal(free, t.allocator.Margin())
	for _, h := range returners {
		if h.returner.Changed {
			l.mention(h, true)
		}
	}
	if t.sharers > 1 {
		kept, lendable := p.Withheld(free, books.Capacity)
		t.turns.withheld = kept
		t.allocator.MayLend(lendable)
	}
	return unit.Never
}

// heldFor is an edge's quota and fences on a link.
func (l *leader) heldFor(node unit.NodeID, link unit.LinkID) (sum unit.Kbps) {
	l.site.Pacer.Spend(2 * work.Lookup)
	if a := l.ahead.Account(node); a != nil {
		sum = a.Total(link).Quota()
	}
	for _, f := range l.ahead.FencesOf(node) {
		sum += f.Total(link).Quota()
	}
	return min(sum, l.ahead.Link(link).Capacity)
}
