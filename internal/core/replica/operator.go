package replica

import (
	"slices"

	"headroom/internal/core/unit"
)

// Vouch takes an operator's word that this disk has lost nothing and has not been cloned. Every replica
// that waits for other members goes on without them. It returns the stewards that were waiting.
func (h *Host) Vouch() (ended []unit.StewardID) {
	for _, g := range h.groups {
		if g.contradicted() { // Evidence outranks the operator's word.
			continue
		}
		g.bound = true
		if r := &g.store.recovery; g.state == Recovering {
			ended = append(ended, g.ID())
			h.Env.Note("an operator has vouched for this replica's disk", "steward", g.ID(), "silent", g.Awaited())
			floor := g.probe.floor()
			floor.Log, r.Suspicion = later(floor.Log, r.Owed), unsuspected // The word does not cover what was lost before an earlier start.
			g.probe.end(floor)
		}
	}
	return ended
}

// Disown discards every replica, on an operator's word that this disk was put back to an earlier state.
func (h *Host) Disown() {
	h.forgetAge()
	for _, s := range h.slots {
		switch {
		case s.holdsData():
			s.disown(s.group.settled())
		case s.used && !s.unburied: // Its successor may have copied what it held.
			s.disown(s.tombstone)
		}
	}
}

// Awaited lists the nodes that a Recovering replica has yet to hear from. It may not need them all.
func (g *Group) Awaited() []unit.NodeID {
	if g.state != Recovering {
		return nil
	}
	awaited := g.probe.unanswered()
	if g.aside() { // It also waits for those that are set aside too, and if it is alone, for an operator.
		awaited = append(slices.Concat(awaited, g.probe.gone, g.probe.aside), g.id)
	}
	return slices.Compact(slices.Sorted(slices.Values(nodesOf(awaited))))
}
