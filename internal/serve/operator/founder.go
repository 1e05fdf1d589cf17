package operator

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// orderSoleFounders shows a plan to each node on which it refounds a steward alone, before the plan is proposed.
func (s *Service) orderSoleFounders(ctx context.Context, current, next *plan.Plan) error {
	for i := range next.Stewards {
		founder, alone := next.Stewards[i].SoleFounder()
		if !alone || !next.Refounds(current, unit.StewardID(i)) {
			continue
		}
		if int(founder) >= len(current.Nodes) {
			return status.Error(codes.InvalidArgument, "the plan refounds a steward on a node that the cluster does not have")
		}
		if _, err := s.ask(ctx, founder, question{Topic: topicFound, Plan: next, Token: tokenOf(ctx)}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) takeOrder(next *plan.Plan) error {
	if next == nil {
		return status.Error(codes.InvalidArgument, "no plan was given")
	}
	s.node.Do(func(c Core) { c.TakeOrder(next) })
	return nil
}
