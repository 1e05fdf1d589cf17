package plan

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// This file says who remembers an edge's history for it: its home, and the nodes that copy its log.

// DefaultCopyBytes is the CopySize of a topology that states none. It holds an hour's admits and ends at 1,400 admits a second.
const DefaultCopyBytes = 2 << 30

// CopySize is how long an edge's log may get, and so a copy of it. A backup sets aside room for two.
func (p *Plan) CopySize() int { return cmp.Or(p.CopyBytes, DefaultCopyBytes) }

// Home returns the steward that numbers an edge's runs. An edge that has never had a link has none.
func (p *Plan) Home(id unit.NodeID) (home unit.StewardID, has bool) {
	if int(id) >= len(p.Nodes) || p.Nodes[id].Home == nil {
		return 0, false
	}
	return *p.Nodes[id].Home, true
}

// HomeKnowsEveryRun reports whether no generation of an edge's home before this one can have let it run.
func (p *Plan) HomeKnowsEveryRun(edge unit.NodeID, g unit.Generation) bool {
	return g == 0 || g == p.Nodes[edge].HomeSince
}

// AssignHomes gives each edge that has no home the steward of its first link, or else of a link that it once had.
// It writes to the nodes, so they must not be shared yet.
func (p *Plan) AssignHomes() {
	assign := func(n *Node, l *Link) {
		if n.Home == nil {
			n.Home, n.HomeSince = new(l.Steward), p.Stewards[l.Steward].Generation
		}
	}
	for i := range p.Nodes {
		if n := &p.Nodes[i]; len(n.Paths) > 0 {
			assign(n, &p.Links[n.Paths[0].Links[0]])
		}
	}
	for i := range p.Links {
		for _, id := range p.Links[i].Former {
			assign(&p.Nodes[id], &p.Links[i])
		}
	}
}

// Keepers lists the nodes that this plan or an earlier one has asked to copy an edge's log, and that are not retired.
func (p *Plan) Keepers(id unit.NodeID) []unit.NodeID {
	return slices.DeleteFunc(slices.Concat(p.Nodes[id].Backups, p.Nodes[id].FormerBackups), p.Retired)
}

// Retired reports whether a node has left for good. One that only a later plan knows has not.
func (p *Plan) Retired(id unit.NodeID) bool {
	return int(id) < len(p.Nodes) && p.Nodes[id].State == Retired
}

// Alone reports whether a node has no other to witness what it does, as in a cluster of one.
func (p *Plan) Alone(id unit.NodeID) bool { return len(p.Nodes[id].Peers) == 0 }
