package cli

import (
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/clock"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// dateReach lets an earlier, higher max_ttl lapse. That takes a change of its own, because a steward that is cut
// off goes on agreeing long horizons for as long as it has not heard of the lower one.
func (a *admin) dateReach(now *plan.Plan, fleet *v1.GetPlanResponse) error {
	if !now.HasUndatedReach() {
		return nil
	}
	cluster, err := a.getCluster()
	ends, known := reachEnds(now, fleet, cluster, time.Now())
	if err != nil || !known {
		a.say("Not every node is known to have the lower max_ttl, so after a fault, quota may still be frozen for up to %s. Apply the file again when all answer.\n", topology.FormatDuration(now.Reach))
		return nil //nolint:nilerr // The change itself is made.
	}
	_, err = a.change(false, func(old *plan.Plan, _ []string) (*plan.Plan, error) {
		if old.Rank() != now.Rank() { // What was seen of the nodes says nothing of another change.
			return old, nil
		}
		return placement.Amend(old, func(next *plan.Plan) { next.ReachEnds = ends }), nil
	})
	return err
}

// reachEnds returns a time after every horizon that was agreed before p, if no node can agree another such.
// It takes the latest of three clocks' words, so that one which is behind does no harm.
func reachEnds(p *plan.Plan, fleet *v1.GetPlanResponse, cluster *v1.GetClusterResponse, now time.Time) (ends unit.Time, known bool) {
	behind := func(s *v1.Steward) bool { return plan.Version(s.PlanVersion) < p.Version }
	if fleet == nil || cluster == nil || len(fleet.Behind)+len(fleet.Unreachable) > 0 || slices.ContainsFunc(cluster.Stewards, behind) {
		return 0, false
	}
	ends = max(unit.TimeOf(now), unit.TimeOf(cluster.GatheredAt.AsTime())).Add(p.Reach)
	for _, e := range cluster.Edges {
		ends = max(ends, unit.TimeOf(e.Horizon.AsTime()))
	}
	return ends.Add(2 * clock.MaxLead), true
}
