package edge

import (
	"slices"

	"headroom/internal/core/edge/record"
	"headroom/internal/core/wire"
)

// linkStates is the operators' latest word on each link that has ever been declared down or up.
// The log holds it, so that an edge which restarts while cut off still knows.
type linkStates []wire.LinkState

// take keeps a state if it is news, and reports whether it is.
func (l *linkStates) take(state wire.LinkState) bool {
	i := slices.IndexFunc(*l, func(known wire.LinkState) bool { return known.Link == state.Link })
	switch {
	case i < 0:
		*l = append(*l, state)
	case state.At > (*l)[i].At:
		(*l)[i] = state
	default:
		return false
	}
	return true
}

// hearLinkStates takes the states in a steward's full statement.
func (e *Edge) hearLinkStates(states []wire.LinkState) {
	news := false
	for _, state := range states {
		if e.links.take(state) {
			e.records.Encoder.Note(record.NoteLinkState, &state)
			news = true
		}
	}
	if news {
		e.bindLinkStates()
	}
}

// linkStates returns what the edge knows of a steward's links, shared or not, in case that has forgotten.
func (e *Edge) linkStates(a *account) (states []wire.LinkState) {
	for _, state := range e.links {
		if int(state.Link) < len(e.plan.Links) && e.plan.Links[state.Link].Steward == a.Group.Steward {
			states = append(states, state)
		}
	}
	return states
}

// bindLinkStates marks the shares that are down, and has the routes follow.
func (e *Edge) bindLinkStates() {
	for _, state := range e.links {
		if s := e.quota.shares[state.Link]; s != nil {
			s.down = state.DownIn(e.plan)
		}
	}
	e.router.rebind(e.plan, e.state.Plan)
}
