package replica

import (
	"slices"

	"headroom/internal/core/unit"
)

// Surveyed reports whether a steward's log holds all that its replica must remember.
func (h *Host) Surveyed(id unit.StewardID) bool {
	g := h.Group(id)
	return g != nil && g.caveat != nil
}

// Vouch lets every replica that waits for other members go on without them, on an operator's word
// that this disk has lost nothing and has not been cloned. It returns the stewards that were waiting.
func (h *Host) Vouch() (ended []unit.StewardID) {
	for _, g := range h.groups {
		if g.caveat == nil {
			ended = append(ended, g.ID())
			g.endSurvey(&caveat{term: g.survey.term, log: g.survey.bestLog()})
		}
	}
	return ended
}

// Disown discards every replica, on an operator's word that this disk was put back to an earlier state.
func (h *Host) Disown() {
	for _, g := range h.groups {
		g.slot.discard("the operator declared that its disk was put back", g.settled())
	}
}

// Awaited lists the nodes that this replica is waiting to hear from before it takes part.
// It is empty once the replica does.
func (g *Group) Awaited() []unit.NodeID {
	if g.caveat != nil {
		return nil
	}
	return nodesOf(slices.DeleteFunc(without(g.roster.Voters, g.id), g.survey.answered))
}
