package plan

import "headroom/internal/core/unit"

// An edge with a standby is a pair of nodes, its halves. The edge's paths, home, backups and accounts go by the id of its
// own node, whichever half leads.

// IsStandby reports whether a node is another's standby. It may be leading that edge.
func (n *Node) IsStandby() bool { return n.StandbyOf != nil }

// IsEdge reports whether a node is the one by whose id an edge goes.
func (n *Node) IsEdge() bool { return !n.StewardMachine && !n.IsStandby() }

// Hosting is the operator's preference. Without one, an edge with a standby is avoided: a takeover needs the edge's home,
// and would wait for an election if that had lost its leader with the same machine.
func (n *Node) Hosting() Preference {
	if n.Steward == Indifferent && n.Standby != nil {
		return Avoid
	}
	return n.Steward
}

// EdgeOf returns the edge that a standby stands by for. It returns any other node, or one that only a later plan knows, as it is.
func (p *Plan) EdgeOf(id unit.NodeID) unit.NodeID {
	if int(id) < len(p.Nodes) && p.Nodes[id].IsStandby() {
		return *p.Nodes[id].StandbyOf
	}
	return id
}

// Partner returns the other half of a node's pair, until the standby is retired.
func (p *Plan) Partner(id unit.NodeID) (other unit.NodeID, has bool) {
	switch {
	case int(id) >= len(p.Nodes) || p.Retired(id):
		return 0, false
	case p.Nodes[id].IsStandby():
		return *p.Nodes[id].StandbyOf, true
	case p.Nodes[id].Standby != nil:
		return *p.Nodes[id].Standby, true
	}
	return 0, false
}

// HadStandby reports whether an edge has a standby, or has retired one.
func (p *Plan) HadStandby(edge unit.NodeID) bool {
	for i := range p.Nodes {
		if of := p.Nodes[i].StandbyOf; of != nil && *of == edge {
			return true
		}
	}
	return false
}

// Halves lists the nodes that may lead a node's edge, with the edge's own first.
func (p *Plan) Halves(id unit.NodeID) []unit.NodeID {
	edge := p.EdgeOf(id)
	if standby, has := p.Partner(edge); has {
		return []unit.NodeID{edge, standby}
	}
	return []unit.NodeID{edge}
}

// WantsPair reports whether the topology gives a node's edge a standby. One that is draining is to leave the lead to the edge's own node.
func (p *Plan) WantsPair(id unit.NodeID) bool {
	standby, has := p.Partner(p.EdgeOf(id))
	return has && p.Nodes[standby].State == Active
}

// pairClosed reports whether a node's other half is in the plan, and names it in turn.
func (p *Plan) pairClosed(id unit.NodeID) bool {
	n := &p.Nodes[id]
	if n.IsStandby() && (int(*n.StandbyOf) >= len(p.Nodes) || n.StewardMachine || !p.Nodes[*n.StandbyOf].IsEdge()) {
		return false
	}
	other, has := p.Partner(id)
	back, hasToo := p.Partner(other)
	return !has || hasToo && back == id && n.IsStandby() != p.Nodes[other].IsStandby()
}
