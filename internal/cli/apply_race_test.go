package cli

import (
	"fmt"
	"slices"
	"testing"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
)

// A duct shows in no printed difference, since it changes no link and no path.
func TestApplyUndoesNoChangeThatCameAfterItsQuestion(t *testing.T) {
	inventory := func(ducts string, metric int) *topology.Topology {
		parsed, err := routing.Parse("inventory", fmt.Appendf(nil, `
max_ttl: 1h
services: [{id: vod, from: [head]}]
nodes: [{id: head}, {id: e0, edge: true, peer: "127.0.0.1:1", api: "127.0.0.1:2"}]
circuits:
  - {id: A, ends: [head, e0], capacity: 1Gbps, ducts: [%s]}
  - {id: B, ends: [head, e0], capacity: 1Gbps, metric: %d}`, ducts, metric))
		if err != nil {
			t.Fatal(err)
		}
		return parsed
	}
	changed := func(old *plan.Plan, to *topology.Topology) *plan.Plan {
		next, _, err := placement.Survey{}.Change(old, to, 1)
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	wanted := inventory("road", 9)
	for name, other := range map[string]struct {
		change func(*plan.Plan) *plan.Plan
		stops  bool
	}{
		"another duct":  {func(p *plan.Plan) *plan.Plan { return changed(p, inventory("river", 5)) }, true},
		"the same file": {func(p *plan.Plan) *plan.Plan { return changed(p, wanted) }, false},
		"no topology":   {func(p *plan.Plan) *plan.Plan { return placement.Amend(p, func(*plan.Plan) {}) }, false},
	} {
		e, a := newScriptedEdge(t)
		e.plan = placement.Found(inventory("road", 5), "test")
		p, err := a.propose(wanted)
		if err != nil {
			t.Fatal(err)
		}
		e.plan, a.shown = other.change(e.plan), placement.Compare(p.old, p.next)
		_, err = a.change(false, p.derive)
		if applied := slices.Equal(e.plan.Inventory, wanted.Inventory); (err != nil) != other.stops || applied == other.stops {
			t.Errorf("after %s, the file is in force: %v, and the command gives %v", name, applied, err)
		}
	}
}
