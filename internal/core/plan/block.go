package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// A link keeps its steward for life, as its root. To spare that steward the work, others can be made its deputies.
// Each borrows capacity from the root, and deals it to a block of the link's edges. See journal/loans.md.

// Block is a deputy's part of a link. It stays listed once it has no edges, since its steward may still owe capacity.
type Block struct {
	Steward unit.StewardID `pb:"1" since:"6"`
	Sharers []unit.NodeID  `pb:"2" since:"6"` // The steward deals the link to these edges. They are sorted.
	Former  []unit.NodeID  `pb:"3" since:"6"` // It once did to these, which are not retired. They are sorted.
}

func listed(sorted []unit.NodeID, id unit.NodeID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}

// MayHold reports whether an edge may have quota from the block's steward.
func (b *Block) MayHold(edge unit.NodeID) bool {
	return listed(b.Sharers, edge) || listed(b.Former, edge)
}

// Block returns a deputy's block, or nil for any other steward.
func (l *Link) Block(steward unit.StewardID) *Block {
	if i := slices.IndexFunc(l.Blocks, func(b Block) bool { return b.Steward == steward }); i >= 0 {
		return &l.Blocks[i]
	}
	return nil
}

// KeptBy reports whether a steward has books of the link, as its root or as a deputy.
func (l *Link) KeptBy(steward unit.StewardID) bool {
	return l.Steward == steward || l.Block(steward) != nil
}

// Dealer returns the steward that an edge should ask for quota. The root deals to those that are in no block.
func (l *Link) Dealer(edge unit.NodeID) unit.StewardID {
	for _, b := range l.Blocks {
		if listed(b.Sharers, edge) {
			return b.Steward
		}
	}
	return l.Steward
}

// DealsTo reports whether an edge shares the link, and should ask a steward for it.
func (l *Link) DealsTo(steward unit.StewardID, edge unit.NodeID) bool {
	return l.Dealer(edge) == steward && listed(l.Sharers, edge)
}

// StewardsOf lists the stewards from which one of the link's holders may have quota, the root first.
func (l *Link) StewardsOf(edge unit.NodeID) []unit.StewardID {
	stewards := []unit.StewardID{l.Steward}
	for i := range l.Blocks {
		if l.Blocks[i].MayHold(edge) {
			stewards = append(stewards, l.Blocks[i].Steward)
		}
	}
	return stewards
}

// HoldersAt lists the edges that may have quota of the link from a steward.
func (l *Link) HoldersAt(steward unit.StewardID) []unit.NodeID {
	switch b := l.Block(steward); {
	case b != nil:
		return slices.Concat(b.Sharers, b.Former)
	case steward == l.Steward:
		return l.Holders()
	}
	return nil
}

// MayHoldFrom is MayHold for the quota of one of the link's stewards.
func (p *Plan) MayHoldFrom(steward unit.StewardID, edge unit.NodeID, link unit.LinkID) bool {
	if !p.MayHold(edge, link) {
		return false
	}
	b := p.Links[link].Block(steward)
	return p.Links[link].Steward == steward || b != nil && b.MayHold(edge)
}

// keepsBlocks reports whether the link still lists all of old's deputies.
func (l *Link) keepsBlocks(old *Link) bool {
	return !slices.ContainsFunc(old.Blocks, func(b Block) bool { return l.Block(b.Steward) == nil })
}

// blocksClosed reports whether a link's blocks refer only to what the plan lists, and each has a steward of its own.
func (p *Plan) blocksClosed(l *Link) bool {
	for i := range l.Blocks {
		b := &l.Blocks[i]
		distinct := b.Steward != l.Steward && l.Block(b.Steward) == b
		if !distinct || int(b.Steward) >= len(p.Stewards) || !below(b.Sharers, len(p.Nodes)) || !below(b.Former, len(p.Nodes)) {
			return false
		}
	}
	return true
}
