package operator

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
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

// Each order reaches every node but the other's machine, and the first has yet to be saved.
func TestOnlyOneOrderGetsAGenerationOfTheArbiter(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.arbiter.stewards[plan.Arbiter] = view.Steward{}
		first, second := d.nodes[0], d.nodes[1]
		order := func(taker, other *fakeNode, at unit.Time) error {
			taker.dead, other.dead = false, true
			next := must(placement.Refound(d.plan, plan.Arbiter, []unit.NodeID{other.id}, at))
			return failure(taker.ProposePlan(d.ctx, &v1.ProposePlanRequest{Change: d.changeTo(next)}))
		}
		now := unit.TimeOf(time.Now())
		d.expect("the first order", codes.OK, order(first, second, now))
		d.expect("another in that second", codes.Aborted, order(second, first, now+1))
		d.expect("another in the next", codes.OK, order(second, first, now.Add(time.Second)))
	})
}

func TestOneEdgeCannotKeepAGenerationFromAnOrder(t *testing.T) {
	p := &plan.Plan{MachinesOnly: true, Nodes: []plan.Node{{StewardMachine: true}, {}, {}, {}, {}}}
	for answers, want := range map[string]bool{"yyyyy": true, "ynyy": true, "yny": false, "ynnyy": false, "nyyyy": false} {
		var promises Promises
		for id, answer := range answers {
			promises.Note(p, unit.NodeID(id), answer == 'y')
		}
		if promises.Suffice() != want {
			t.Errorf("the answers %s suffice: %v", answers, !want)
		}
	}
	q := question{Topic: topicLeader, Rank: plan.Rank{Arbiter: 7}}
	if heedQuestion(p, 1, &q); q.Rank.Arbiter != 0 {
		t.Error("an edge can use a generation up")
	}
}
