package operator

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// OpenAccounts leaves out the empty accounts of edges that have nothing more to do with a steward. The ledger keeps
// those, but such an edge does not check in again, so its silence says nothing of its health.
func OpenAccounts(p *plan.Plan, books *view.Steward) []view.Standing {
	idle := func(e view.Standing) bool { return e.Silent && e.Quota == 0 && !e.Fenced }
	if !slices.ContainsFunc(books.Edges, idle) {
		return books.Edges
	}
	expected := map[unit.NodeID]bool{}
	for i := range p.Links {
		if link := &p.Links[i]; link.Steward == books.Steward {
			for _, id := range slices.Concat(link.Sharers, link.Former) {
				expected[id] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(books.Edges), func(e view.Standing) bool { return idle(e) && !expected[e.Node] })
}
