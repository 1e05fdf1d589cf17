package policy

import "headroom/internal/core/unit"

// This file has the rule that an edge's next ordinary requests come first. The slack for them is each edge's floor, and as much of
// its curve as prevents more than a negligible share of rejects. Hints and crowds of retries get only what that leaves,
// and it is never held down for the sake of a fault. A link's only sharer measures it for itself, in regulars.go.
// See journal/ordinary-requests-first.md.

// readiness is that slack, for all of a link's edges.
type readiness struct {
	grade grade     // It is the segments above this.
	sum   unit.Kbps // They add up to this.
}

func (a *Allocator) weighReadiness() {
	g := a.market.negligible()
	a.link.ready = readiness{g, a.market.above(g)}
}

// readyBeside is the free capacity that one edge must leave for the others' ordinary requests. It is at most half, which has one
// for each on a link that is not thin. Where even that is too little, no slack is sure of a request, and retries and hints do more with it.
func (a *Allocator) readyBeside(s *edgeState) unit.Kbps {
	l := &a.link
	if l.floor < a.common.Large {
		return 0
	}
	return min(max(l.ready.sum-s.curve.stock(price{grade: l.ready.grade}), 0), l.free/2)
}
