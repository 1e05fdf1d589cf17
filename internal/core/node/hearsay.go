package node

import (
	"slices"

	"headroom/internal/core/env"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// teller is an Env that adds to the edge's shipments what it has lately witnessed of its stewards.
type teller struct {
	env.Env
	host *replica.Host
}

// Send implements env.Env.
func (t *teller) Send(to unit.NodeID, m wire.Message) {
	if ship, ok := m.(*wire.Ship); ok && t.host != nil {
		if commits := t.host.Tell(to); commits != nil {
			told := *ship
			told.Commits = commits
			m = &told
		}
	}
	t.Env.Send(to, m)
}

func (n *Node) hearCommits(from unit.NodeID, m *wire.Ship) {
	if nodes := n.Plan().Nodes; int(from) >= len(nodes) || slices.Contains(nodes[from].Backups, n.self) {
		n.host.Hear(m.Commits)
	}
}
