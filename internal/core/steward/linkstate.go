package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// SetLinkDown proposes that a link is cut, or mended, and reports whether it is one of this
// steward's. Only a leader may be asked, and only of a link in the plan.
func (s *Steward) SetLinkDown(link unit.LinkID, down bool) bool {
	l := s.leader
	l.adopt()
	at := max(l.site.Clock.Now(), l.ahead.State(link).At+1)
	return l.setState(wire.LinkState{Link: link, Down: down, At: at, Reuses: l.site.Plan.Links[link].Reuses})
}

// LinkState returns the latest word on a link, committed or not. Only a leader may be asked.
func (s *Steward) LinkState(link unit.LinkID) wire.LinkState { return s.leader.ahead.State(link) }

// LinkStates returns the committed word on each link that has had one. Inherited words that are later follow.
func (s *Steward) LinkStates() []wire.LinkState {
	taken := func(state wire.LinkState) bool { return state.At <= s.committed.State(state.Link).At }
	return slices.Concat(s.committed.States, slices.DeleteFunc(slices.Clone(s.committed.Inherited.States), taken))
}

// setState records a link's state if it is news, and tells the link's edges once that is committed. They would
// pass it on to the next leader, where a deposed leader's word could undo a later one.
func (l *leader) setState(state wire.LinkState) bool {
	if l.plan == nil || int(state.Link) >= len(l.plan.Links) || !l.do(ledger.Op{SetState: &state}) {
		return false
	}
	l.declared = l.ahead.Applied
	l.site.Env.Note("a link's state changed", "link", l.plan.Links[state.Link].Name, "down", state.Down)
	for _, node := range l.plan.Links[state.Link].Holders() {
		if s := l.session(node); s.inTouch {
			s.end.Hurry(l.site.Clock.Mono())
			l.list(s)
		}
	}
	return true
}

// recallStates takes a word back from the outage that it has caused, in case the books have been lost since.
func (a *adoption) recallStates() work.Job {
	declared := map[string]unit.Time{}
	for _, o := range a.plan.Outages {
		if o.Link != "" {
			declared[o.Link] = o.MadeAt
		}
	}
	if len(declared) == 0 {
		return work.InOrder()
	}
	return a.eachLink(func(id unit.LinkID, link *plan.Link) {
		if at, down := declared[link.Name]; down && link.Capacity > 0 && !a.ahead.State(id).DownIn(a.plan) {
			a.setState(wire.LinkState{Link: id, Down: true, At: at, Reuses: link.Reuses})
		}
	})
}

// unheard lists the edges that may still have bookings that go by the state before a link's latest. Only a plan with protect lists has a use for that.
// Whatever such an edge has booked ends by its horizon, and every later horizon carries the state.
func (l *leader) unheard(state wire.LinkState) (edges []unit.NodeID) {
	if state.At == 0 || l.plan == nil || !l.plan.KeepsDetours {
		return nil
	}
	for _, node := range l.plan.Sharers(state.Link) {
		knows := func(own wire.LinkState) bool { return own.Link == state.Link && own.At >= state.At }
		recent := l.site.Clock.Now().Sub(state.At) < l.reach() || len(l.plan.DetoursOf(node)) > 0 // No clock ends a detour.
		if s := l.sessions[node]; recent && (s == nil || !slices.ContainsFunc(s.states, knows) || s.count.Behind) {
			edges = append(edges, node)
		}
	}
	return edges
}

// hearState takes what an edge remembers of a link. An edge keeps the later of two states, so one that is not believed must be overruled.
func (l *leader) hearState(s *session, state wire.LinkState) {
	own, now := l.ahead.State(state.Link), l.site.Clock.Now()
	switch {
	case l.plan.HasAuthority(s.node):
		l.setState(state)
	case state.At <= own.At, !l.plan.MayHold(s.node, state.Link):
	case l.mayHaveLost(s, state):
		l.setState(state)
	case state.DownIn(l.plan) != own.DownIn(l.plan) && state.At < now:
		l.setState(wire.LinkState{Link: state.Link, Down: own.DownIn(l.plan), At: state.At + 1, Reuses: l.plan.Links[state.Link].Reuses})
	}
}

// mayHaveLost reports whether a state is from before a refounding, and the books are still being rebuilt from that edge's word.
func (l *leader) mayHaveLost(s *session, state wire.LinkState) bool {
	founded := l.plan.Stewards[l.name.Steward].FoundedAt
	return l.name.Generation > 0 && state.At < founded && (s.newcomer || l.site.Clock.Now().Sub(founded) < l.reach())
}
