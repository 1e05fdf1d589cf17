package node

import "headroom/internal/core/commitlog"

// This file holds what a node makes of its disk.

// bind lets the host forget what spoke against the disk, once the edge and the replicas have saved what they make of it.
func (n *Node) bind() {
	if n.unbound && (n.edge == nil || n.edge.Judged()) && !n.host.Opening() {
		if n.unbound = false; n.edge != nil {
			n.edge.Bound()
		}
		n.env.Bind()
	}
}

// BindingSaved tells the node that what Env.Bind asked for is synced.
func (n *Node) BindingSaved() {
	if n.edge != nil {
		n.edge.BindingSaved()
	}
}

// Stalled reports whether the disk has stopped saving, so that a newer plan may not become current for long.
func (n *Node) Stalled() bool {
	return n.planStalled() || n.edge != nil && n.edge.Stalled() || n.host.Stalled()
}

// planStalled matters even on a full disk, where the edge's log goes on in the space that it has reserved: the edge
// knows that its paths, capacities and link numbers may have changed.
func (n *Node) planStalled() bool {
	since, unsaved := n.plans.Unsaved()
	return unsaved && n.clock.Mono().Sub(since) >= commitlog.StallAfter
}
