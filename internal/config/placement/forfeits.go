package placement

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// RecordForfeits returns the plan that has some dead edges' forfeits. If it has them already, that is old itself.
func RecordForfeits(old *plan.Plan, byEdge map[unit.NodeID][]plan.Forfeit) *plan.Plan {
	next, result := newDraft(old).next, old
	for id := range unit.NodeID(len(old.Nodes)) {
		if list, changed := old.WithForfeits(id, byEdge[id]); changed {
			next.Nodes[id].Forfeits, result = list, next
		}
	}
	return result
}
