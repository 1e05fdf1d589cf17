package check_test

import (
	"slices"
	"testing"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// lead shows a lone member's ledger on a machine. Edge 1 holds so much in it, and a term of zero is one that it does not lead.
func (h *history) lead(m *world.Machine, term unit.Term, index uint64, quota unit.Kbps) {
	link := h.ledger.Links[0]
	link.Holders = slices.Clone(link.Holders)
	link.Holders[1].Quota, link.Quota = quota, 60+quota
	h.ledger.Links, h.ledger.Voters = []view.Link{link}, []unit.NodeID{0}
	h.ledger.Term, h.ledger.Leading, h.ledger.Applied = term, term > 0, index
	h.checker.Stepped(m, h)
}

// cloneLeader has a lone member commit the entries 2 and 3, be cloned, and commit 4 and 5.
func (h *history) cloneLeader() (original, clone *world.Machine) {
	original = h.Machines[0]
	h.lead(original, 1, 2, 32)
	h.lead(original, 1, 3, 33)
	clone = h.Replace(original)
	h.lead(original, 1, 4, 34)
	h.lead(original, 1, 5, 35)
	return original, clone
}

// growClone has the clone lead, and then gain a second voter.
func (h *history) growClone() (original *world.Machine) {
	original, clone := h.cloneLeader()
	h.lead(clone, 2, 4, 24)
	h.lead(clone, 2, 6, 26)
	h.ledger.Voters, h.ledger.Applied = []unit.NodeID{0, 1}, 7
	h.checker.Stepped(clone, h)
	return original
}

func TestRivalsDifferOnlyAfterTheyPart(t *testing.T) {
	judge(t, []story{
		{"a barred original after the clone has grown", "", func(h *history) { h.lead(h.growClone(), 1, 6, 36) }},
		{"one that then rewrites its own entries", check.LedgersDiffer, func(h *history) { h.lead(h.growClone(), 1, 4, 14) }},
		{"one that then replays another past", check.LedgersDiffer, func(h *history) { h.lead(h.growClone(), 1, 3, 13) }},
		{"one that then grants too much", check.Unbalanced, func(h *history) { h.lead(h.growClone(), 1, 6, 41) }},
		{"one that then leads in a later term", check.LedgersDiffer, func(h *history) { h.lead(h.growClone(), 3, 6, 36) }},
		{"each with entries of its own", "", func(h *history) {
			original, clone := h.cloneLeader()
			h.lead(clone, 0, 3, 33)
			h.lead(clone, 2, 4, 24)
			h.lead(original, 1, 6, 36)
			h.lead(clone, 2, 6, 26)
			h.lead(original, 3, 7, 37)
		}},
		{"a clone that replays another past", check.LedgersDiffer, func(h *history) { _, clone := h.cloneLeader(); h.lead(clone, 0, 3, 23) }},
		{"a clone that leads from another past", check.LedgersDiffer, func(h *history) { _, clone := h.cloneLeader(); h.lead(clone, 2, 3, 23) }},
		{"a clone that has led and then replays another past", check.LedgersDiffer, func(h *history) {
			_, clone := h.cloneLeader()
			h.lead(clone, 2, 4, 24)
			h.lead(clone, 2, 2, 22)
		}},
		{"a clone that takes over with too large a grant", check.Unbalanced, func(h *history) { _, clone := h.cloneLeader(); h.lead(clone, 2, 4, 41) }},
		{"a barred original that grants too much", check.Unbalanced, func(h *history) {
			original, clone := h.cloneLeader()
			h.lead(clone, 2, 4, 24)
			h.lead(original, 1, 6, 41)
		}},
		{"a barred original that rewrites its own entries", check.LedgersDiffer, func(h *history) {
			original, clone := h.cloneLeader()
			h.lead(clone, 2, 4, 24)
			h.lead(original, 0, 4, 14)
		}},
	})
}
