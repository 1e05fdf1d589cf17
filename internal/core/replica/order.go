package replica

import (
	"slices"

	"headroom/internal/core/plan"
)

// Two machines may both take themselves for one node, as when one that was replaced is booted again. If each
// founded a replica of a refounded steward, they would share an id, and could each find a majority of their own.
// So only the process that the operator gave the order to founds it. See journal/founding-once.md.

// TakeOrder notes that an operator has shown a plan to this very process.
func (h *Host) TakeOrder(next *plan.Plan) {
	for _, st := range next.Refounded(h.plan) {
		h.ordered = append(h.ordered, st.FoundedAt)
	}
}

func (h *Host) mayFound(st *plan.Steward) bool {
	return h.Past.Born < st.FoundedAt && (st.Generation == 0 || slices.Contains(h.ordered, st.FoundedAt))
}
