package edge

import (
	"maps"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// A stream that a group's ordinary members take already needs no room for its restored ones. This file adds those streams up.
// See journal/bug-renewals-room-is-miscounted-after-cuts-and-under-limits.md.

// flows is how much of some restored reservations' streams is taken already, by link or limit.
type flows map[unit.LinkID]unit.Kbps

// on is the sum for a share. A limit's is only a guess once the classes have changed.
func (f flows) on(s *share) unit.Kbps { return max(0, min(f[s.link], f[s.of.link])) }

// flowSums are those of all restored reservations. The sums by route count a channel for each route that has it.
// They leave out wide groups, and what flowed on a link before a path came to it, so they may fall short.
type flowSums struct {
	lying    flows // These are for the links that they lie on.
	kept     flows // These are by route, for the links that they stay on.
	incoming flows // These are by route, for the links that they come to.
}

// countFlowing adds or takes away what a group's restored and ordinary members have in common, as far as a route bears on it.
// A change to either table takes it away before, and adds it after.
func (t *restoredSums) countFlowing(ordinary *usage.Table, r *route, group usage.Group, sign unit.Kbps) {
	if t.count == 0 || !t.table.Has(group) || !ordinary.Has(group) {
		return
	}
	common := func(s *share, restored unit.Kbps) unit.Kbps {
		return sign * min(restored, ordinary.Highest(group, ordinary.Link(s.of.link), s.rank, usage.Member{}))
	}
	for _, s := range r.shares {
		t.flowing.lying[s.link] += common(s, t.stream(group, s, usage.Member{}))
	}
	for number, rate := range t.table.OnSpans(group, usage.Member{}) {
		span := t.spans[book.Route(number)]
		if span.flowing == nil {
			span.flowing = flows{}
		}
		t.shareFlowing(span, -1)
		for _, shares := range [...][]*share{span.keeps, span.leaves, span.gains} {
			for _, s := range shares {
				span.flowing[s.link] += common(s, rate)
			}
		}
		t.shareFlowing(span, 1)
	}
}

// shareFlowing adds or takes away a route's part of the sums.
func (t *restoredSums) shareFlowing(span *restoredSpan, sign unit.Kbps) {
	if span.flowing == nil {
		return
	}
	for _, s := range span.keeps {
		t.flowing.kept[s.link] += sign * span.flowing[s.link]
	}
	for _, s := range span.gains {
		t.flowing.incoming[s.link] += sign * span.flowing[s.link]
	}
}

// forgetFlowsElsewhere drops those that are no longer kept up.
func (span *restoredSpan) forgetFlowsElsewhere() {
	maps.DeleteFunc(span.flowing, func(link unit.LinkID, _ unit.Kbps) bool {
		is := func(s *share) bool { return s.link == link }
		return !slices.ContainsFunc(span.keeps, is) && !slices.ContainsFunc(span.leaves, is) && !slices.ContainsFunc(span.gains, is)
	})
}

// alreadyFlowing is the part of toRenew that needs no more room.
func (t *restoredSums) alreadyFlowing(s *share) unit.Kbps {
	all, incoming := t.table.Streams(), t.incoming[s].Streams
	return t.flowing.lying.on(s) + min(all, incoming) - min(all, max(0, incoming-t.flowing.incoming.on(s)))
}
