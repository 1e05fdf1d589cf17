package placement

import (
	"slices"

	"headroom/internal/core/plan"
)

// limitDrainingTrust trusts a draining node's disk, syncs or battery clock only while every other node's is. The file no longer lists it,
// and so could not withdraw that trust by name. A standby keeps its edge's trust, which is what its start goes by.
func (d *draft) limitDrainingTrust() {
	nodes := d.next.Nodes
	untrusted := slices.IndexFunc(nodes, func(n plan.Node) bool { return n.State == plan.Active && n.TrustDisk != plan.TrustAlways })
	doubted := slices.ContainsFunc(nodes, func(n plan.Node) bool { return n.State == plan.Active && !n.TrustRTC })
	syncsTwice := slices.ContainsFunc(nodes, func(n plan.Node) bool { return n.State == plan.Active && !n.TrustSync })
	for id := range nodes {
		if syncsTwice && nodes[id].State == plan.Draining {
			nodes[id].TrustSync = false
		}
		if doubted && nodes[id].State == plan.Draining {
			nodes[id].TrustRTC = false
		}
		if n := &nodes[id]; untrusted >= 0 && n.State == plan.Draining && n.TrustDisk == plan.TrustAlways {
			n.TrustDisk = nodes[untrusted].TrustDisk
		}
	}
	for id := range nodes {
		if n := &nodes[id]; n.State == plan.Draining && n.IsStandby() {
			edge := &nodes[*n.StandbyOf]
			n.TrustDisk, n.TrustRTC, n.TrustSync = edge.TrustDisk, edge.TrustRTC, edge.TrustSync
		}
	}
}
