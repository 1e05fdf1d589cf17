package replica

import (
	"slices"

	"headroom/internal/core/unit"
)

// Vouch lets every replica that waits for other members go on without them, on an operator's word
// that this disk has lost nothing and has not been cloned. It returns the stewards that were waiting.
func (h *Host) Vouch() (ended []unit.StewardID) {
	for _, g := range h.groups {
		if g.state == Recovering && g.store.recovery.Suspicion != contradicted { // Evidence outranks the operator's word.
			ended = append(ended, g.ID())
			h.Env.Note("an operator has vouched for this replica's disk", "steward", g.ID(), "silent", g.Awaited())
			// The floor of an earlier probe still holds, since the disk has lost nothing.
			floor, earlier := g.probe.floor(), g.store.recovery.Floor
			floor.Term = max(floor.Term, earlier.Term)
			if compareLogs(earlier.Log, floor.Log) > 0 {
				floor.Log = earlier.Log
			}
			g.probe.end(floor)
		}
	}
	return ended
}

// Disown discards every replica, on an operator's word that this disk was put back to an earlier state.
func (h *Host) Disown() {
	for _, s := range h.slots {
		switch {
		case s.holdsData():
			s.disown(s.group.settled())
		case s.used && !s.unburied: // Its successor may have copied what it held.
			s.disown(s.tombstone)
		}
	}
}

// Former reports whether this node has discarded a replica of a steward's present generation, and holds
// none now. It lists the voters that the replica last knew of, if it knew any.
func (h *Host) Former(id unit.StewardID) (voters []unit.NodeID, discarded bool) {
	i, ok := h.find(id)
	if !ok || !h.slots[i].used || h.slots[i].holdsData() || h.slots[i].dormant != nil {
		return nil, false
	}
	return nodesOf(h.slots[i].tombstone.Roster.Voters), true
}

// Awaited lists the nodes that a Recovering replica has yet to hear from. It may not need them all.
func (g *Group) Awaited() []unit.NodeID {
	if g.state != Recovering {
		return nil
	}
	awaited := g.probe.unanswered()
	if g.moved() { // It also waits for those that were moved too, and if it is alone, for an operator.
		awaited = append(slices.Concat(awaited, g.probe.gone), g.id)
	}
	return slices.Compact(slices.Sorted(slices.Values(nodesOf(awaited))))
}
