package rx

import (
	"context"
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
)

// ownPlan is what an edge's own copy of the topology says of it. The gateway's may be older or newer.
type ownPlan struct {
	generation, version uint32
	maxTTL              time.Duration
	draining            bool
	asked               time.Time
}

// ownPlan asks the edge. Callers that wait for one answer share the next.
func (e *edge) ownPlan(ctx context.Context) (ownPlan, error) {
	wanted := time.Now()
	select {
	case e.planTurn <- struct{}{}:
		defer func() { <-e.planTurn }()
	case <-ctx.Done():
		return ownPlan{}, ctx.Err()
	}
	if e.plan.asked.After(wanted) {
		return e.plan, nil
	}
	asked := time.Now()
	answer, err := e.fleet.DirectoryAt(ctx, e.id, &v1.GetDirectoryRequest{Generation: e.plan.generation, Version: e.plan.version})
	if err != nil {
		return ownPlan{}, err
	}
	if d := answer.GetDirectory(); d != nil {
		draining := slices.ContainsFunc(d.Nodes, func(n *v1.DirectoryNode) bool { return n.Id == e.id && n.Draining })
		e.plan = ownPlan{generation: d.Generation, version: d.Version, maxTTL: d.MaxTtl.AsDuration(), draining: draining}
	}
	e.plan.asked = asked
	return e.plan, nil
}
