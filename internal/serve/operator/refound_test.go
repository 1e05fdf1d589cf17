package operator

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func (d *desk) propose(p *plan.Plan, features plan.Features) error {
	return failure(d.via.ProposePlan(d.ctx, &v1.ProposePlanRequest{Plan: codec.Marshal(p), SupportedFeatures: uint32(features)}))
}

func TestARefoundingCarriesANewerPlanButFoundsOnlyTheArbiter(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arbiter.stewards[plan.Arbiter] = view.Steward{}
		lost := must(placement.Refound(d.plan, 1, nil, 3))
		next := must(placement.Refound(lost, plan.Arbiter, nil, 4))
		d.expect("the refounding", codes.OK, d.propose(next, plan.SupportedFeatures))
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
		d.expect("the refounding", codes.OK, d.propose(next, plan.SupportedFeatures))
		for _, id := range next.Stewards[d.steward].Founders {
			if !d.nodes[id].states[0].Down {
				d.Errorf("founder %d does not know that the link is down", id)
			}
		}
	})
}

func TestAnEarlierCommandStripsNothingAtTheBaseFeatureVersion(t *testing.T) {
	atDesk(t, func(d *desk) {
		p := placement.Amend(d.plan, func(p *plan.Plan) { p.Features, p.Wait = plan.BaseFeatures, time.Second })
		for _, n := range d.nodes {
			n.plan.Store(p)
		}
		noWait := placement.Amend(p, func(p *plan.Plan) { p.Wait = 0 })
		d.expect("a plan without the wait", codes.InvalidArgument, d.propose(noWait, 0))
		d.expect("an edge as a machine", codes.InvalidArgument, d.propose(placement.Amend(p, func(p *plan.Plan) { p.Nodes[0].StewardMachine = true }), 0))
		d.expect("a plan that keeps it", codes.OK, d.propose(placement.Amend(p, func(p *plan.Plan) { p.Wait *= 2 }), 0))
		noWait.Version++
		d.expect("the wait's removal by this release", codes.OK, d.propose(noWait, plan.SupportedFeatures))
	})
}
