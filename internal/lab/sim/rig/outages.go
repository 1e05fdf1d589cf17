package rig

import (
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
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
	c.copyCharges(next)
	return c.Unsigned(next)
}

func (c *Cluster) copyCharges(next *plan.Plan) {
	placement.CopyCharges(c.Plan(), next, c.LeadersBooks())
	c.Check.BooksRead(next)
}

// Unsigned marks a plan as one that the cluster makes by itself.
func (c *Cluster) Unsigned(next *plan.Plan) *plan.Plan {
	c.reroutes = append(c.reroutes, next)
	return next
}

// Applied completes a plan that an admin has made of the newest, as the command does.
func (c *Cluster) Applied(next *plan.Plan) *plan.Plan {
	if next.Allows(plan.GrowthFeatures) {
		c.copyCharges(next)
	}
	return next
}
