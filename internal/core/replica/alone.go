package replica

import (
	"errors"
	"slices"

	"headroom/internal/core/plan"
)

// Two machines may both take themselves for one node, as when one that was replaced is booted again. Where a
// steward has other members, those silence one of the two. A steward that is refounded on one member has none, so
// each machine would found a ledger of its own. Only the process that the operator gave the order to does so.

// ErrNotFounder refuses a plan whose sole founder would never found its steward.
var ErrNotFounder = errors.New("a steward that is refounded on one node takes the order only from that node")

func refoundedAlone(st *plan.Steward) bool { return st.Generation > 0 && len(st.Founders) == 1 }

// TakeOrder notes that an operator has proposed a plan to this very process.
func (h *Host) TakeOrder(next *plan.Plan) error {
	for i, was := range h.plan.Stewards {
		st := &next.Stewards[i]
		switch {
		case st.Generation <= was.Generation || !refoundedAlone(st):
		case st.Founders[0] != h.Self:
			return ErrNotFounder
		case !slices.Contains(h.ordered, st.FoundedAt):
			h.ordered = append(h.ordered, st.FoundedAt)
		}
	}
	return nil
}

func (h *Host) mayFound(st *plan.Steward) bool {
	return h.Past.Born < st.FoundedAt && (!refoundedAlone(st) || slices.Contains(h.ordered, st.FoundedAt))
}
