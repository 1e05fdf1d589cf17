package node

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// hearLoans hands a leader's message to the steward that it is for, if that leads here. Otherwise it passes the message on once,
// since the sender may not know who leads.
func (n *Node) hearLoans(from unit.NodeID, m *wire.Loans) {
	g := n.host.Group(m.To.Steward)
	if g == nil || g.Generation() != m.To.Generation {
		return
	}
	if leader, led := g.Leader(); stewardOf(g).Leading() {
		stewardOf(g).HearLoans(m)
	} else if led && leader != n.self && from == m.Leader {
		n.env.Send(leader, m)
	}
}
