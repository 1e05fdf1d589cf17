package node

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file brings back a node that knows none of the present steward machines. The machines call on it,
// and it takes a plan, and nothing else, from one whose certificate says that it speaks for the cluster.

const (
	introducePeriod = 500 * time.Millisecond
	introduceAtOnce = 16 // Each may cost a handshake.
)

// meetings is a steward machine's round of the nodes that may know only former ones.
type meetings struct {
	under  *plan.Plan
	former int                  // So many machines have been dropped or retired in that plan.
	unmet  map[unit.NodeID]bool // These have not shown this process a current plan since the last one was.
	round  []unit.NodeID
	callAt unit.Mono

	askAt unit.Mono // This node asks no successor for its plan before then.
}

// isSuccessor reports whether a peer was given authority by a plan that this node has missed.
func (n *Node) isSuccessor(peer unit.NodeID) bool {
	return int(peer) >= len(n.Plan().Nodes) && n.speaks != nil && n.speaks(peer)
}

func (n *Node) askSuccessor(peer unit.NodeID) {
	if now := n.clock.Mono(); now >= n.meetings.askAt && n.isSuccessor(peer) {
		n.meetings.askAt = now.Add(tellPeriod)
		n.ping(peer, &wire.Ping{})
	}
}

func (m *meetings) follow(p *plan.Plan, self unit.NodeID) {
	former := 0
	for i := range p.Nodes {
		if p.Nodes[i].StewardMachine && p.Nodes[i].State != plan.Active {
			former++
		}
	}
	if former != m.former {
		m.unmet, m.round = map[unit.NodeID]bool{}, p.Unretired()
		for _, id := range m.round {
			m.unmet[id] = id != self
		}
	}
	m.under, m.former = p, former
}

// introduce pings the next few of the round, and returns when to go on.
func (n *Node) introduce() unit.Mono {
	m, p, now := &n.meetings, n.Plan(), n.clock.Mono()
	if !p.Nodes[n.self].StewardMachine || p.MachinesOnly && !n.ordersPlans() {
		return unit.Never
	}
	if m.under != p {
		m.follow(p, n.self)
	}
	if now >= m.callAt {
		m.callAt = now.Add(introducePeriod)
		for left, called := len(m.round), 0; left > 0 && called < introduceAtOnce; left-- {
			id := m.round[0]
			if m.round = m.round[1:]; m.unmet[id] && int(id) < len(p.Nodes) && !p.Retired(id) {
				n.ping(id, &wire.Ping{})
				m.round, called = append(m.round, id), called+1
			}
		}
	}
	if len(m.round) == 0 {
		return unit.Never
	}
	return m.callAt
}
