package replica

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// No steward orders the Arbiter's own refounding, and its generation names both a Raft group and a history of plans.
// So each node promises a generation to one order only. See journal/one-plan-for-a-generation.md.

// mostPromises is how many a node remembers. They are not merged into the highest, which a fast clock could put out of reach.
const mostPromises = 16

// PromiseGeneration gives one of the Arbiter's generations to an order that refounds it, unless another order has had it.
func (h *Host) PromiseGeneration(g unit.Generation) bool {
	s := &h.hosting
	if g == h.plan.Stewards[plan.Arbiter].Generation || slices.Contains(s.Promised, g) {
		return false
	}
	s.Promised, s.dirty = append(s.Promised[max(0, len(s.Promised)+1-mostPromises):], g), true
	return true
}
