package admit

import (
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

// startsLow reports whether a new id's last option is one from which a repeat can raise it to the first.
func (d *Desk) startsLow(r *call.Request, choices []choice) bool {
	best, last := &choices[0], &choices[len(choices)-1]
	return r.Op == call.Ensure && last.Rate < best.Rate && last.Route == best.Route && last.Group == best.Group &&
		d.Router.Plan.Allows(plan.GrowthFeatures)
}
