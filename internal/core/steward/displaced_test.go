package steward

import (
	"testing"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// A move has asked for 600 of a link of 1,000, and holds none of that yet. The other edges' slack may be spent before it is recalled.
func TestWhatAMoveHasAskedForIsKeptUntilItHoldsIt(t *testing.T) {
	var film arrivals
	for rank := range film.all {
		film.all[rank], film.awaited[rank] = 600, 600
	}
	l := &leader{plan: &plan.Plan{}, detours: newDetours()}
	l.detours.arrivals[0] = film
	mover, other := &session{arrivals: map[unit.LinkID]arrivals{0: film}}, &session{}
	for _, c := range []struct {
		pool, forOthers unit.Kbps
		bar             wire.ClassBar
	}{{pool: 200, bar: wire.BarFrom(0)}, {pool: 700, forOthers: 100}} {
		link := &ledger.Link{Capacity: 1000, Quota: 1000 - c.pool}
		kept := l.roomForArrivals(&allocation{link: link, bar: wire.BarFrom(0)}, policy.Books{Capacity: link.Capacity, Pool: c.pool})
		if own, others := l.grantable(mover, link, kept), l.grantable(other, link, kept); kept.bar != c.bar || own != c.pool || others != c.forOthers {
			t.Errorf("with a pool of %d the bar is %d, the move may have %d, and another edge %d", c.pool, kept.bar, own, others)
		}
	}
}

// A reroute of thousands of paths brings a grant for each.
func TestAGrantToAnEdgeThatHasCountedTakesNoLookAtItsFormerPaths(t *testing.T) {
	since := plan.Rank{Version: 2}
	l := &leader{site: &Site{Pacer: new(work.Pacer)}, detours: newDetours(), plan: &plan.Plan{
		Links:   []plan.Link{{Sharers: []unit.NodeID{0}}},
		Detours: []plan.Detour{{Since: since, Paths: make([]plan.FormerPath, 10_000)}},
	}}
	if l.awaitsCount(&session{count: wire.Displaced{Plan: since}}, 0) || l.site.Pacer.Spent() > work.Change {
		t.Errorf("the grant waits, or has cost %d", l.site.Pacer.Spent())
	}
}

// An edge with 10,000 paths and four classes counts so many links and limits.
func TestKnownIssueAStewardReadsALongCountOfMovesInOneStep(t *testing.T) {
	l := &leader{site: &Site{Pacer: new(work.Pacer)}, detours: newDetours(), plan: &plan.Plan{Nodes: make([]plan.Node, 1)}}
	var count []wire.Arrival
	for link := range unit.LinkID(40_000) {
		l.plan.Links = append(l.plan.Links, plan.Link{Capacity: 1000, Sharers: []unit.NodeID{0}})
		count = append(count, wire.Arrival{Link: link, UpTo: wire.ClassSums{1}})
	}
	s := new(session)
	if l.expect(s, count); len(s.arrivals) != len(count) || l.site.Pacer.Spent() <= work.StepBudget {
		t.Errorf("reading %d links has cost %d, so the issue may be fixed", len(s.arrivals), l.site.Pacer.Spent())
	}
}
