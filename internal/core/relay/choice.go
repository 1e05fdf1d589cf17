package relay

import (
	"cmp"
	"math/bits"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// DefaultWidth is the number of edges above which a steward is wide.
const DefaultWidth = 512

// Widths tells which stewards are wide. It remembers the answers for one plan.
type Widths struct {
	Limit int // This replaces DefaultWidth, if it is not zero.

	plan *plan.Plan
	wide []bool // It is indexed by steward.
}

// Wide reports whether more edges than the limit share a steward's links.
func (w *Widths) Wide(p *plan.Plan, id unit.StewardID) bool {
	if p != w.plan {
		w.plan, w.wide = p, wideStewards(p, cmp.Or(w.Limit, DefaultWidth))
	}
	return int(id) < len(w.wide) && w.wide[id]
}

func wideStewards(p *plan.Plan, width int) []bool {
	wide := make([]bool, len(p.Stewards))
	if len(p.Nodes) <= width {
		return wide
	}
	words := len(p.Nodes)/64 + 1
	sharers := make([]uint64, words*len(p.Stewards)) // Each steward has one set of nodes.
	for i := range p.Links {
		set := sharers[words*int(p.Links[i].Steward):]
		for _, id := range p.Links[i].Sharers {
			set[id/64] |= 1 << (id % 64)
		}
	}
	for s := range wide {
		edges := 0
		for _, word := range sharers[words*s:][:words] {
			edges += bits.OnesCount64(word)
		}
		wide[s] = edges > width
	}
	return wide
}

// Assigned picks an edge's relay from the members that are usable, or returns the fallback if none is.
// It hashes each pair (rendezvous hashing), so a change of members moves only the edges that must move.
func Assigned(edge unit.NodeID, members []unit.NodeID, usable func(unit.NodeID) bool, fallback unit.NodeID) unit.NodeID {
	const golden = 0x9e3779b97f4a7c15
	best, highest := fallback, uint64(0)
	for _, member := range members {
		hash := (uint64(edge)<<32 | uint64(member) + 1) * golden
		if hash = (hash ^ hash>>32) * golden; hash >= highest && usable(member) {
			best, highest = member, hash
		}
	}
	return best
}
