package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// A forgotten link's number goes to a new link. An edge with an older plan would spend a grant of the new one on the old.

// meansSameLink reports whether an edge's plan and the leader's have one link under a line's number. A limit's is never reused.
func (l *leader) meansSameLink(line *wire.ReportLine) bool {
	return int(line.Link) >= len(l.plan.Links) || l.plan.Links[line.Link].Reuses == line.Reuses
}

// removed is false for a limit, which may be zero on a link that stays.
func (t *allocation) removed() bool { return t.link.Capacity == 0 && !plan.IsLimit(t.link.ID) }

// lineOf does not call the number of a forgotten link full. An edge that asks for it has a later plan, in which it has room.
func (l *leader) lineOf(h *holder, a *ledger.Account) wire.StatementLine {
	line := h.line(a)
	line.Removed = h.allocation.removed() && l.plan.Allows(plan.GrowthFeatures)
	if line.Relief != nil && l.plan.Allows(plan.MendedFeatures) {
		line.Basis = new(h.basis)
	}
	if int(line.Link) < len(l.plan.Links) && l.plan.Links[line.Link].Forgotten() && line.Granted == line.Returned {
		line.Draining, line.Advice, h.advice = false, policy.Advice{}, policy.Advice{}
	}
	return line
}

// forgetDemand drops what edges have asked of the link that had a number before.
func (l *leader) forgetDemand(id unit.LinkID, link *plan.Link) {
	t := l.allocations[id]
	if t == nil || t.reuses == link.Reuses {
		return
	}
	t.reuses = link.Reuses
	l.site.Pacer.Spend(work.Cost(len(l.ahead.Accounts)) * work.Lookup)
	for _, a := range l.ahead.Accounts {
		if t.holders[a.Node] != nil {
			t.allocator.Assume(a.Node, a.Total(id).Quota())
		}
	}
}
