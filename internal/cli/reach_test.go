package cli

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestAnEarlierMaxTTLIsDatedOnlyOnceEveryNodeHasTheLower(t *testing.T) {
	withTTL := func(old *plan.Plan, ttl string) *plan.Plan {
		p, _, err := placement.Change(old, parseTopology(t, strings.Replace(oneEdge, "1h", ttl, 1)), 1)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	p, now := withTTL(placement.Found(parseTopology(t, oneEdge), "test"), "1m"), time.Now()
	seen := func(stewardHas uint32) *v1.GetClusterResponse {
		return &v1.GetClusterResponse{GatheredAt: timestamppb.New(now), Stewards: []*v1.Steward{{PlanVersion: stewardHas}}}
	}
	for name, fleet := range map[string]*v1.GetPlanResponse{"no answer": nil, "a dark node": {Unreachable: []string{"e0"}}, "a node behind": {Behind: []string{"e0"}}} {
		if _, known := reachEnds(p, fleet, seen(2), now); known {
			t.Errorf("it is dated in spite of %s", name)
		}
	}
	if _, known := reachEnds(p, &v1.GetPlanResponse{}, seen(1), now); known {
		t.Error("it is dated although a steward is behind")
	}
	ends, known := reachEnds(p, &v1.GetPlanResponse{}, seen(2), now.Add(-time.Hour))
	if !p.HasUndatedReach() || !known || ends < unit.TimeOf(now).Add(p.Reach) {
		t.Errorf("with the operator's clock behind it ends at %v, %v", ends, known)
	}
	p.ReachEnds = ends
	if next := withTTL(p, "30s"); !next.HasUndatedReach() {
		t.Error("the date outlives a further change of max_ttl")
	}
}

func TestALoweredMaxTTLIsDatedByAChangeOfItsOwn(t *testing.T) {
	e, a := newScriptedEdge(t)
	lowered, _, err := placement.Change(e.plan, parseTopology(t, strings.Replace(oneEdge, "1h", "1m", 1)), 1)
	if err != nil {
		t.Fatal(err)
	}
	e.plan = lowered
	serveStatus(t, a, scriptedStatus{steward: func() *v1.Steward { return &v1.Steward{PlanVersion: uint32(lowered.Version)} }})
	if err := a.dateReach(lowered, &v1.GetPlanResponse{}); err != nil || e.plan.ReachEnds == 0 {
		t.Errorf("it made version %d from %d, and gave %v", e.plan.Version, lowered.Version, err)
	}
}
