package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// An edge that is its steward's only voter has had no witness, even if the plan names other nodes by now. When it starts in doubt,
// the ledger may lack grants that were made to it. Until the doubt ends, that edge only renews, no other gets anything, and the
// group gains no member. So the state needs no record: it lasts through restarts, and no other leader can follow.
// See journal/bugs/cluster-of-one-is-put-back.md.

// OwnEdge is the state of the edge on the stewards' node. It is zero on a steward machine.
type OwnEdge struct {
	InDoubt bool      // A reservation that it knows nothing of may still be live.
	BrokeAt unit.Time // Its last break was then. Zero if that is not known.
}

func (e OwnEdge) lostBefore(t unit.Time) bool { return e.BrokeAt != 0 && e.BrokeAt < t }

// Unwitnessed reports whether the ledger is in that state. A steward that was refounded during the doubt, or on one edge of many, is not.
func (s *Steward) Unwitnessed() bool { return s.site.unwitnessed(s.group, s.committed) }

func (s *Site) unwitnessed(g Group, books *ledger.Ledger) bool {
	if !s.Edge.InDoubt || !slices.Equal(g.Voters(), []unit.NodeID{s.Self}) {
		return false
	}
	return g.Generation() == 0 || !s.Edge.lostBefore(s.Plan.Stewards[g.ID()].FoundedAt) &&
		!slices.ContainsFunc(books.Accounts, func(a *ledger.Account) bool { return s.otherEdge(a.Node) }) &&
		!slices.ContainsFunc(books.Fences, func(f *ledger.Fence) bool { return s.otherEdge(f.Node) })
}

// otherEdge reports whether a node is another that may admit. One that only a newer plan knows is taken to be such.
func (s *Site) otherEdge(node unit.NodeID) bool {
	return node != s.Self && (int(node) >= len(s.Plan.Nodes) || s.Plan.Nodes[node].State == plan.Active)
}

// withholds reports whether an edge must get no more quota, nor more time for what it has. That is also so of one that is draining, if this is
// the only voter: it may be a clone's original, and the clone's canvass does not wait for such an edge.
func (l *leader) withholds(node unit.NodeID) bool {
	s := l.site
	return node != s.Self && (s.unwitnessed(l.group, l.ahead) || !s.otherEdge(node) && l.lone())
}

func (l *leader) lone() bool { return len(l.group.Voters()) == 1 }
