package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// limitsOf lists the class limits on a steward's links.
func limitsOf(p *plan.Plan, id unit.StewardID) (limits []ledger.Limit) {
	for _, m := range p.Limits {
		if p.Links[m.Link].Steward == id {
			limits = append(limits, ledger.Limit{ID: m.ID, Of: m.Link, Capacity: m.Capacity})
		}
	}
	return limits
}
