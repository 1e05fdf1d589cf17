package steward

import (
	"testing"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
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
