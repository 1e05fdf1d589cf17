package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// endFencesOf carries out an operator's order, which the edge repeats until it is done.
func (l *leader) endFencesOf(s *session, order *wire.FenceEnd) {
	word := &ledger.Attestation{Keeping: ledger.Keeping{Caller: s.caller, Keep: order.Amounts}, Fences: order.Fences, Strays: l.strays(s.node)}
	if l.free(ledger.Op{Attest: word}) {
		l.unfenced(s)
	}
	if slices.Contains(order.Fences, wire.BeforeRefounding) {
		s.keeping = s.caller
		l.keep(s)
	}
}

// strays lists the links on which an edge is fenced, although the plan does not know that it holds any.
// Its process may, from an earlier plan, but the next one would not.
func (l *leader) strays(node unit.NodeID) (links []unit.LinkID) {
	for _, f := range l.ahead.FencesOf(node) {
		for _, t := range f.Totals {
			if !plan.IsLimit(t.Link) && !l.plan.MayHold(node, t.Link) {
				links = append(links, t.Link)
			}
		}
	}
	return links
}

// keep gives an edge what it keeps of a refounding's fence, if that fits by now.
func (l *leader) keep(s *session) {
	if run := s.keeping; s.inTouch && run.Run != 0 && l.free(ledger.Op{Keep: &run}) {
		s.keeping = ledger.Caller{}
		l.unfenced(s)
	}
}

// unfenced begins a full exchange with an edge whose fences have changed, from which the allocators learn of its new quota.
func (l *leader) unfenced(s *session) {
	l.resetHolders(s, !s.inTouch)
	s.end.Restart()
	l.list(s)
}

// outlastsFence reports whether a refounding's fence ends before an expiry, because it went by limits that had lapsed.
// No release whose replicas would ignore that has a plan with such a date.
func (l *leader) outlastsFence(node unit.NodeID, expiry unit.Time) bool {
	f := l.ahead.RefoundingFence(node)
	return l.plan.ReachEnds != 0 && f != nil && f.Deadline.Horizon < expiry
}

func (l *leader) lapseFences(s *session) {
	fences := l.ahead.FencesOf(s.node)
	shrinks := slices.ContainsFunc(fences, func(f *ledger.Fence) bool { return f.Shrinks() && l.passed(f.Soon) })
	if shrinks && s.inTouch { // Only a full statement has the new amounts.
		s.end.Restart()
		l.list(s)
	}
	if shrinks || slices.ContainsFunc(fences, func(f *ledger.Fence) bool { return l.passed(f.Deadline) }) {
		l.tick()
		l.free(ledger.Op{Lapse: &ledger.Lapse{Node: s.node, Now: l.site.Clock.Earliest()}})
	}
}

// describeFences lists an account's fences for a statement.
func (l *leader) describeFences(a *ledger.Account, withAmounts bool) (list []wire.Fence) {
	for _, f := range l.ahead.FencesOf(a.Node) {
		if f.Stray {
			continue
		}
		told := wire.Fence{Name: f.Name, Until: f.Deadline.Horizon, Renewed: f.Renewed, Soon: f.ShrinksAt(), Leased: f.Leased(l.site.Clock.Earliest(), l.stopwatch())}
		if withAmounts {
			for _, t := range f.Totals {
				told.Lines = append(told.Lines, wire.FenceLine{Link: t.Link, Kbps: t.Quota()})
			}
		}
		list = append(list, told)
	}
	return list
}
