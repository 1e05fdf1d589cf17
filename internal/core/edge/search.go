package edge

import (
	"slices"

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
	redirected bool // Another node named the leader, which has not been tried yet.
	deaf       bool // A redirect has been followed since the last message. Following more could loop between two nodes.
}

// nextContact picks whom to try after some tries that went unanswered: by turns the last known
// leader, and anyone who may know of a new one.
func (q *quota) nextContact(a *account, tries int) unit.NodeID {
	if a.redirected {
		a.redirected = false
		return a.leader
	}
	a.deaf = false
	others := q.plan.Nodes[q.self].Peers
	switch {
	case tries == secondTry && a.checkedIn && a.term > 0:
		return q.secondChoice(a)
	case tries >= voterTries:
		others = slices.Concat(a.voters, q.plan.Stewards[a.group.Steward].Seats, others)
	}
	if tries%2 == 0 || len(others) == 0 {
		return a.leader
	}
	a.turn = (a.turn + 1) % len(others)
	return others[a.turn]
}

// secondChoice is the member to try in place of the present contact: the next in the order of
// leading, or without such an order one that spreads the edges over the members.
func (q *quota) secondChoice(a *account) unit.NodeID {
	seats := q.plan.Stewards[a.group.Steward].Seats
	if i := slices.IndexFunc(seats, func(id unit.NodeID) bool { return id != a.leader }); i >= 0 {
		return seats[i]
	}
	others := slices.DeleteFunc(slices.Clone(a.voters), func(id unit.NodeID) bool { return id == a.leader })
	if len(others) == 0 {
		return a.leader
	}
	return others[int(q.self)%len(others)]
}

// standbys lists the nodes that are next in line to lead this edge's stewards and lead none of them now.
// If there is none, it lists one leader.
func (q *quota) standbys() []unit.NodeID {
	var next []unit.NodeID
	for _, a := range q.accounts {
		id := q.secondChoice(a)
		if !slices.Contains(next, id) && !slices.ContainsFunc(q.accounts, func(other *account) bool { return other.leader == id }) {
			next = append(next, id)
		}
	}
	if len(next) == 0 && len(q.accounts) > 0 {
		return []unit.NodeID{q.accounts[0].leader}
	}
	return next
}

// leader returns a steward's leader, if this edge is in touch with it.
func (q *quota) leader(g wire.Group) (unit.NodeID, bool) {
	a := q.account(g)
	if a == nil || !a.checkedIn || a.term == 0 || a.end.Tries() > 0 {
		return 0, false
	}
	return a.leader, true
}

func (q *quota) hearRedirect(m *wire.Redirect) {
	a := q.account(m.Group)
	if a == nil || a.deaf || int(m.Leader) >= len(q.plan.Nodes) {
		return
	}
	if a.hellos == 1 && m.Leader == a.leader {
		return // A peer agrees with the guess that has just been tried.
	}
	a.leader, a.redirected, a.deaf = m.Leader, true, true
	a.helloAt, a.wake = 0, 0
	a.end.Hurry(q.clock.Mono())
}

// askPeers asks them where the leader is, in case the edge's own guess is down. That takes no new
// connection, and usually one of them deals with the same steward.
func (q *quota) askPeers(a *account) {
	for _, peer := range q.plan.Nodes[q.self].Peers {
		if peer != a.leader {
			a.post(peer, q.hello(a))
		}
	}
}
