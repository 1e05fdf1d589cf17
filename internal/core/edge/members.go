package edge

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Members lists the nodes that may be members of a steward, in order. It is empty unless this edge deals with that steward.
func (e *Edge) Members(g wire.Group) []unit.NodeID {
	a := e.quota.account(g)
	if a == nil {
		return nil
	}
	members := slices.Concat(a.voters, e.plan.Stewards[g.Steward].Seats, []unit.NodeID{a.leader})
	slices.Sort(members)
	return slices.Compact(members)
}
