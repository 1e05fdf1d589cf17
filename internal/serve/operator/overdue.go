package operator

import (
	"fmt"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file shows the room that expired reservations keep after a downtime that no stopwatch measured.

func describeOverdue(o view.Overdue) *v1.Overdue {
	if o.Count == 0 {
		return nil
	}
	return &v1.Overdue{Reservations: uint32(o.Count), Kbps: float64(o.Rate), Until: timestamp(o.Until)}
}

func overdueProblem(c *v1.GetClusterResponse) edgeProblem {
	var rate unit.Kbps
	var until time.Time
	for _, e := range c.Edges {
		if rate += unit.Kbps(e.Overdue.GetKbps()); e.Overdue != nil && e.Overdue.Until.AsTime().After(until) {
			until = e.Overdue.Until.AsTime()
		}
	}
	return edgeProblem{
		has:    func(e *v1.EdgeSummary) bool { return e.Overdue != nil },
		text:   fmt.Sprintf("Reservations that are past their expiries keep up to %s at these edges", topology.FormatCapacity(topology.RoundCapacity(rate))),
		cost:   "No stopwatch, or clock that cannot be set, ran while those edges were down. So each reservation keeps its room for the time that it had left when its edge went down.",
		remedy: fixed("Their callers can release them. Otherwise the last ends by itself at " + until.Format(time.RFC3339) + "."),
	}
}
