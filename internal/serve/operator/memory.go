package operator

import (
	"context"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	leastMemory  = 64 << 20 // Every node has this much, so most changes ask none of them.
	askingAtOnce = 64
)

// vetMemory refuses a change after which a node would run out of memory, as would each that took over its
// stewards. A node that does not answer is not held against it, and nor is a need that does not grow.
func (s *Service) vetMemory(ctx context.Context, current, next *plan.Plan) error {
	for id := range current.Stewards {
		if next.Refounds(current, unit.StewardID(id)) {
			return nil // A repair is never refused: the steward is down anyway.
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(askingAtOnce)
	after := next.NodeMemory()
	for i, before := range current.NodeMemory() {
		id, needs := unit.NodeID(i), after[i]
		if needs <= max(before, leastMemory) {
			continue
		}
		asking.Go(func() error {
			if r, err := s.ask(ctx, id, question{Topic: topicEdge}); err == nil && r.Edge.Memory > 0 {
				return placement.CheckMemory(&next.Nodes[id], needs, r.Edge.Memory)
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}
