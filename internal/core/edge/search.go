package edge

import (
	"slices"

	"headroom/internal/core/relay"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file finds a steward that does not answer.
//
// A call on a new node costs both a handshake, and all of a steward's edges lose patience together, usually
// because its members are short of time. A new leader announces itself anyway. So an edge asks its peers, to
// which it is connected, and calls on another member only with evidence or after seconds. See journal/searches.md.

const (
	secondTry  = 2 // An edge that was in touch tries a second member now, after 0.7 s of silence.
	voterTries = 7 // From now on it tries them all, after 2 to 3 s.
)

// search is the state of an edge's search for a leader that does not answer.
type search struct {
	turn       int
	lost       []unit.NodeID // These contacts hung up, the latest last. At most two members may be down.
	redirected bool          // Another node named the leader, which has not been tried yet.
	deaf       bool          // A redirect has been followed since the last message. Following more could loop between two nodes.
}

// nextContact picks whom to try after some tries that went unanswered: by turns the last known
// leader, and anyone who may know of a new one.
func (e *Edge) nextContact(a *account, tries int) unit.NodeID {
	if a.redirected {
		a.redirected = false
		return a.leader
	}
	a.deaf = false
	others := e.informants(a)
	switch {
	case tries == secondTry && a.checkedIn && a.term > 0:
		return e.secondChoice(a)
	case tries >= voterTries:
		others = slices.Concat(a.voters, e.plan.Nodes[e.self].Peers)
	}
	if tries%2 == 0 || len(others) == 0 {
		return a.leader
	}
	a.turn = (a.turn + 1) % len(others)
	return others[a.turn]
}

// SetRelayWidth replaces relay.DefaultWidth, if the width is not zero.
func (e *Edge) SetRelayWidth(width int) { e.widths = relay.Widths{Limit: width} }

// informants are the peers that are worth asking. Of a wide steward a peer knows only its own relay.
func (e *Edge) informants(a *account) []unit.NodeID {
	if e.widths.Wide(e.plan, a.group.Steward) {
		return nil
	}
	return e.plan.Nodes[e.self].Peers
}

// secondChoice is the member that a leader would give this edge as its relay, in place of its present contact.
func (e *Edge) secondChoice(a *account) unit.NodeID {
	usable := func(id unit.NodeID) bool { return id != a.leader && !slices.Contains(a.lost, id) }
	return relay.Assigned(e.self, a.voters, usable, a.leader)
}

// HungUp notes that a node seems to have died. No election follows the death of a relay, and so no
// announcement either. Its edges must therefore move by themselves.
func (e *Edge) HungUp(node unit.NodeID) {
	for _, a := range e.accounts {
		if a.leader != node || !e.widths.Wide(e.plan, a.group.Steward) {
			continue
		}
		a.lost = append(a.lost[max(len(a.lost)-1, 0):], node)
		if a.leader = e.secondChoice(a); a.end.Wake() != unit.Never {
			a.redirected, a.wake = true, 0
			a.end.Hurry(e.clock.Mono())
		}
	}
}

// Leader returns a steward's leader, if this edge is in touch with it.
func (e *Edge) Leader(g wire.Group) (unit.NodeID, bool) {
	a := e.account(g)
	if a == nil || !a.checkedIn || a.term == 0 || a.end.Tries() > 0 {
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
	for _, peer := range e.informants(a) {
		if peer != a.leader {
			a.post(peer, &wire.Hello{Group: a.group})
		}
	}
}
