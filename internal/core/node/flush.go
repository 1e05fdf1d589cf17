package node

import (
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/planlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file ends a step. Nearly every step is routine: it brings requests, copies of other edges' frames, or the sync of either.
// Only the parts that those concern are then flushed, and the others rest.
//
// No part has to say that it has work, so none can forget to. Any other input ends the rest, as does any part's timer, and no rest
// lasts long. The simulator checks that a routine input leaves the others nothing to do. See journal/routine-steps.md.

const (
	// A step that comes this long after the last full one is full too, for the sake of chores that wake no node.
	usualRest = 20 * time.Millisecond
	// If none comes, the node is woken after this long.
	longestRest = 50 * time.Millisecond
	// What requests leave behind is cleared up after so many.
	restRequests = 16
)

// input is a set of kinds of input.
type input uint8

const (
	request input = 1 << iota
	ownSync       // A frame of the edge's log has been synced, here or at the standby, or has come from the leader.
	copied        // A copy has come, or has been synced.
	unusual

	forEdge = request | ownSync
)

func kindOfMessage(m wire.Message) input {
	switch m := m.(type) {
	case *wire.Ship:
		if len(m.Commits) == 0 && !m.Gap {
			return copied
		}
	case *wire.Mirror, *wire.Mirrored:
		return ownSync
	}
	return unusual
}

func kindOfSync(log disk.LogID) input {
	switch log.Kind {
	case disk.Edge:
		return ownSync
	case disk.Backup, disk.SecondBackup:
		return copied
	default:
		return unusual
	}
}

// rest is the time since the last full step.
type rest struct {
	since    unit.Mono
	settled  bool  // Nothing is under way that goes on with each step.
	pending  input // These have come since the last Flush.
	requests int

	// The edge, the copies and all the others want a step then.
	edgeAt, copiesAt, othersAt unit.Mono
}

func (r *rest) note(kind input) {
	if r.pending |= kind; kind == request {
		r.requests++
	}
}

func (r *rest) wake() unit.Mono { return min(r.edgeAt, r.copiesAt, r.othersAt) }

// Stir has the next Flush look at every part.
func (n *Node) Stir() { n.rest.note(unusual) }

// Resting reports whether a Flush would now pass over some parts.
func (n *Node) Resting() bool {
	r, now := &n.rest, n.clock.Mono()
	lasts := r.settled && now < r.wake() && now.Sub(r.since) < usualRest && r.requests < restRequests
	return lasts && r.pending&unusual == 0 && n.clock.Trusted() && (r.pending&forEdge == 0 || n.edge != nil && n.edge.Settled())
}

// Flush emits writes and messages, and returns when to wake the node if nothing happens.
func (n *Node) Flush() unit.Mono {
	n.pacer.Open(n.edge != nil && n.edge.AnswersWait())
	if n.Resting() {
		n.flushRoutine()
	} else {
		n.flushAll()
	}
	n.post.flush()
	if n.pacer.Behind() {
		n.Stir()
	}
	return min(n.rest.wake(), n.pacer.Close())
}

// flushRoutine flushes the parts that the inputs concern.
func (n *Node) flushRoutine() {
	r := &n.rest
	if r.pending&forEdge != 0 {
		r.edgeAt = n.edge.FlushRoutine()
		n.markClock()
		if n.edge.Deliver(); n.shelf.Writing() {
			r.othersAt = min(r.othersAt, n.shelf.Flush())
		}
	}
	if r.pending&copied != 0 {
		r.copiesAt = n.keeper.Flush(n.clock.Mono())
	}
	r.othersAt = min(r.othersAt, r.since.Add(longestRest), n.clock.Poll(n.ping))
	r.pending, r.settled = 0, r.pending&forEdge == 0 || n.edge.Settled()
}

func (n *Node) flushAll() {
	r, now := &n.rest, n.clock.Mono()
	*r = rest{since: now, edgeAt: unit.Never}
	wake := n.flushEdge()
	if !n.announced {
		n.announce()
	}
	wake = min(wake, n.clock.Poll(n.ping), n.remind(), n.fetchPlan(), n.keepWarm(), n.showAlive(), n.weighNews(), n.watchReach())
	r.copiesAt = n.keeper.Flush(now)
	wake = min(wake, n.shelf.Flush())
	if n.edge != nil && n.edge.Needed() {
		n.host.InquireAhead()
	}
	n.host.WeighDuty(n.stopping || n.makesWay(), n.Stalled())
	n.tellEdge()
	r.othersAt = min(wake, n.host.Flush(n.savePlan), n.fillOutline())
	r.settled = !n.stopping && (n.edge == nil || n.edge.Settled())
}

// flushEdge returns when a stop that waits is due.
func (n *Node) flushEdge() (stopAt unit.Mono) {
	if n.edge == nil {
		n.markClock()
		stopAt = n.stop()
		n.bind()
		return stopAt
	}
	n.follow(n.edge.Adopt())
	n.edge.Secure()
	stopAt = n.stop()
	n.rest.edgeAt = n.edge.Flush()
	n.tellStewards()
	n.markClock()
	n.edge.Deliver()
	n.bind()
	if n.edge.Serves() { // A crash can now resume only this run, which has done without any lost plans.
		n.env.AcceptDamage(planlog.ID)
	}
	return stopAt
}
