package edge

import (
	"errors"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// After a break, what the lost tail admitted may still be in use. The stewards know for how long, since they fence its quota.
// But their ledgers may have gone back with the edge's disk, if an operator has declared that put back, or if the edge is a
// cluster of one. The doubt then also lasts until all has expired. See journal/bug-cluster-of-one-is-put-back.md.

// reviewDoubt ends the doubt if that is due, and returns when to look again.
func (e *Edge) reviewDoubt() unit.Mono {
	b, fenced := &e.state.Breaks, func(a *account) bool { return !a.unfenced() }
	if !b.InDoubt || !e.quota.registered || !e.planCurrent() || slices.ContainsFunc(e.quota.accounts, fenced) {
		return unit.Never
	}
	if until := e.unfencedUntil(); e.clock.Now() < until {
		return e.clock.At(until)
	}
	b.InDoubt = false
	e.records.saveState()
	return unit.Never
}

// unfencedUntil is how long a lost reservation may last that no fence covers.
func (e *Edge) unfencedUntil() unit.Time {
	if e.onlyRenews() {
		return e.quota.outlastsLedgers(e.state.Breaks.Gaps.Last().To)
	}
	return e.quota.outlastsLedgers(e.state.Breaks.PutBackAt)
}

func (e *Edge) onlyRenews() bool {
	return e.state.Breaks.InDoubt && (e.unwitnessed || e.plan.Alone(e.self))
}

// leaveRoomForTheForgotten has such an edge reject any choice but one that carries a reservation on, in its group, at no higher rate on any link.
// A caller that still renews one has not released it, in any history.
func (e *Edge) leaveRoomForTheForgotten(c *choice, was *holding) *call.Answer {
	if !e.onlyRenews() {
		return nil
	}
	leavesGroup := was.group.exists() && c.group != was.group
	for _, s := range c.route.shares {
		if leavesGroup || c.rate > was.rateOn(s) {
			return s.rejection(call.CatchingUp, retryLater)
		}
	}
	return nil
}

func (e *Edge) endFences(shown unit.IncarnationID, names []unit.IncarnationID) error {
	switch {
	case shown != e.quota.head().Incarnation:
		return errors.New("the edge has started in doubt again since it was shown; look at it again")
	case e.router.outdated:
		return errors.New("the edge is waiting for the cluster's current plan, without which it cannot list every restored reservation")
	case e.quota.fencesUnheard():
		return errors.New("the edge has yet to hear from every steward what is fenced")
	}
	return e.quota.endFences(names)
}
