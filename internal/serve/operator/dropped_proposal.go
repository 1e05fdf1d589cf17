package operator

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const lookEvery = 500 * time.Millisecond

// watchProposal returns a function that reports whether an election seems to have dropped a proposal of some term:
// at two looks in a row, the Arbiter had a leader in another term and had not ordered it. The command can then try again.
func (s *Service) watchProposal(current, next *plan.Plan, term unit.Term) (dropped func() bool) {
	lookAt, misses := time.Now().Add(lookEvery), 0
	return func() bool {
		if next.Refounds(current, plan.Arbiter) || time.Now().Before(lookAt) { // No leader orders its own refounding.
			return false
		}
		lookAt = time.Now().Add(lookEvery)
		s.node.Do(func(c Core) {
			if books, _ := c.Steward(plan.Arbiter, false); books.HasLeader && books.Term != term && next.Rank().After(books.Ordered) {
				misses++
			} else {
				misses = 0
			}
		})
		return misses >= 2
	}
}
