package operator

import (
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// historyOf returns the history of a plan that is about to be committed, with the deed that makes it.
// The plan that finishes the upgrade has none, so that the earlier release can read it and tell its operator why it must stop.
func (s *Service) historyOf(current, next *plan.Plan) plan.History {
	if !current.Allows(plan.GrowthFeatures) {
		return nil
	}
	diff := placement.Compare(current, next)
	if len(diff) == 0 && next.Author == scheduleAuthor {
		return next.History // Such a plan only follows the detours or the forecasts, and would crowd the rest out.
	}
	now, _ := s.now()
	deed := plan.Deed{Version: next.Version, At: unit.TimeOf(now), Author: next.Author, Summary: diff.Summary()}
	return append(slices.Clip(next.History), deed)
}
