package rehearsal

import (
	"maps"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Present is a cluster as it stands. It rehearses many reroutes, and looks only at the edges that each one touches.
type Present struct {
	*rehearsal
	uses     map[unit.NodeID]view.Uses
	frozen   map[unit.LinkID]unit.Kbps
	declared func(unit.LinkID) bool
	held     load
	astray   map[unit.NodeID]bool
}

// NewPresent takes what Rehearse does. declared reports the links that are down at their stewards.
func NewPresent(p *plan.Plan, uses map[unit.NodeID]view.Uses, frozen map[unit.LinkID]unit.Kbps, declared func(unit.LinkID) bool) *Present {
	now := &Present{rehearsal: newRehearsal(p), uses: uses, frozen: frozen, declared: declared, astray: map[unit.NodeID]bool{}}
	for id := range unit.NodeID(len(p.Nodes)) {
		first := len(now.flows)
		now.addEdge(&p.Nodes[id], uses[id], now.downIn(p))
		now.astray[id] = slices.ContainsFunc(now.flows[first:], func(f *flow) bool { return f.left > 0 })
	}
	now.held = now.taken(frozen)
	return now
}

func (now *Present) downIn(p *plan.Plan) func(unit.LinkID) bool {
	return func(l unit.LinkID) bool { return p.IsOut(l) || now.declared(l) }
}

// Strands returns what Rehearse would find stranded under a plan that differs only by outages. It may be called concurrently.
func (now *Present) Strands(next *plan.Plan) []Stranded {
	old, down := now.next, now.downIn(next)
	if next.LimitsMade != old.LimitsMade || len(next.Limits) != len(old.Limits) { // A line-up has left some link next to nothing.
		return Rehearse(old, next, now.uses, now.frozen, down).Stranded
	}
	r := &rehearsal{next: next, limits: now.limits}
	samePath := func(a, b plan.Path) bool { return slices.Equal(a.Links, b.Links) }
	isCut := func(u view.Use) bool { return slices.ContainsFunc(u.Links, next.IsOut) }
	for id := range unit.NodeID(len(next.Nodes)) {
		if now.astray[id] || !slices.EqualFunc(old.Nodes[id].Paths, next.Nodes[id].Paths, samePath) || slices.ContainsFunc(now.uses[id].Routes, isCut) {
			r.addEdge(&next.Nodes[id], now.uses[id], down)
		}
	}
	if len(r.flows) > 0 {
		r.moveAll(maps.Clone(now.held))
	}
	return r.stranded()
}
