package admit

import (
	"slices"

	"headroom/internal/core/edge/quota"
	"headroom/internal/core/policy"
)

// noteLowOptions finds the options of a new id's Ensure from which a repeat can raise it to the first, and tells its links of the lowest.
func noteLowOptions(choices []choice) {
	best, lowest := &choices[0], choices[0].Rate
	for i := range choices {
		c := &choices[i]
		if c.raisable = c.Route == best.Route && c.Group == best.Group && c.Rate <= best.Rate; c.raisable {
			lowest = min(lowest, c.Rate)
		}
	}
	if lowest < best.Rate {
		quota.MayStartAt(best.Route.Shares, lowest)
	}
	for i := range choices {
		if c := &choices[i]; c.raisable && c.Rate > lowest {
			c.lowest = lowest
		}
	}
}

// toFetch picks the choice for whose retry a rejected request has quota fetched, given the best that lacks only that. Where slack is scarce,
// holding a whole rate for one that can start low would take the low starts of a dozen other edges.
func toFetch(best *choice, choices []choice) *choice {
	if !best.raisable || !best.Scarce() {
		return best
	}
	for i := range slices.Backward(choices) {
		if c := &choices[i]; c.raisable && c.refusal == nil && c.Verdict == policy.Short {
			return c
		}
	}
	return best
}
