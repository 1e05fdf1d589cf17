package backup

import (
	"maps"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// noteOwner takes a shipment for a sign of life, unless it ends the log or comes from a run that has yet to read the copy.
func (s *stored) noteOwner(now unit.Mono, m *wire.Ship) {
	s.runsUntil = 0
	if m.Fed {
		s.runsUntil = now.Add(2 * idlePeriod)
	}
}

// Orphan finds an edge whose copy this node keeps, and which is not known to run. Its disk may be gone, and the other copy too.
func (k *Keeper) Orphan(now unit.Mono) (owner unit.NodeID, found bool) {
	for _, owner := range slices.Sorted(maps.Keys(k.copies)) {
		if s := k.copies[owner]; k.mayAdmit(owner) && (s.unread || s.end != unit.Mark{}) && now >= s.runsUntil {
			return owner, true
		}
	}
	return 0, false
}

func (k *Keeper) mayAdmit(id unit.NodeID) bool {
	return int(id) < len(k.plan.Nodes) && k.plan.Nodes[id].State != plan.Retired && !k.plan.Nodes[id].StewardMachine
}
