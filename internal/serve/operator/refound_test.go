package operator

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func (d *desk) propose(p *plan.Plan) error {
	return failure(d.via.ProposePlan(d.ctx, &v1.ProposePlanRequest{Change: d.changeTo(p)}))
}

func TestARefoundingCarriesANewerPlanButFoundsOnlyTheArbiter(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arbiter.stewards[plan.Arbiter] = view.Steward{}
		lost := must(placement.Refound(d.plan, 1, nil, 3))
		next := must(placement.Refound(lost, plan.Arbiter, nil, 4))
		d.expect("the refounding", codes.OK, d.propose(next))
		for _, n := range d.nodes {
			var want []string
			if slices.Contains(next.Stewards[plan.Arbiter].Founders, n.id) {
				want = []string{next.Stewards[plan.Arbiter].Name}
			}
			if !slices.Equal(n.mayFound, want) {
				d.Errorf("node %d may found %v, want %v", n.id, n.mayFound, want)
			}
		}
	})
}

func TestFoundersAreToldWhatASurvivingReplicaKnowsOfItsLinks(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.expect("link-down", codes.OK, d.draftLinkState(true)())
		d.leader.stewards[d.steward] = view.Steward{}
		next := must(placement.Refound(d.plan, d.steward, d.plan.Stewards[d.steward].Founders, 3))
		d.expect("the refounding", codes.OK, d.propose(next))
		for _, id := range next.Stewards[d.steward].Founders {
			if !d.nodes[id].states[0].Down {
				d.Errorf("founder %d does not know that the link is down", id)
			}
		}
	})
}
