package operator

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

func TestACommandThatMissesAFieldStripsNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		whole := placement.Amend(d.plan, func(p *plan.Plan) { p.Wait = time.Second })
		for _, n := range d.nodes {
			n.plan.Store(whole)
		}
		lengthenLease := func(seen plan.Plan) error {
			next := placement.Amend(&seen, func(p *plan.Plan) { p.Lease *= 2 })
			change := wire.ChangeOf(&wire.NewPlan{Plan: &seen}, &wire.NewPlan{Plan: next})
			return failure(d.via.ProposePlan(d.ctx, &v1.ProposePlanRequest{Change: codec.Marshal(change)}))
		}
		part := *whole
		part.Wait = 0
		d.expect("a change to a part of the plan", codes.Aborted, lengthenLease(part))
		d.expect("a request with no change", codes.InvalidArgument, failure(d.via.ProposePlan(d.ctx, &v1.ProposePlanRequest{})))
		d.expect("the same change to the whole plan", codes.OK, lengthenLease(*whole))
		d.expect("a repeat of it", codes.OK, lengthenLease(*whole))
	})
}
