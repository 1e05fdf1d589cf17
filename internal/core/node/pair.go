package node

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file lets either machine of an edge with a standby speak for it. Stewards and backups know only the edge's id.

// halves is an Env that sends what is meant for such an edge to the machine that runs it. A wrong guess
// only loses a message, and the rare ones, which a start or a silent edge depends on, go to both.
type halves struct {
	*bundler
	speakers map[unit.NodeID]unit.NodeID // This machine of each edge has last spoken as the one that runs it.
}

// Send implements env.Env.
func (h *halves) Send(to unit.NodeID, m wire.Message) {
	standby, paired := h.plan.Partner(to)
	if !paired || h.plan.Nodes[to].IsStandby() {
		h.bundler.Send(to, m)
		return
	}
	var forEdge, frequent bool
	switch m.(type) {
	case *wire.Standing, *wire.Register, *wire.BackupsListed, *wire.Paired, *wire.Sealed, *wire.FormerCopy:
		forEdge = true
	case *wire.Statement, *wire.Receipt, *wire.Chunk:
		forEdge, frequent = true, true
	default:
		forEdge, frequent = h.betweenBackups(to, m), true
	}
	switch speaker, known := h.speakers[to]; {
	case !forEdge:
	case !frequent || !known:
		h.bundler.Send(standby, m)
	case speaker == standby:
		to = standby
	}
	h.bundler.Send(to, m)
}

// betweenBackups reports whether a message is about the volumes of an edge that this node is no machine of.
func (h *halves) betweenBackups(edge unit.NodeID, m wire.Message) bool {
	owner, aboutVolumes := volumesOf(m)
	return aboutVolumes && owner == edge && h.plan.EdgeOf(h.self) != edge
}

func volumesOf(message wire.Message) (owner unit.NodeID, ok bool) {
	switch m := message.(type) {
	case *wire.Inventory:
		return m.Owner, true
	case *wire.Catalogue:
		return m.Owner, true
	case *wire.AskPiece:
		return m.Owner, true
	case *wire.Piece:
		return m.Asked.Owner, true
	}
	return 0, false
}

// hear notes which machine runs the sender's edge, and returns the id by which a backup knows that.
func (h *halves) hear(from unit.NodeID, m wire.Message) unit.NodeID {
	edge := h.plan.EdgeOf(from)
	if _, paired := h.plan.Partner(from); !paired {
		return edge
	}
	switch m.(type) {
	case *wire.CheckIn, *wire.Report, *wire.Ship, *wire.Fetch:
		h.speakers[edge] = from
	}
	if edge == h.plan.EdgeOf(h.self) {
		return from
	}
	return edge
}

// mayBeStandby reports whether a node that only a later plan knows may be speaking for an edge whose copy this one has.
func (n *Node) mayBeStandby(from unit.NodeID) bool {
	return int(from) >= len(n.Plan().Nodes) && !n.keeper.HasCopy(from)
}

// fromPartner hands the edge a message that counts only from its other machine.
func (n *Node) fromPartner(from unit.NodeID, m wire.Message) {
	if n.edge != nil {
		n.edge.ReceivePartner(from, m)
		n.edge.Deliver() // Neither the standby's write nor the leader's answers may wait for the rest of the step.
	}
}
