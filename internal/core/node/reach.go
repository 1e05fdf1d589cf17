package node

import (
	"maps"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file finds the members of a steward that its edges cannot reach, so that another leads.
//
// Raft keeps a leader that reaches its followers, and a leader cannot tell an edge that it has lost from one that is
// dead. So the edges bear witness. One that is sent to a leader pings it, and tells the other members if it gets no
// answer. It pings those as well, so that the lead goes straight to one that it reaches.
// It goes on pinging and telling after the lead has moved, which keeps that member from taking it back.

const (
	reachPeriod = 500 * time.Millisecond // An edge pings and tells this often.
	// So many pings go unanswered before it tells. A leader that has died is replaced sooner than that.
	pingsToMiss = 4
	// A complaint counts once it has lasted this long, since the first may only have overtaken a ping at the end of a partition.
	complaintRipens = 3 * reachPeriod / 2
	complaintLapses = 4 * reachPeriod
)

// reach is what a node knows of who cannot reach whom.
type reach struct {
	suspects   []suspect
	complaints map[complaint]spell
	missing    map[member]int // So many edges cannot reach each.
	dueAt      unit.Mono
}

// suspect is a member that has not answered a ping since this edge was sent to its steward's leader.
type suspect struct {
	group wire.Group
	node  unit.NodeID
	pings int
}

type member struct {
	steward unit.StewardID
	node    unit.NodeID
}

// complaint is one edge's word that it cannot reach one member.
type complaint struct {
	member
	edge unit.NodeID
}

type spell struct{ first, last unit.Mono }

// missedBy is how many edges cannot reach a member of a steward.
func (r *reach) missedBy(steward unit.StewardID, node unit.NodeID) int {
	return r.missing[member{steward, node}]
}

// missed lists those of a steward's members that some edge cannot reach.
func (r *reach) missed(steward unit.StewardID, members []unit.NodeID) (missed []unit.NodeID) {
	for _, node := range members {
		if r.missedBy(steward, node) > 0 {
			missed = append(missed, node)
		}
	}
	return missed
}

func (r *reach) idle() bool { return len(r.suspects) == 0 && len(r.complaints) == 0 }

// rouse starts the timer, unless it is running.
func (r *reach) rouse(now unit.Mono) {
	if r.idle() {
		r.dueAt = now.Add(reachPeriod)
	}
}

func (r *reach) answered(node unit.NodeID) {
	r.suspects = slices.DeleteFunc(r.suspects, func(s suspect) bool { return s.node == node })
}

func (n *Node) suspectLeader(m *wire.Redirect) {
	r := &n.reach
	add := func(node unit.NodeID) (added bool) {
		listed := slices.ContainsFunc(r.suspects, func(s suspect) bool { return s.group == m.Group && s.node == node })
		if listed || node == n.self || int(node) >= len(n.Plan().Nodes) {
			return false
		}
		r.rouse(n.clock.Mono())
		r.suspects = append(r.suspects, suspect{group: m.Group, node: node})
		return true
	}
	if add(m.Leader) {
		for _, node := range n.membersOf(m.Group) {
			add(node)
		}
	}
}

func (n *Node) hearUnreached(from unit.NodeID, m *wire.Unreached) {
	r, g, now := &n.reach, n.host.Group(m.Group.Steward), n.clock.Mono()
	if g == nil || g.Generation() != m.Group.Generation {
		return
	}
	if leader, led := g.Leader(); leader != n.self {
		if led && from == m.Edge {
			n.env.Send(leader, m)
		}
		return
	}
	r.rouse(now)
	if r.complaints == nil {
		r.complaints = map[complaint]spell{}
	}
	for _, node := range m.Members {
		c := complaint{member{m.Group.Steward, node}, m.Edge}
		heard, known := r.complaints[c]
		if !known {
			heard.first = now
		}
		r.complaints[c] = spell{heard.first, now}
	}
}

// watchReach does what is due, and returns when to call it again.
func (n *Node) watchReach() unit.Mono {
	r, now := &n.reach, n.clock.Mono()
	if r.idle() {
		return unit.Never
	}
	if now >= r.dueAt {
		r.dueAt = now.Add(reachPeriod)
		r.countComplaints(now)
		r.suspects = slices.DeleteFunc(r.suspects, n.cleared)
		n.tellUnreached()
		n.pingSuspects()
	}
	return r.dueAt
}

func (r *reach) countComplaints(now unit.Mono) {
	maps.DeleteFunc(r.complaints, func(_ complaint, heard spell) bool { return now.Sub(heard.last) > complaintLapses })
	r.missing = map[member]int{}
	for c, heard := range r.complaints {
		if heard.last.Sub(heard.first) >= complaintRipens {
			r.missing[c.member]++
		}
	}
}

// cleared reports whether a suspect is no member, or lost the lead before it was missed.
func (n *Node) cleared(s suspect) bool {
	leader, inTouch := n.leaderOf(s.group)
	return !slices.Contains(n.membersOf(s.group), s.node) || s.pings <= pingsToMiss && inTouch && leader != s.node
}

func (n *Node) pingSuspects() {
	var pinged []unit.NodeID
	for i := range n.reach.suspects {
		s := &n.reach.suspects[i]
		if s.pings == pingsToMiss {
			n.env.Note("a steward's member does not answer this edge, which asks that another lead", "steward", s.group.Steward, "member", n.Plan().Nodes[s.node].Name)
		}
		s.pings++
		if !slices.Contains(pinged, s.node) {
			pinged = append(pinged, s.node)
			n.ping(s.node, &wire.Ping{})
		}
	}
}

// tellUnreached tells each steward's leader, or all of its members if the edge is in touch with none.
func (n *Node) tellUnreached() {
	var words []*wire.Unreached
	for _, s := range n.reach.suspects {
		if s.pings < pingsToMiss {
			continue
		}
		i := slices.IndexFunc(words, func(m *wire.Unreached) bool { return m.Group == s.group })
		if i < 0 {
			i, words = len(words), append(words, &wire.Unreached{Group: s.group, Edge: n.self})
		}
		words[i].Members = append(words[i].Members, s.node)
	}
	for _, m := range words {
		hearers := n.membersOf(m.Group)
		if leader, inTouch := n.leaderOf(m.Group); inTouch && !slices.Contains(m.Members, leader) {
			hearers = []unit.NodeID{leader}
		}
		for _, to := range hearers {
			if !slices.Contains(m.Members, to) {
				n.env.Send(to, m)
			}
		}
	}
}
