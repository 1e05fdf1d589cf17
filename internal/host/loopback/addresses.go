// Package loopback gives addresses to the nodes of a cluster that is all on one machine, and finds
// such a cluster while it runs.
package loopback

import (
	"fmt"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// AssignAddresses completes the plan that follows old, or a first plan if old is nil. In a cluster
// that is all on loopback and stays there, edges without addresses get free ports. In any other
// cluster every edge must have its addresses already.
func AssignAddresses(old, next *plan.Plan) error {
	if old != nil && !IsLocal(old) || slices.ContainsFunc(addresses(next), func(addr *string) bool { return *addr != "" && !nodedir.IsLoopback(*addr) }) {
		return requireAddresses(next)
	}
	c := Claims{}
	defer c.Release()
	return c.Fill(next)
}

// Confine drops the addresses that are not on loopback, so that a production topology can be
// tried on one machine as it is.
func Confine(old, next *plan.Plan) {
	for i := range next.Nodes {
		n, was := &next.Nodes[i], plan.Node{}
		if old != nil && i < len(old.Nodes) {
			was = old.Nodes[i]
		}
		if !nodedir.IsLoopback(n.APIAddr) {
			n.APIAddr, n.FormerAPIs = was.APIAddr, was.FormerAPIs
		}
		if !nodedir.IsLoopback(n.PeerAddr) {
			n.PeerAddr, n.FormerPeers = was.PeerAddr, was.FormerPeers
		}
	}
}

func requireAddresses(p *plan.Plan) error {
	for _, n := range p.Nodes {
		if n.State != plan.Retired && (n.PeerAddr == "" || n.APIAddr == "") {
			return fmt.Errorf("%s %s needs both a peer and an api address, because the cluster is not all on one machine", n.Kind(), n.Name)
		}
	}
	return nil
}

// IsLocal reports whether every address in a plan is on loopback.
func IsLocal(p *plan.Plan) bool {
	return !slices.ContainsFunc(addresses(p), func(addr *string) bool { return !nodedir.IsLoopback(*addr) })
}

func addresses(p *plan.Plan) []*string {
	var all []*string
	for _, id := range p.Unretired() {
		all = append(all, &p.Nodes[id].APIAddr, &p.Nodes[id].PeerAddr)
	}
	return all
}
