package cli

import (
	"fmt"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// deriveWithDetours also keeps room on a changed path's new links, until its edge has moved its reservations there.
func (p *proposal) deriveWithDetours(old *plan.Plan, unreachable []string) (*plan.Plan, error) {
	derived, err := p.derive(old, unreachable)
	if err != nil || !derived.Allows(plan.GrowthFeatures) {
		return derived, err
	}
	stewards := placement.StewardsLeft(old, derived)
	if len(stewards) == 0 {
		return derived, nil
	}
	books, err := p.admin.holdersAt(old, stewards)
	if err != nil {
		return nil, err
	}
	next := *derived
	placement.CopyCharges(old, &next, books)
	return &next, placement.CheckSize(&next)
}

// holdersAt fetches the books of those of some stewards that have a leader in reach.
func (a *admin) holdersAt(p *plan.Plan, stewards []unit.StewardID) (placement.Books, error) {
	request := &v1.GetPlanRequest{}
	for _, id := range stewards {
		request.HoldersOf = append(request.HoldersOf, uint32(id))
	}
	_, answer, err := a.fetchPlan(request)
	if err != nil {
		return nil, err
	}
	books := make(placement.Books, len(p.Stewards))
	for _, id := range stewards {
		if encoded, answered := answer.Holders[uint32(id)]; answered {
			books[id] = new(view.Steward)
			if err := codec.Skim(encoded, books[id]); err != nil {
				return nil, fmt.Errorf("the books of steward %s cannot be read: %w", p.Stewards[id].Name, err)
			}
		}
	}
	return books, nil
}
