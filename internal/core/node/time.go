package node

import (
	"time"

	"headroom/internal/core/unit"
)

// WallBehind is how far the present step's reading of the wall clock is behind the node's time, or zero unless peers have confirmed that.
func (n *Node) WallBehind(wall unit.Time) time.Duration {
	if !n.clock.Trusted() {
		return 0
	}
	return n.clock.Now().Sub(wall)
}
