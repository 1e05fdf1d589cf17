package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func TestANewLeaderGivesNoPlanOlderThanTheOneCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		others := outsiders(p)
		via, leader, next := f.nodes[others[0]], f.nodes[p.Stewards[plan.Arbiter].Founders[0]], must(placement.Survey{}.Drain(p, others[1], 2))
		f.seat(leader.id, view.Steward{Steward: plan.Arbiter, Ordered: next.Rank()})
		if _, err := via.GetPlan(t.Context(), &v1.GetPlanRequest{}); status.Code(err) != codes.Unavailable {
			t.Errorf("while the leader's disk is stalled, got %v", err)
		}

		time.AfterFunc(time.Second, func() { leader.plan.Store(next) })
		var got plan.Plan
		if err := codec.Unmarshal(must(via.GetPlan(t.Context(), &v1.GetPlanRequest{})).Plan, &got); err != nil || got.Version != next.Version {
			t.Errorf("got version %d, %v; want %d", got.Version, err, next.Version)
		}
	})
}
