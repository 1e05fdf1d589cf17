package operator

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"

	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func (c fakeCore) Legacy(id unit.StewardID, under *plan.Plan) ledger.Inheritance {
	books := c.stewards[id]
	legacy := ledger.Inheritance{Forfeits: books.Forfeits, Keys: c.keys, Debts: ledger.Debts{Applied: books.Applied}}
	for _, e := range books.Edges {
		legacy.Debts.Arrears = append(legacy.Debts.Arrears, plan.Arrear{Node: e.Node})
		legacy.Runs = append(legacy.Runs, lineage.LastRun{Node: e.Node, Mark: e.Heard})
	}
	if c.debts.Applied != 0 {
		legacy.Debts = c.debts.OverlookedBy(cmp.Or(under, c.Plan()))
	}
	return legacy
}

func (c fakeCore) Inherit(id unit.StewardID, i ledger.Inheritance) {
	c.secret, c.keys = i.Secret, i.Keys
	c.InheritLinkStates(id, i.States)
	books := c.stewards[id]
	books.Forfeits, books.Edges, books.Applied = i.Forfeits, nil, i.Debts.Applied
	for _, run := range i.Runs {
		books.Edges = append(books.Edges, view.Standing{Node: run.Node, Heard: run.Mark})
	}
	c.stewards[id] = books
}

func TestFoundersAreToldOfTheForfeitsThatASurvivingReplicaKnowsOf(t *testing.T) {
	atDesk(t, func(d *desk) {
		known := []lineage.LastRun{{Node: 1, Mark: unit.Mark{Run: 7}}}
		d.leader.stewards[d.steward] = view.Steward{Applied: 9, Forfeits: known, Edges: []view.Standing{{Node: 1, Heard: known[0].Mark}}}
		next := must(placement.Refound(d.plan, d.steward, d.plan.Stewards[d.steward].Founders, 3))
		d.expect("the refounding", codes.OK, d.propose(next))
		for _, id := range next.Stewards[d.steward].Founders {
			if told := (fakeCore{d.nodes[id]}).Legacy(d.steward, nil); !slices.Equal(told.Forfeits, known) || !slices.Equal(told.Runs, known) || told.Debts.Applied != 9 {
				d.Errorf("founder %d is told of %+v", id, told)
			}
		}
	})
}

func TestARefoundingsPlanCarriesTheOldBooksArrears(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.leader.stewards[d.steward] = view.Steward{Applied: 9, Edges: []view.Standing{{Node: 1}}}
		next := must(placement.Refound(d.plan, d.steward, d.plan.Stewards[d.steward].Founders, 3))
		d.expect("the refounding", codes.OK, d.propose(next))
		if got := d.arbiter.Plan().Arrears; len(got) != 1 || got[0].Node != 1 || got[0].Since != next.Rank() {
			d.Errorf("the plan has the arrears %+v", got)
		}
		for _, n := range d.nodes {
			if n.secret != (proof.Secret{}) {
				d.Errorf("node %d is given a secret, although the plan wants no proof", n.id)
			}
		}
	})
}

func TestARefoundingThatCarriesAPlanFencesTheLinkThatOnlyThatPlanHasForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := guarded()
		edge, name := p.Links[0].Sharers[0], p.Links[0].Name
		f.nodes[4].debts = ledger.Debts{
			Applied: 9, Claims: []ledger.Claim{{Node: edge, Naming: ledger.Naming{Name: name}}},
			Fences: []*ledger.Fence{{Charge: ledger.Charge{Node: edge, Totals: []ledger.Total{{Granted: 5}}}}},
		}
		newer := placement.Amend(p, func(next *plan.Plan) {
			next.Links = slices.Clone(next.Links)
			next.Links[0] = plan.Link{Reuses: 1}
		})
		next := must(placement.Refound(newer, plan.Arbiter, nil, 3))
		if err := f.nodes[3].prepareRefoundings(WithToken(t.Context(), "admin"), p, next); err != nil {
			t.Fatal(err)
		}
		if got := next.Arrears; len(got) != 1 || !slices.Equal(got[0].Amounts, []plan.NamedAmount{{Link: name, Kbps: 5}}) {
			t.Errorf("the plan has the arrears %+v", got)
		}
	})
}

func TestARefoundingGivesAllItsFoundersOneSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := guarded()
		next := must(placement.Refound(p, plan.Arbiter, nil, 3))
		if err := f.nodes[3].prepareRefoundings(WithToken(t.Context(), "admin"), p, next); err != nil {
			t.Fatal(err)
		}
		for _, id := range next.Stewards[plan.Arbiter].Founders {
			if got := f.nodes[id].secret; got == (proof.Secret{}) || got != f.nodes[3].secret {
				t.Errorf("founder %d is given %v", id, got)
			}
		}
	})
}

func TestFoundersInheritOnlyTheLastGenerationsKeysFromMachines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, first := guarded()
		p := must(placement.Refound(first, plan.Arbiter, nil, 3))
		current := []ledger.EdgeKey{{Node: 1, Generation: p.Stewards[plan.Arbiter].Generation}}
		f.nodes[0].keys, f.nodes[4].keys, f.nodes[5].keys = slices.Repeat(current, 2), []ledger.EdgeKey{{Node: 1}, {Node: 2}}, current
		next := must(placement.Refound(p, plan.Arbiter, nil, 4))
		if err := f.nodes[3].prepareRefoundings(WithToken(t.Context(), "admin"), p, next); err != nil {
			t.Fatal(err)
		}
		for _, id := range next.Stewards[plan.Arbiter].Founders {
			if got := f.nodes[id].keys; !slices.Equal(got, current) {
				t.Errorf("founder %d is given %v", id, got)
			}
		}
		if r := must(f.nodes[0].ask(t.Context(), 5, question{Topic: topicLeader, Bequests: true})); r.Keys != nil {
			t.Errorf("an edge is told %v", r.Keys)
		}
	})
}

func TestAFenceEndThatARefoundingOvertakesIsNoSuccess(t *testing.T) {
	show := func(fences ...view.Fence) *v1.GetEdgeResponse {
		shown := &v1.GetEdgeResponse{Start: startName(&view.Edge{Fences: fences})}
		describeFences(shown, fences, 0)
		return shown
	}
	lost, first, second := view.Fence{Name: 2}, view.Fence{Until: 100, Earlier: true}, view.Fence{Until: 200}
	every := FenceChoice{Every: true}
	for name, c := range map[string]struct {
		order *v1.EndFencesRequest
		after *v1.GetEdgeResponse
		want  codes.Code
	}{
		"a refounding's fence replaces it": {every.Order(show(lost)), show(first), codes.FailedPrecondition},
		"a second one replaces the first":  {every.Order(show(first)), show(second), codes.FailedPrecondition},
		"the first has yet to end":         {every.Order(show(first)), show(first), codes.Unavailable},
		"the first has ended":              {every.Order(show(first)), show(), codes.OK},
		"the first was left alone":         {FenceChoice{KeepRestored: true}.Order(show(first, lost)), show(first), codes.OK},
	} {
		if err := CheckEnded(c.order, c.after); status.Code(err) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}
