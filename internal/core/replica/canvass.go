package replica

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A change of members is saved by a majority of the old ones. So a probe learns of a later roster
// from any answer that has data, provided that those answers come from more than a minority. They do
// not if the replica is the only voter that it knows of, or if the others have lost their disks since.
// The group may then be running on any nodes at all, and the probe canvasses the whole cluster.
//
// The invariant is that no replica believes an old roster for lack of anyone to contradict it.

// canvass holds the nodes that have told a probe what they know of its group.
type canvass map[unit.NodeID]bool

// replied notes an answer. A node with a later plan may know of nodes that this one would fail to ask,
// so it counts only once that plan has arrived here.
func (c canvass) replied(h *Host, m *wire.RaftTestimony) {
	if !m.Plan.After(h.plan.Rank()) {
		c[m.Route.From.Node()] = true
	}
}

// answerCanvass gives the promise that is asked for, if it can, and says what this node knows of the group.
func (s *slot) answerCanvass(m *wire.RaftCanvass) {
	h, g := s.host, s.host.present(s.steward)
	h.bar(g, m.Bar)
	s.answer(&wire.RaftTestimony{
		Route: m.Route.Back(), Nonce: m.Nonce, Settled: s.known(), Plan: h.plan.Rank(), PutBack: s.putBack, PutBackTo: s.declaredEnd(),
		Bar: h.knownBar(g), BarUnsure: h.hosting.of(g).Missed,
		Witnessed: slices.DeleteFunc(s.witnessed(), func(c wire.Commit) bool { return c.Proof == 0 }),
	})
}

// uncanvassed lists the nodes that a probe must yet hear from, once its voters have said all that they can.
func (p *probe) uncanvassed() (nodes []unit.NodeID) {
	h := p.g.host
	if count := p.tally(); !count.allAnswered || count.blocking {
		return nil
	}
	answered := nodesOf(p.live)
	for i := range h.plan.Nodes {
		if node := unit.NodeID(i); node != h.Self && p.calls(h.plan.Nodes[i].State) && !p.canvass[node] && !slices.Contains(answered, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// calls reports whether the canvass waits for nodes in a state. One that is draining admits nothing, and may be dead,
// so it is given only the time to take a bar, which it needs if it is put to use again.
func (p *probe) calls(state plan.NodeState) bool {
	return state == plan.Active || state == plan.Draining && p.bar != 0 && p.g.since(p.began) < waitForWitnesses
}
