package node

import "headroom/internal/core/wire"

// Witnessed returns what this node's edge remembers of a steward.
func (n *Node) Witnessed(g wire.Group) wire.Witness { return n.edge.Witnessed(g) }
