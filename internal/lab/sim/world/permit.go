package world

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// permitter is a Process that has fences. The rivals have none.
type permitter interface {
	Plan() *plan.Plan
	PermitFenceEnd(steward unit.StewardID, edge unit.NodeID, fences []unit.IncarnationID)
}

// PermitFenceEnd tells every running steward machine that an operator ends some of an edge's fences, as the operators' service does.
func (w *World) PermitFenceEnd(edge unit.NodeID, fences []unit.IncarnationID) {
	for _, m := range w.Machines {
		if n, ok := m.Process.(permitter); ok && n.Plan().Nodes[m.ID].StewardMachine {
			for steward := range unit.StewardID(len(n.Plan().Stewards)) {
				n.PermitFenceEnd(steward, edge, fences)
			}
		}
	}
}
