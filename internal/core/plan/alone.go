package plan

import "headroom/internal/core/unit"

// Alone reports whether a node has no other to witness what it does, as in a cluster of one.
func (p *Plan) Alone(id unit.NodeID) bool { return len(p.Nodes[id].Peers) == 0 }
