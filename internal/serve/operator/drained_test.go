package operator

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestARemovedLinkKeepsItsNumberUntilItsEdgesHaveLetGoOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*plan.Plan, *view.Steward)
		drained bool
	}{
		"nothing is held":         {func(*plan.Plan, *view.Steward) {}, true},
		"some of it is fenced":    {func(_ *plan.Plan, b *view.Steward) { b.Links[0].Fenced = 1 }, false},
		"its edge is down":        {func(_ *plan.Plan, b *view.Steward) { b.Edges[0].Silent = true }, false},
		"its edge has no account": {func(_ *plan.Plan, b *view.Steward) { b.Edges = b.Edges[1:] }, false},
		"its edge is behind":      {func(_ *plan.Plan, b *view.Steward) { b.Edges[0].Condition.Plan.Version-- }, false},
		"another edge is down":    {func(_ *plan.Plan, b *view.Steward) { b.Edges[1].Silent = true }, true},
		"its edge is retired":     {func(p *plan.Plan, b *view.Steward) { b.Edges[0].Silent, p.Nodes[0].State = true, plan.Retired }, true},
		"its steward is behind":   {func(p *plan.Plan, _ *view.Steward) { p.Version++ }, false},
		"an edge is yet awaited":  {func(_ *plan.Plan, b *view.Steward) { b.Awaited = []unit.NodeID{1} }, false},
	} {
		p := &plan.Plan{Version: 2, Stewards: make([]plan.Steward, 1), Nodes: make([]plan.Node, 2), Links: []plan.Link{{Name: "old", Former: []unit.NodeID{0}}}}
		books := &view.Steward{Plan: 2, Links: []view.Link{{}}, Edges: []view.Standing{{Node: 0, Condition: view.Condition{Plan: p.Rank()}}, {Node: 1}}}
		if c.change(p, books); len(drainedIn(p, books)) == 1 != c.drained {
			t.Errorf("%s: drained should be %v", name, c.drained)
		}
	}
}
