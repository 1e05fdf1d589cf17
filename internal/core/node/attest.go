package node

import (
	"errors"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/stewards"
	"headroom/internal/core/unit"
)

// This file holds what a node does on an operator's word, because no node can know it.

// ErrNotStewardLeader means that another node must be asked, or this one a little later.
var ErrNotStewardLeader = errors.New("this node does not lead that steward")

var errNoEdge = errors.New("a steward machine has no edge")

// EndFences makes quota of some of this edge's fences, if its incarnation is still the one that the operator was shown.
// No names means all that are not view.Fence.Earlier. It is done once the edge's view no longer shows EndingFences.
func (n *Node) EndFences(shown unit.IncarnationID, names []unit.IncarnationID, old disk.Fate) error {
	if n.edge == nil {
		return errNoEdge
	}
	return n.edge.EndFences(shown, names, old)
}

// Forfeit frees all that a steward holds for a dead edge, if the edge's epoch is still the one that was seen.
func (n *Node) Forfeit(steward unit.StewardID, edge unit.NodeID, seen unit.Epoch, old disk.Fate) error {
	g := n.host.Group(steward)
	if g == nil || !stewards.On(g).Leading() || int(edge) >= len(n.Plan().Nodes) {
		return ErrNotStewardLeader
	}
	return stewards.On(g).Forfeit(edge, seen, old)
}

// PromiseGeneration gives one of the Arbiter's generations to an order that refounds it, and reports false if another has had it.
func (n *Node) PromiseGeneration(g unit.Generation) bool { return n.host.PromiseGeneration(g) }

// TakeOrder lets this process found the stewards that a plan refounds on this node, once that plan is adopted.
func (n *Node) TakeOrder(next *plan.Plan) { n.host.TakeOrder(next) }

// VouchForReplicas lets this node's replicas stop waiting for other members, and returns their
// stewards. The operator attests that this disk has lost nothing and has not been cloned.
func (n *Node) VouchForReplicas() []unit.StewardID { return n.host.Vouch() }

// MayAttestDisk refuses AttestDisk for a copy whose original could still go on alone.
func (n *Node) MayAttestDisk(original disk.Fate) error {
	if n.edge == nil {
		return nil
	}
	return n.edge.MayAttestDisk(original)
}

// AttestDisk lets this node's edge continue with its own log, on the same word, unless a witness contradicts that.
// It reports whether the edge's start had yet to give its verdict.
func (n *Node) AttestDisk() bool { return n.edge != nil && n.edge.AttestDisk() }

// GiveUpBackups lets the edge's start do without some backups' copies, and returns those that it was waiting for.
func (n *Node) GiveUpBackups(backups []unit.NodeID) (givenUp []unit.NodeID) {
	for _, b := range backups {
		if awaited := n.edge != nil && n.edge.GiveUp(b); awaited {
			givenUp = append(givenUp, b)
		}
	}
	return givenUp
}

// DeclarePutBack treats this node's disk as one that was put back to an earlier state. Its edge
// breaks, and its replicas are discarded.
func (n *Node) DeclarePutBack() {
	if n.edge != nil {
		n.edge.DeclarePutBack()
		n.tellStewards()
	}
	n.host.Disown()
}

// RunEnded reports whether it is too late for DeclarePutBack, since the edge's run is closed or superseded.
func (n *Node) RunEnded() bool { return n.closing || n.edge != nil && n.edge.RunEnded() }

// WatchSaves returns a function that reports whether all that the edge and the replicas have done so far would outlast a crash.
func (n *Node) WatchSaves() func() bool {
	if n.edge == nil {
		return n.host.WatchSaves()
	}
	edge, replicas := n.edge.WatchSaves(), n.host.WatchSaves()
	return func() bool { return edge() && replicas() }
}
