package operator

import (
	"context"

	"headroom/api/reason"
	"headroom/internal/core/plan"
)

// wholePlan returns this node's plan with every node's paths, which an edge of a large fleet must first read from disk.
func (s *Service) wholePlan(ctx context.Context) (*plan.Plan, error) {
	p := s.node.Plan()
	read := func() bool {
		s.node.Do(func(c Core) { p = c.WholePlan() })
		return p != nil
	}
	if p.Outline && !await(ctx, read) {
		return nil, reason.Unavailable.Errorf("edge %q cannot read the whole topology from its disk; ask a steward machine", nodeName(s.node.Plan(), s.node.Self()))
	}
	return p, nil
}
