package edge

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// search is the state of an edge's search for a leader that does not answer.
type search struct {
	turn       int
	redirected bool // Another node named the leader, which has not been tried yet.
	deaf       bool // A redirect has been followed since the last message. Following more could loop between two nodes.
}

// nextContact picks whom to try after some tries that went unanswered: by turns the last known
// leader, and anyone who may know of a new one.
func (e *Edge) nextContact(a *account, tries int) unit.NodeID {
	if a.redirected {
		a.redirected = false
		return a.leader
	}
	a.deaf = false
	if tries%2 == 0 {
		return a.leader
	}
	if tries == 1 {
		return e.plan.Stewards[a.group.Steward].Fallback(e.self, a.leader)
	}
	// Asking a peer takes no handshake, and a new leader announces itself. So the other voters are
	// left alone for the first seconds, in which all their edges would otherwise call on them.
	const voterTries = 7
	others := e.plan.Nodes[e.self].Peers
	if tries >= voterTries || len(others) == 0 {
		others = slices.Concat(a.voters, others)
	}
	a.turn = (a.turn + 1) % len(others)
	return others[a.turn]
}

// Leader returns a steward's leader, if this edge is in touch with it.
func (e *Edge) Leader(g wire.Group) (unit.NodeID, bool) {
	a := e.account(g)
	if a == nil || !a.checkedIn || a.end.Tries() > 0 {
		return 0, false
	}
	return a.leader, true
}

func (e *Edge) hearRedirect(m *wire.Redirect) {
	a := e.account(m.Group)
	if a == nil || a.deaf || int(m.Leader) >= len(e.plan.Nodes) {
		return
	}
	if a.hellos == 1 && m.Leader == a.leader {
		return // A peer agrees with the guess that has just been tried.
	}
	a.leader, a.redirected, a.deaf = m.Leader, true, true
	a.helloAt, a.wake = 0, 0
	a.end.Hurry(e.clock.Mono())
}

// askPeers asks them where the leader is, in case the edge's own guess is down. That takes no new
// connection, and usually one of them deals with the same steward.
func (e *Edge) askPeers(a *account) {
	for _, peer := range e.plan.Nodes[e.self].Peers {
		if peer != a.leader {
			a.post(peer, &wire.Hello{Group: a.group})
		}
	}
}
