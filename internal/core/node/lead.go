package node

import "headroom/internal/core/unit"

// Lead returns the number of the edge's run if this process serves it, and whether another machine could take over.
func (n *Node) Lead() (run unit.RunNumber, paired bool) {
	if n.edge == nil {
		return 0, false
	}
	return n.edge.Lead()
}

// Awaited reports whether the answers of the edge's other machine wait for this one.
func (n *Node) Awaited() bool { return n.edge != nil && n.edge.Needed() }

// TakingOver reports whether the process is about to serve its edge in place of the other machine.
// A request that is held back until then, or for a second at most, is spared a refusal.
func (n *Node) TakingOver() bool { return n.edge != nil && n.edge.TakingOver() }

// GiveUpHalf takes an operator's word to do without the edge's other machine, which is a break. The word is about the run
// that the operator was shown as view.Pair.Newest. It is refused, or lapses, once another is known to have begun.
func (n *Node) GiveUpHalf(shown unit.RunNumber) error {
	if n.edge == nil {
		return errNoEdge
	}
	return n.edge.GiveUpHalf(shown)
}
