package node

import "headroom/internal/core/view"

// Uses returns a page of what this node's edge has booked, route by route.
func (n *Node) Uses(cursor int) view.Uses { return n.edge.Uses(cursor) }
