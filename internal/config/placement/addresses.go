package placement

import (
	"slices"

	"headroom/internal/core/plan"
)

// mostFormerAddresses is how many changes of an address a node may miss and still be found.
const mostFormerAddresses = 4

func moveNode(n *plan.Node, peer, api string) {
	n.FormerPeers, n.FormerAPIs = leaving(n.PeerAddr, peer, n.FormerPeers), leaving(n.APIAddr, api, n.FormerAPIs)
	n.PeerAddr, n.APIAddr = peer, api
}

// leaving returns a node's former addresses once it has moved from one to another.
func leaving(from, to string, formers []string) []string {
	if from == "" || from == to {
		return formers
	}
	formers = slices.DeleteFunc(slices.Concat([]string{from}, formers), func(address string) bool { return address == to })
	return formers[:min(len(formers), mostFormerAddresses)]
}
