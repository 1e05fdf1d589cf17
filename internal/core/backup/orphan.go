package backup

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// noteOwner takes a shipment for a sign of life, unless it ends the log.
func (s *stored) noteOwner(now unit.Mono, m *wire.Ship) {
	if s.called && m.Fed && !m.Called { // It may have waited since before the call.
		return
	}
	s.runsUntil, s.called = 0, false
	if m.Fed {
		s.runsUntil = now.Add(2 * idlePeriod)
	}
}

// Leave begins a stop. From now on an edge counts as running only if it says so again, which each is asked to do.
func (k *Keeper) Leave() {
	for _, owner := range k.owners() {
		if s := k.copies[owner]; s.runsUntil != 0 { // Even after a long silence, old shipments may be on their way.
			s.runsUntil, s.called = 0, k.takes(owner)
			r := k.receipt(s, wire.Attempt{})
			r.Leaving = true
			k.env.Send(owner, r)
		}
	}
}

// Calling reports whether an edge has yet to answer Leave.
func (k *Keeper) Calling() bool {
	for _, s := range k.copies {
		if s.called {
			return true
		}
	}
	return false
}

// Orphan finds an edge whose copy this node keeps, and which is not known to run. Its disk may be gone, and the other copy too.
func (k *Keeper) Orphan(now unit.Mono) (owner unit.NodeID, found bool) {
	for _, owner := range k.owners() {
		if s := k.copies[owner]; k.mayAdmit(owner) && !s.empty() && now >= s.runsUntil {
			return owner, true
		}
	}
	return 0, false
}

func (k *Keeper) mayAdmit(id unit.NodeID) bool {
	return int(id) < len(k.plan.Nodes) && k.plan.Nodes[id].State != plan.Retired && !k.plan.Nodes[id].StewardMachine
}
