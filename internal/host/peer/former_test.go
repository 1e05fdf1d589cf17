package peer

import (
	"testing"

	"headroom/internal/core/plan"
)

func TestANodeThatMissedItsMoveIsFoundAtItsFormerAddress(t *testing.T) {
	c := newCluster(t, 2)
	c.nodes[0].SetPlan(c.changed(func(nodes []plan.Node) []plan.Node {
		nodes[1].PeerAddr, nodes[1].FormerPeers = nodes[0].PeerAddr, []string{nodes[1].PeerAddr} // The handshake there finds another node.
		return nodes
	}))
	reach(t, c.nodes[0], 1, c.nodes[1])
}
