package node

import (
	"fmt"
	"slices"

	"headroom/internal/core/edge"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A closed log lets its folder move, and so never goes on alone. An edge that is stopped while it is cut off is far likelier to
// start again in its place, so a trusted one then leaves its log open. See journal/bugs/a-clean-stop-ended-going-on-alone.md.

var errLeftOpen = fmt.Errorf("%w: the edge is cut off, so its log stays open, and its next start on this machine needs no other node; a copy of the folder would be fenced", edge.ErrUnbacked)

// callOut is a stopping edge's question whether it is cut off.
type callOut struct {
	unanswered bool
	// These backups have said that they stop, and when. The whole cluster may then be stopping in order to be moved, which looks like a cut.
	left map[unit.NodeID]unit.Mono
}

// callOut asks the edge's home and backups for a sign of life, if the edge could go on without them.
func (n *Node) callOut() {
	p := n.Plan()
	backups := p.Nodes[n.self].Backups
	hasLeft := func(id unit.NodeID) bool { _, left := n.call.left[id]; return left }
	if _, paired := p.Partner(n.self); paired || n.leavesOpen || p.LeaseOf(n.self) == 0 || len(backups) == 0 || slices.ContainsFunc(backups, hasLeft) {
		return
	}
	if n.call.unanswered = n.edge.CallStewards(); n.call.unanswered {
		for _, id := range backups {
			n.ping(id, &wire.Ping{})
		}
	}
}

// hearCallOut takes every message.
func (n *Node) hearCallOut(from unit.NodeID, m wire.Message) {
	c, now := &n.call, n.clock.Mono()
	switch m := m.(type) {
	case *wire.Receipt:
		if m.Leaving {
			if c.left == nil {
				c.left = map[unit.NodeID]unit.Mono{}
			}
			c.left[from] = now
		}
	case *wire.Ping:
		if m.Started {
			delete(c.left, from)
		}
	case *wire.Pong:
		c.unanswered = c.unanswered && (n.closing || !slices.Contains(n.Plan().Nodes[n.self].Backups, from))
	case *wire.Statement:
		if c.unanswered && !n.closing && from != n.self { // A leader that has just been cut off still answers its own edge.
			home, _ := n.Plan().Home(n.self)
			c.unanswered = m.Group.Steward != home
		}
	case *wire.HungUp:
		return
	}
	if at, left := c.left[from]; left && now.Sub(at) > StopLimit { // It has started again.
		delete(c.left, from)
	}
}
