package node

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/replica"
)

// stewardBudget is the basis of what the edge was last told that the stewards on its node may take.
type stewardBudget struct {
	plan   *plan.Plan
	groups []*replica.Group
}

// budgetStewards keeps an edge from filling the memory that its replicas would need to lead.
func (n *Node) budgetStewards() {
	b, groups := &n.budget, n.host.Groups()
	if slices.Equal(b.groups, groups) && (b.plan == n.Plan() || len(groups) == 0) {
		return
	}
	*b = stewardBudget{}
	var bytes int64
	if len(groups) > 0 {
		*b = stewardBudget{n.Plan(), groups}
		needs := b.plan.StewardMemory()
		for _, g := range groups {
			bytes += needs[g.ID()]
		}
	}
	n.edge.SetStewardMemory(int(bytes))
}
