package placement

import (
	"slices"

	"headroom/internal/core/plan"
)

// mostFormerPeers is how many changes of its address a node may miss and still be found.
const mostFormerPeers = 4

func movePeer(n *plan.Node, to string) {
	if n.PeerAddr != "" && n.PeerAddr != to {
		former := slices.DeleteFunc(slices.Concat([]string{n.PeerAddr}, n.FormerPeers), func(address string) bool { return address == to })
		n.FormerPeers = former[:min(len(former), mostFormerPeers)]
	}
	n.PeerAddr = to
}
