package ledger

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// State returns the latest word on a link. It is zero, and so up, if there has been none.
func (l *Ledger) State(link unit.LinkID) wire.LinkState {
	if i := slices.IndexFunc(l.States, func(s wire.LinkState) bool { return s.Link == link }); i >= 0 {
		return l.States[i]
	}
	return wire.LinkState{}
}

// setState takes a state that is later than the link's present one. It replaces the list rather
// than writing to it, since clones of the ledger and messages share it.
func (l *Ledger) setState(state wire.LinkState) bool {
	if l.Link(state.Link) == nil || plan.IsLimit(state.Link) || state.At <= l.State(state.Link).At {
		return false
	}
	l.States = append(slices.DeleteFunc(slices.Clone(l.States), func(s wire.LinkState) bool { return s.Link == state.Link }), state)
	return true
}
