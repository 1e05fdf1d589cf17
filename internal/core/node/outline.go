package node

import (
	"time"

	"headroom/internal/core/unit"
)

// rereadPeriod spaces the reads of a log that did not give the current plan, as when a newer one was being saved.
const rereadPeriod = time.Second

// fillOutline has the whole plan read for the replicas of an edge that keeps only an outline, and returns when to
// try again. An outline does not say who shares most links, so until then they neither keep books nor call witnesses.
func (n *Node) fillOutline() unit.Mono {
	if !n.Plan().Outline || len(n.host.Groups()) == 0 {
		return unit.Never
	}
	if now := n.clock.Mono(); now >= n.rereadAt {
		n.plans.Whole()
		n.rereadAt = now.Add(rereadPeriod)
	}
	return n.rereadAt
}
