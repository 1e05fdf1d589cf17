package operator

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// orderFounders shows a plan to the founders of each steward that it refounds, before the plan is proposed.
// Most of them must take the order. The steward replaces the others once it has a leader.
func (s *Service) orderFounders(ctx context.Context, current, next *plan.Plan) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for _, st := range next.Refounded(current) {
		if slices.ContainsFunc(st.Founders, func(id unit.NodeID) bool { return int(id) >= len(current.Nodes) }) {
			return status.Error(codes.InvalidArgument, "the plan refounds a steward on a node that the cluster does not have")
		}
		failures := make([]error, len(st.Founders))
		var group sync.WaitGroup
		for i, id := range st.Founders {
			group.Go(func() { _, failures[i] = s.ask(ctx, id, question{Topic: topicFound, Plan: next, Token: tokenOf(ctx)}) })
		}
		group.Wait()
		if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); 2*len(failures) >= len(st.Founders) {
			return cmp.Or(failures...)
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
