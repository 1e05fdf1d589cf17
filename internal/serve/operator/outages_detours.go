package operator

import (
	"context"
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// chargesPatience is how long a reroute waits for stewards that have no leader in reach.
const chargesPatience = time.Second

func booksOf(stewards []heard) (books placement.Books) {
	for _, h := range stewards {
		books = append(books, h.Books)
	}
	return books
}

// copyCharges has a reroute keep room on the new links for the edges that will not hear of it.
func (s *Service) copyCharges(ctx context.Context, current, next *plan.Plan) {
	stewards := placement.StewardsLeft(current, next)
	if len(stewards) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, chargesPatience)
	defer cancel()
	f := s.newSearch(current, stewards, question{Topic: topicHolders})
	f.run(ctx)
	books := make(placement.Books, len(current.Stewards))
	for _, id := range stewards {
		books[id] = f.leader(id).Books
	}
	placement.CopyCharges(current, next, books)
}

// settleDetours commits a plan without the detours that some books show to be over.
func (s *Service) settleDetours(ctx context.Context, from *plan.Plan, stewards []heard) error {
	now, err := s.routingTime()
	if err != nil {
		return err
	}
	next := placement.SettleDetours(from, booksOf(stewards), now)
	if next == from {
		return nil
	}
	return s.replace(ctx, from, func(*plan.Plan) (*plan.Plan, error) { return next, nil })
}

func detourProblems(p *plan.Plan, edges []standing) []*v1.Problem {
	var silent []unit.NodeID
	for _, d := range p.Detours {
		if !edges[d.Node].answers() && len(p.Uncounted(&d)) > 0 {
			silent = append(silent, d.Node)
		}
	}
	if len(silent) == 0 {
		return nil
	}
	return []*v1.Problem{{
		Text: "These edges have not heard of a reroute: " + placement.SomeOf(nodeNames(p, slices.Compact(silent))) +
			". As much as they hold on their old links is frozen on the new ones, since their traffic may take those now.",
		Remedy: "Power up or reconnect them. For one that is off for good, run 'headroom fence end EDGE'.",
	}}
}
