package quota

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// This file lets a refused reservation renew, once the stewards of all the links that it was refused for have room left over.

// pardoned is false for a group, since what its members take depends on each other.
func (q *Accounts) pardoned(s *Share, g Giver, rate unit.Kbps) bool {
	return g.group == usage.Group{} && s.yielding.asked.Pardons(g.rank, rate, func() policy.ClassUse { return q.useOf(s, g.rank) })
}

// mayPardonFor reports whether a share is to count a giver that another link has refused, so that some of its own refused may stay.
func (q *Accounts) mayPardonFor(s *Share, g Giver) bool {
	return g.group == usage.Group{} && s.relief().Excess && s.relief().Kept == 0 && q.plan.Allows(plan.MendedFeatures)
}

// reliesOnGoing returns the index of a share that has been refusing fewer because it counts a giver as going, or -1.
// It would have to refuse another for the giver's return. Only the raising of a link is worth that, since it undoes the refusal's cause.
func (q *Accounts) reliesOnGoing(shares []*Share, g Giver, rate unit.Kbps) int {
	relies := func(s *Share) bool {
		return s.GaveWay() && s.relief().Excess && q.Refused(s, g) && !q.pardoned(s, g, rate)
	}
	i := slices.IndexFunc(shares, relies)
	if i >= 0 && slices.ContainsFunc(shares, func(s *Share) bool { return s.raisedIn == q.plan.Rank() }) {
		return -1
	}
	return i
}

// takeBack follows a renewal that no share refuses. Any that had refused it counts it as staying again.
func (q *Accounts) takeBack(shares []*Share, g Giver) {
	for _, s := range shares {
		if s.relief().Excess && q.Refused(s, g) {
			s.yielding.drop(g)
			q.Touch(s)
		}
	}
}

// leastRefused is a census's Least.
func (q *Accounts) leastRefused(s *Share, rank int) (least unit.Kbps) {
	const mostSizes = 64
	switch y := s.yielder(); {
	case y.sums[rank] == 0 || !q.plan.Allows(plan.MendedFeatures):
		return 0
	case len(y.byLot) > mostSizes:
		return 1
	default:
		for l := range y.byLot {
			if l.rank == rank && l.size > 0 {
				least = min(cmp.Or(least, l.size), l.size)
			}
		}
		return least
	}
}
