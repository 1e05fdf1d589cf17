package replica

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Two machines may both take themselves for one node, as when one that was replaced is booted again. Where a
// steward has other members, those silence one of the two. A steward that is refounded on one member has none, so
// each machine would found a ledger of its own. Only the process that the operator gave the order to does so.

// TakeOrder notes that an operator has shown a plan to this very process.
func (h *Host) TakeOrder(next *plan.Plan) {
	for i := range next.Stewards {
		st := &next.Stewards[i]
		if founder, alone := st.SoleFounder(); alone && founder == h.Self && next.Refounds(h.plan, unit.StewardID(i)) {
			h.ordered = append(h.ordered, st.FoundedAt)
		}
	}
}

func (h *Host) mayFound(st *plan.Steward) bool {
	_, alone := st.SoleFounder()
	return h.Past.Born < st.FoundedAt && (!alone || slices.Contains(h.ordered, st.FoundedAt))
}
