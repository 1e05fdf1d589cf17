package planlog

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Commons lets the nodes of one goroutine share each version of the plan, so that thousands fit in one process.
// A node that has its process to itself has a nil Commons, which keeps nothing.
type Commons map[wire.Digest]*wire.NewPlan

// whole returns the message with a whole plan, which keeps its encoding.
func (c Commons) whole(p *plan.Plan) *wire.NewPlan {
	for _, m := range c {
		if m.Plan == p {
			return m
		}
	}
	m := &wire.NewPlan{Plan: p}
	if c != nil && c[m.Digest()] == nil {
		c[m.Digest()] = m
	}
	return m
}

// apply is plan.Plan.Apply.
func (c Commons) apply(old *plan.Plan, change *wire.PlanChange, self unit.NodeID) (*plan.Plan, error) {
	if m := c[change.After]; m != nil {
		return m.Plan, nil
	}
	next, err := old.Apply(&change.Change, self)
	if err == nil && c != nil {
		c[change.After] = &wire.NewPlan{Plan: next}
	}
	return next, err
}
