package rig

import (
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// LeadersBooks returns what each steward's leader would tell the node that orders changes.
func (c *Cluster) LeadersBooks() placement.Books {
	books := make(placement.Books, len(c.Plan().Stewards))
	for id := range books {
		if leader, _, led := c.Leader(unit.StewardID(id)); led {
			if v, hosted := c.Node(leader).Steward(unit.StewardID(id), true); hosted {
				books[id] = &v
			}
		}
	}
	return books
}

// Rerouted completes a plan that outages have made of the newest, as the node that orders changes does.
func (c *Cluster) Rerouted(next *plan.Plan) *plan.Plan {
	placement.CopyCharges(c.Plan(), next, c.LeadersBooks())
	return c.Unsigned(next)
}

// Reread returns the plan that the same node makes a moment after a reroute, if an edge has not heard of that. Otherwise it returns nil.
func (c *Cluster) Reread() *plan.Plan {
	if p := c.Plan(); slices.ContainsFunc(p.Detours, plan.Detour.MayRise) {
		books := c.LeadersBooks()
		if next := placement.SettleDetours(p, books); next != p && books.Pressing(p) {
			return c.Unsigned(next)
		}
	}
	return nil
}

// Unsigned marks a plan as one that the cluster makes by itself.
func (c *Cluster) Unsigned(next *plan.Plan) *plan.Plan {
	c.reroutes = append(c.reroutes, next)
	return next
}

// Applied completes a plan that an admin has made of the newest, as the command does.
func (c *Cluster) Applied(next *plan.Plan) *plan.Plan {
	if next.Allows(plan.GrowthFeatures) {
		placement.CopyCharges(c.Plan(), next, c.LeadersBooks())
	}
	return next
}

// Upgraded returns the plan that finish-upgrade makes of the newest. It leaves out the edges that do not run.
func (c *Cluster) Upgraded(to plan.Features) *plan.Plan {
	uses := map[unit.NodeID]view.Uses{}
	for id := range unit.NodeID(len(c.Plan().Nodes)) {
		if n := c.Node(id); n != nil && c.Plan().Nodes[id].IsEdge() {
			uses[id] = n.Uses(0)
		}
	}
	next := placement.Upgrade(c.Plan(), to)
	if err := placement.KeepStranded(c.Plan(), next, uses, func([]unit.StewardID) (placement.Books, error) { return c.LeadersBooks(), nil }); err != nil {
		panic(err)
	}
	return next
}
