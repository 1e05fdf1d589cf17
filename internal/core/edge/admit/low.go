package admit

import (
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/plan"
)

// noteLowOptions finds the options of a new id's Ensure from which a repeat can raise it to the first, and tells its links of the lowest.
func (d *Desk) noteLowOptions(choices []choice) {
	best, lowest := &choices[0], choices[0].Rate
	for i := range choices {
		c := &choices[i]
		if c.raisable = c.Route == best.Route && c.Group == best.Group && c.Rate <= best.Rate; c.raisable {
			lowest = min(lowest, c.Rate)
		}
	}
	if lowest < best.Rate && d.Router.Plan.Allows(plan.GrowthFeatures) {
		quota.MayStartAt(best.Route.Shares, lowest)
	}
}
