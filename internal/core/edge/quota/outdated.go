package quota

import (
	"cmp"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file ends a relief with the plan that it was worked out under, whether or not its steward can be heard.

// outdatedGrace is how long the refusals of such a relief stand, since the next may ask for them again.
const outdatedGrace = time.Second

// outdate has a share refuse nobody more.
func (s *Share) outdate(now unit.Mono) {
	if !s.Relieved() {
		return
	}
	y, rest := s.yielding, s.relief()
	rest.Cut, rest.Back = nil, nil
	y.asked, y.recalled, y.outdated, y.lapsesAt = &rest, nil, true, cmp.Or(y.lapsesAt, now.Add(outdatedGrace))
}

// unrank is outdate for a relief whose ranks stand for other classes.
func (s *Share) unrank(now unit.Mono) {
	if s.outdate(now); s.Relieved() {
		s.yielding.asked.Kept, s.yielding.asked.Reach = 0, nil
	}
}

// resize follows a new plan.
func (q *Accounts) resize(s *Share, capacity unit.Kbps) {
	if capacity > s.Capacity && s.account != nil {
		s.raisedIn = q.plan.Rank()
		s.outdate(q.clock.Mono())
	}
	s.Capacity = capacity
}

// forgetRanks follows a change of the list of classes. Who gives way is then chosen afresh.
func (q *Accounts) forgetRanks() {
	for _, a := range q.accounts {
		q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
		for _, s := range a.shares {
			if y := s.yielding; y != nil {
				s.unrank(q.clock.Mono())
				y.refused, y.byLot = nil, nil
				clear(y.sums[:])
				clear(y.pieces[:])
			}
		}
	}
}

// checkBasis follows a relief that has just come. Before feature version 9 it names no plan.
func (q *Accounts) checkBasis(s *Share, basis *wire.ReliefBasis) {
	switch {
	case basis == nil:
	case !q.plan.RanksAs(basis.Ranking):
		s.unrank(q.clock.Mono())
	case s.raisedIn.After(basis.Plan):
		s.outdate(q.clock.Mono())
	}
}
