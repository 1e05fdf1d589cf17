package admit

import (
	"headroom/internal/core/call"
	"headroom/internal/core/edge/routes"
)

// This file reads requests that were made for another topology than the edge's.

// linksMeant returns the present names of the links that a request gives, or else the error to answer with.
func (d *Desk) linksMeant(r *call.Request) ([]string, *call.Answer) {
	if len(r.LinksKey) == 0 {
		return r.Links, nil
	}
	names := make([]string, len(r.LinksKey))
	for i, l := range r.LinksKey {
		if names[i] = routes.PlannedName(d.Router.Plan, l.ID); names[i] == "" || d.Router.Plan.Links[l.ID].Reuses != l.Reuses {
			return nil, d.outsidePlan("linksKey stands for a link that the topology does not have")
		}
	}
	return names, nil
}

// outsidePlan is invalid for a request that a later plan might allow, and may have admitted.
func (d *Desk) outsidePlan(format string, args ...any) *call.Answer {
	a := call.Invalidf(format, args...)
	if !d.Mode().PlanCurrent {
		a.Outcome, a.Cause = call.Unavailable, planBehind.Cause+"; by the one that it has, "+a.Cause
	}
	return a
}
