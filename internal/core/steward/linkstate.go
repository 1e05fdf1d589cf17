package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// SetLinkDown proposes that a link is cut, or mended, and reports whether it is one of this
// steward's. Only a leader may be asked, and only of a link in the plan.
func (s *Steward) SetLinkDown(link unit.LinkID, down bool) bool {
	l := s.leader
	l.adopt()
	at := max(l.site.Clock.Now(), l.ahead.State(link).At+1)
	return l.setState(wire.LinkState{Link: link, Down: down, At: at, Reuses: l.site.Plan.Links[link].Reuses})
}

// setState records a link's state if it is news, and tells the link's edges at once. They need not
// wait for the commit: if this leader falls first, they tell the next.
func (l *leader) setState(state wire.LinkState) bool {
	if l.plan == nil || int(state.Link) >= len(l.plan.Links) || !l.do(ledger.Op{SetState: &state}) {
		return false
	}
	l.site.Env.Note("a link's state changed", "link", l.plan.Links[state.Link].Name, "down", state.Down)
	for _, node := range l.plan.Links[state.Link].Holders() {
		if s := l.session(node); s.inTouch {
			s.end.Hurry(l.site.Clock.Mono())
			l.list(s)
		}
	}
	return true
}
