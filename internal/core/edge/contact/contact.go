// Package contact finds the leader of a steward that does not answer.
//
// A call on a new node costs both a handshake, and all of a steward's edges lose patience together, usually
// because its members are short of time. A new leader announces itself anyway. So an edge asks its peers, to
// which it is connected, and calls on another member only with evidence or after seconds. See journal/searches.md.
package contact

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Greetings are repeated after FirstGreeting, and then ever less often.
const (
	FirstGreeting = 100 * time.Millisecond
	SlowGreeting  = 800 * time.Millisecond
)

const (
	secondTry  = 2 // An edge that was in touch tries a second member now, after 0.7 s of silence.
	voterTries = 7 // From now on it tries them all, after 2 to 3 s.
)

// Contact is what an edge knows of where a steward's leader is.
type Contact struct {
	Group     wire.Group
	Leader    unit.NodeID
	Term      unit.Term
	Greetings int // So many have been sent since the edge last had what it wanted.
	GreetAt   unit.Mono

	self       unit.NodeID
	voters     []unit.NodeID
	turn       int
	redirected bool // Another node named the leader, which has not been tried yet.
	deaf       bool // A redirect has been followed since the last message. Following more could loop between two nodes.
}

// New returns a contact that first tries the hint, if there is one.
func New(p *plan.Plan, self unit.NodeID, id unit.StewardID, hint *unit.NodeID) Contact {
	s := &p.Stewards[id]
	c := Contact{Group: wire.Group{Steward: id, Generation: s.Generation}, Leader: s.Likely()[0], self: self, voters: s.Likely()}
	if hint != nil && int(*hint) < len(p.Nodes) {
		c.Leader = *hint
	}
	return c
}

// Hint returns the leader, unless it is where a new contact would look anyway. A restarted edge calls there first, and after a
// restart of every node that one stands first. A wrong guess costs a handshake with each of the steward's edges.
func (c *Contact) Hint(p *plan.Plan) *unit.NodeID {
	if c.Leader == p.Stewards[c.Group.Steward].Likely()[0] {
		return nil
	}
	return new(c.Leader)
}

// Follow notes that a node leads in a term, and any voters that it names. It reports whether the term is new.
func (c *Contact) Follow(leader unit.NodeID, term unit.Term, voters []unit.NodeID) (elected bool) {
	elected = term > c.Term
	c.Leader, c.Term, c.deaf = leader, term, false
	if len(voters) > 0 {
		c.voters = voters
	}
	return elected
}

// Greet calls send for each node that is due a greeting, and returns when more will be.
func (c *Contact) Greet(now unit.Mono, p *plan.Plan, send func(to unit.NodeID)) unit.Mono {
	if now < c.GreetAt {
		return c.GreetAt
	}
	if c.Greetings == 0 { // The guess may be down. Peers take no new connection, and usually one deals with the same steward.
		for _, peer := range p.Nodes[c.self].Peers {
			if peer != c.Leader {
				send(peer)
			}
		}
	}
	send(c.Next(p, c.Greetings, false))
	c.GreetAt = now.Add(min(FirstGreeting<<min(c.Greetings/2, 3), SlowGreeting))
	c.Greetings++
	return c.GreetAt
}

// Next picks whom to try after some tries that went unanswered: by turns the last known
// leader, and anyone who may know of a new one.
func (c *Contact) Next(p *plan.Plan, tries int, checkedIn bool) unit.NodeID {
	if c.redirected {
		c.redirected = false
		return c.Leader
	}
	c.deaf = false
	others := p.Nodes[c.self].Peers
	switch {
	case tries == secondTry && checkedIn && c.Term > 0:
		return c.Second(p)
	case tries >= voterTries:
		others = slices.Concat(c.voters, p.Stewards[c.Group.Steward].Seats, others)
	}
	if tries%2 == 0 || len(others) == 0 {
		return c.Leader
	}
	c.turn = (c.turn + 1) % len(others)
	return others[c.turn]
}

// Second is the member to try in place of the leader: the next in the order of
// leading, or without such an order one that spreads the edges over the members.
func (c *Contact) Second(p *plan.Plan) unit.NodeID {
	seats := p.Stewards[c.Group.Steward].Seats
	if i := slices.IndexFunc(seats, func(id unit.NodeID) bool { return id != c.Leader }); i >= 0 {
		return seats[i]
	}
	others := slices.DeleteFunc(slices.Clone(c.voters), func(id unit.NodeID) bool { return id == c.Leader })
	if len(others) == 0 {
		return c.Leader
	}
	return others[int(c.self)%len(others)]
}

// Redirect takes another node's word on who leads, and reports whether that is worth a try.
func (c *Contact) Redirect(p *plan.Plan, leader unit.NodeID) bool {
	justTried := c.Greetings == 1 && leader == c.Leader
	if c.deaf || justTried || int(leader) >= len(p.Nodes) {
		return false
	}
	c.Leader, c.redirected, c.deaf, c.GreetAt = leader, true, true, 0
	return true
}

// Members lists the nodes that may be members of the steward, in order.
func (c *Contact) Members(p *plan.Plan) []unit.NodeID {
	members := slices.Concat(c.voters, p.Stewards[c.Group.Steward].Seats, []unit.NodeID{c.Leader})
	slices.Sort(members)
	return slices.Compact(members)
}

// MayHold reports whether an edge has a path over a link, or once had one, and so must deal with its steward.
func MayHold(l *plan.Link, edge unit.NodeID) bool {
	_, sharer := slices.BinarySearch(l.Sharers, edge)
	_, former := slices.BinarySearch(l.Former, edge)
	return sharer || former
}
