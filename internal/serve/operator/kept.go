package operator

import (
	"context"

	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/view"
)

// keptByArbiter reports whether most of the Arbiter's voters have saved the plan that a large proposal follows, which is then as safe as their books.
func (s *Service) keptByArbiter(ctx context.Context, p *planlog.Proposal) bool {
	if !p.Heavy() {
		return false
	}
	var books view.Steward
	s.node.Do(func(c Core) { books, _ = c.Steward(plan.Arbiter, false) })
	all, _ := s.askEach(ctx, p.Old, books.Voters, question{Topic: topicLeader, Steward: plan.Arbiter}) // An error leaves none.
	keepers := 0
	for _, h := range all {
		if h.err == nil && h.Rank == p.Old.Rank() {
			keepers++
		}
	}
	return keepers > len(books.Voters)/2
}
