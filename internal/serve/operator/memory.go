package operator

import (
	"context"
	"slices"

	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// leastMemory is what every node has, so that most changes ask none of them.
const leastMemory = 64 << 20

// vetMemory refuses a change after which a node would run out of memory, as would each that took over its
// stewards. A node that does not answer is not held against it, and nor is a need that does not grow.
func (s *Service) vetMemory(ctx context.Context, current, next *plan.Plan) error {
	for id := range current.Stewards {
		if next.Refounds(current, unit.StewardID(id)) {
			return nil // A repair is never refused: the steward is down anyway.
		}
	}
	after := next.NodeMemory()
	var growing []unit.NodeID
	for i, before := range current.NodeMemory() {
		if after[i] > max(before, leastMemory) {
			growing = append(growing, unit.NodeID(i))
		}
	}
	// Steward machines first, since a search of a large fleet does not get to every edge.
	slices.SortStableFunc(mixed(growing), func(a, b unit.NodeID) int {
		return falseLast(current.Nodes[a].StewardMachine) - falseLast(current.Nodes[b].StewardMachine)
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := s.newSearch(current, nil, question{})
	f.hearOut(ctx, growing)
	for _, id := range growing {
		if h := f.words[id]; f.presence[id] == answered && h.Edge.Memory > 0 {
			if err := placement.CheckMemory(&next.Nodes[id], after[id], h.Edge.Memory); err != nil {
				return reason.Refused.New(err.Error())
			}
		}
	}
	return nil
}
