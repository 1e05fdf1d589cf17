package node

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps the holder of an edge's key from speaking for the cluster, once steward machines hold every steward.
// See journal/an-edges-key.md.

// heed returns as much of a message as its sender has the right to say, or nil. What is not listed is a steward's word.
func (n *Node) heed(from unit.NodeID, m wire.Message) wire.Message {
	p := n.Plan()
	if p.HasAuthority(from) || from == n.self {
		return m
	}
	var allowed bool
	switch m := m.(type) {
	case *wire.Ping, *wire.Pong, *wire.HungUp, *wire.Bundle: // A bundle's parts come here in turn.
		allowed = true
	case *wire.Hello, *wire.CheckIn, *wire.TakeNumber, *wire.ListBackups, *wire.Pair: // These are about the sender's own account.
		allowed = true
	case *wire.Ship, *wire.Seal, *wire.Fetch, *wire.Discard: // These are about its own log.
		allowed = true
	case *wire.Mirror, *wire.Mirrored: // These count only between the two machines of one edge.
		allowed = true
	case *wire.Receipt, *wire.Sealed, *wire.Chunk, *wire.FormerCopy: // These are about the receiver's log, and carry its own tags.
		if n.edge != nil {
			return n.edge.Proven(m)
		}
	case *wire.Inventory, *wire.Catalogue, *wire.AskPiece, *wire.Piece: // These count only between an edge and its backups.
		allowed = true
	case *wire.RaftTestimony, *wire.RaftGone, *wire.Barred: // A replica takes only what a witness can prove.
		allowed = true
	case *wire.RaftCanvass:
		allowed = m.Bar == wire.Bar{}
	case *wire.Redirect:
		allowed = p.HasAuthority(m.Leader)
	case *wire.Alive:
		allowed = m.Node == from || p.EdgeOf(from) == p.EdgeOf(n.self)
	case *wire.Unreached:
		allowed = m.Edge == from
	case *wire.NewPlan:
		allowed = n.believesOffer(from, m)
	case *wire.Report:
		return n.heedReport(p.EdgeOf(from), m)
	}
	if !allowed {
		return nil
	}
	return m
}

// heedReport leaves out of an order each fence for whose end this node lacks the operator's word.
func (n *Node) heedReport(edge unit.NodeID, m *wire.Report) *wire.Report {
	isForged := func(fence unit.IncarnationID) bool { return !n.permits[permit{m.Group, edge, fence}] }
	if m.EndFences == nil || !slices.ContainsFunc(m.EndFences.Fences, isForged) {
		return m
	}
	heeded := *m
	heeded.EndFences = nil
	if permitted := slices.DeleteFunc(slices.Clone(m.EndFences.Fences), isForged); len(permitted) > 0 {
		heeded.EndFences = &wire.FenceEnd{Fences: permitted, Keep: m.EndFences.Keep}
	}
	return &heeded
}

// permit is an operator's word that an edge may end one of its fences with one steward.
type permit struct {
	group wire.Group
	edge  unit.NodeID
	fence unit.IncarnationID
}

// PermitFenceEnd has this process believe an edge's report that an operator has ended some of its fences with a steward.
func (n *Node) PermitFenceEnd(steward unit.StewardID, edge unit.NodeID, fences []unit.IncarnationID) {
	if n.permits == nil {
		n.permits = map[permit]bool{}
	}
	group := wire.Group{Steward: steward, Generation: n.Plan().Stewards[steward].Generation}
	for _, fence := range fences {
		n.permits[permit{group, edge, fence}] = true
	}
}
