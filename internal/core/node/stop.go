package node

import (
	"fmt"
	"time"

	"headroom/internal/core/edge"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// handOverPatience is how long a stopping node goes on serving while others take over the stewards that it leads,
// and show that they can do without it.
const handOverPatience = 2 * time.Second

// rejoinPatience is how much longer it serves while a member that was moved just before rejoins. If it were then moved too, the steward would need an operator.
// It waits as long for a peer that is fetching older events.
const rejoinPatience = 4 * time.Second

// StopLimit is how long a stopping node must be driven at most. Whatever it waits for, it closes its log a second before that.
const (
	StopLimit   = 7500 * time.Millisecond
	closeWithin = StopLimit - time.Second
)

// Why a process has ended.
var (
	ErrUnbacked   = edge.ErrUnbacked
	ErrSuperseded = edge.ErrSuperseded
)

// Stop begins a clean stop: the node hands over its stewards, and then closes its run. It must be
// driven as before until Stopped.
func (n *Node) Stop() {
	if !n.stopping {
		n.stopping, n.stopAt = true, n.clock.Mono().Add(handOverPatience)
		if n.edge != nil {
			n.edge.Leave(n.leavesOpen)
			n.callOut()
		}
		n.host.Leave()
		n.keeper.Leave()
		n.shelf.Leave()
	}
}

// LeaveLogOpen comes before Stop, if the node is about to start again on this machine. To that start the stop is a crash, so
// it needs no other node. Without a boot mark it would be a break, and an older release may follow before feature version 8.
// A leader that can hand over does so instead.
func (n *Node) LeaveLogOpen() {
	n.leavesOpen = n.edge != nil && !n.stopping && n.marked && n.Plan().Allows(plan.GrowthFeatures) && !n.edge.CanHandOver()
}

// LeavesLogOpen reports whether LeaveLogOpen has taken effect, or the stop has found the edge cut off.
func (n *Node) LeavesLogOpen() bool { return n.leavesOpen }

// StopAlone is Stop for when the whole cluster is stopping. It closes the run at once, and the
// process may end as soon as it has synced what the node has written.
func (n *Node) StopAlone() { n.stopping, n.stopAt, n.alone = true, 0, true }

// Stopped reports whether a clean stop has nothing more to wait for.
func (n *Node) Stopped() bool {
	if n.edge == nil || n.leavesOpen || n.stopping && !n.closing { // A leader that hands over closes before its stewards have left.
		return n.closing
	}
	return n.edge.Closed() || n.alone && n.edge.Sealed()
}

// Unbacked returns an edge.ErrUnbacked if a stop may leave this node's disk with the only copy of a log or of older events, its own or another's, or with a vote that a steward needs.
func (n *Node) Unbacked() error {
	if n.leavesOpen && n.call.unanswered {
		return errLeftOpen
	} else if n.leavesOpen {
		return nil
	}
	if n.Plan().Nodes[n.self].State == plan.Retired { // Nothing of its own is live, and retiring has waited for its copies.
		return nil
	}
	if n.edge != nil && n.edge.Unbacked() != nil {
		return n.edge.Unbacked()
	}
	if owner, found := n.keeper.Orphan(n.clock.Mono()); found {
		return fmt.Errorf("%w: it has a copy of the log of %s, which is not known to run, and that may be the last", edge.ErrUnbacked, n.Plan().Nodes[owner].Name)
	}
	if owner, found := n.shelf.OnlyCopy(); found {
		return fmt.Errorf("%w: it has older events of %s that no other node is known to have, so a new folder would lose them", edge.ErrUnbacked, n.Plan().Nodes[owner].Name)
	}
	if len(n.neededBy) > 0 {
		return fmt.Errorf("%w: steward %s has shown no majority without it, so a new folder would need 'headroom refound', and edges may be fenced", edge.ErrUnbacked, n.Plan().Stewards[n.neededBy[0]].Name)
	}
	return nil
}

// Superseded returns an error once a later start has taken over this node. The process must then end.
func (n *Node) Superseded() error {
	if err := n.Supplanted(); err != nil || n.edge == nil {
		return err
	}
	return n.edge.Superseded()
}

// stop closes the run when its time has come, and returns when that will be.
func (n *Node) stop() unit.Mono {
	if !n.stopping {
		return unit.Never
	}
	if n.clock.Mono() < n.stopAt && (!n.host.HandedOver() || !n.host.Spared() || n.keeper.Calling() || n.call.unanswered || n.edge != nil && n.edge.Needed()) {
		return n.stopAt
	}
	if until := n.stopAt.Add(rejoinPatience); n.clock.Mono() < until && !n.closing && !n.alone && (n.host.Replacing() || n.shelf.Lending()) {
		return until
	}
	if !n.closing {
		n.leavesOpen = n.leavesOpen || n.call.unanswered
		n.neededBy = n.host.Indispensable()
		n.warnOfMove()
	}
	if n.closing = true; n.edge != nil && !n.leavesOpen {
		n.edge.Close(n.closeBy())
	}
	return unit.Never
}

func (n *Node) closeBy() unit.Mono {
	if n.alone {
		return 0
	}
	return n.stopAt.Add(closeWithin - handOverPatience)
}

func (n *Node) warnOfMove() {
	if len(n.neededBy) > 0 && !n.alone && !n.leavesOpen {
		n.env.Note("a steward has no majority without this node; if its folder is moved or copied, 'headroom attest all' must follow the next start", "steward", n.Plan().Stewards[n.neededBy[0]].Name)
	}
}
