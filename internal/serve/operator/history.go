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
	now, _ := s.now()
	deed := plan.Deed{Version: next.Version, At: unit.TimeOf(now), Author: next.Author, Summary: placement.Compare(current, next).Summary()}
	return append(slices.Clip(next.History), deed)
}
