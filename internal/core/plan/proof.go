package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// This file says what an edge's word is good for, where steward machines hold every steward.

// WantsProof reports whether an edge must prove what it says that a steward or another edge has told it.
// A steward's founders are then given its secret.
func (p *Plan) WantsProof() bool { return p.MachinesOnly }

// MayHold reports whether an edge has a path over a link, or once had one.
func (p *Plan) MayHold(edge unit.NodeID, link unit.LinkID) bool {
	if int(link) >= len(p.Links) {
		return false
	}
	_, sharer := slices.BinarySearch(p.Links[link].Sharers, edge)
	return sharer || slices.Contains(p.Links[link].Former, edge)
}
