package edge

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// lastLeader is where a steward's leader was last found. A restarted edge calls there first, and after a
// restart of every node that one stands first. A wrong guess costs a handshake with each of the steward's edges.
type lastLeader struct {
	_     struct{} `cbor:",toarray"`
	Group wire.Group
	Node  unit.NodeID
}

// rememberLeaders logs the leaders that are not where a new account would look for them.
func (e *Edge) rememberLeaders() {
	var moved []lastLeader
	for _, a := range e.quota.accounts {
		if a.leader != e.plan.Stewards[a.group.Steward].Likely()[0] {
			moved = append(moved, lastLeader{Group: a.group, Node: a.leader})
		}
	}
	if !slices.Equal(moved, e.state.Leaders) {
		e.state.Leaders = moved
		e.records.saveState()
	}
}

// recallLeaders sets whom a new run calls first.
func (e *Edge) recallLeaders() {
	for _, l := range e.state.Leaders {
		if a := e.quota.account(l.Group); a != nil && int(l.Node) < len(e.plan.Nodes) {
			a.leader = l.Node
		}
	}
}
