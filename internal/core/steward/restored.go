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

// rollGap spaces the calls for every edge's word. An edge that comes back within it went dark before the last call.
const rollGap = time.Second

// hearRestored takes that part of an edge's latest line.
func (l *leader) hearRestored(now unit.Mono, h *holder, line *wire.ReportLine) {
	t, returns := h.allocation, h.returner.Restored == nil && line.Restored != nil
	h.returner.Hear(line.Restored)
	h.byClass, h.lineAt, t.restoring = line.ByClass, now, t.restoring || line.Restored != nil
	if !returns || len(l.plan.Classes) < 2 || t.rollAt != 0 && now.Sub(t.rollAt) < rollGap {
		return
	}
	t.rollAt = now
	l.site.Pacer.Spend(work.Cost(len(t.holders)) * work.Lookup)
	for _, node := range l.plan.Sharers(t.link.ID) {
		if other := t.holders[node]; other != nil && other != h {
			l.mention(other, true)
		}
	}
}

// keepTurns brings the classes' turns on a link up to date, and returns how much of it is to be dealt to nobody for now.
func (l *leader) keepTurns(t *allocation, books policy.Books) (withheld unit.Kbps) {
	if !t.restoring {
		return 0
	}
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
		case h.lineAt == 0 || h.lineAt < t.rollAt:
			p.Unheard(l.heldFor(node, t.link.ID), h.byClass)
		}
	}
	if t.restoring = len(returners) > 0; !t.restoring {
		return 0
	}
	free := t.allocator.Free(books)
	p.Deal(free)
	for _, h := range returners {
		if h.returner.Changed {
			l.mention(h, true)
		}
	}
	if t.sharers == 1 {
		return 0
	}
	return p.Withheld(free, books.Capacity)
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
