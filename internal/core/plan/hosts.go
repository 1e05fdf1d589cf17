package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// HasStewardMachines reports whether the topology names any. Edges then host no replica.
func (p *Plan) HasStewardMachines() bool {
	return slices.ContainsFunc(p.Nodes, func(n Node) bool { return n.StewardMachine && n.State == Active })
}

// Hosts lists, in order, the nodes that may hold replicas: the active steward machines, or the
// active edges of a cluster that has none. A replica on any other node must move to one of these.
func (p *Plan) Hosts() []unit.NodeID {
	machines := p.HasStewardMachines()
	var ids []unit.NodeID
	for i := range p.Nodes {
		if n := &p.Nodes[i]; n.State == Active && n.StewardMachine == machines && !n.IsStandby() {
			ids = append(ids, unit.NodeID(i))
		}
	}
	return ids
}

// Seat is a node's place in the order of leading, from 0. A node without a seat comes after all that have one.
func (s *Steward) Seat(node unit.NodeID) int {
	if i := slices.Index(s.Seats, node); i >= 0 {
		return i
	}
	return len(s.Seats)
}

// Likely lists the nodes on which to look for the steward without other news, its likely leader first.
func (s *Steward) Likely() []unit.NodeID {
	if len(s.Seats) > 0 {
		return s.Seats
	}
	return s.Founders
}

// HasAuthority reports whether a node is believed when it speaks for a steward, gives a plan or asks for an operator's token.
func (p *Plan) HasAuthority(id unit.NodeID) bool {
	return !p.MachinesOnly || int(id) < len(p.Nodes) && p.Nodes[id].StewardMachine
}

// Distrusts returns the plan's rank if it does not trust a node's disk, and else zero. An old disk has an old plan, which may.
func (p *Plan) Distrusts(id unit.NodeID) Rank {
	if int(id) < len(p.Nodes) && p.Nodes[id].TrustDisk != TrustAlways {
		return p.Rank()
	}
	return Rank{}
}
