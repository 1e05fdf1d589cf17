package admit

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/routes"
)

// This file reads requests that were made for another topology than the edge's.

// withoutRemovedPath returns a request that names its PathLinks in place of a removed path, or no route if its reservation
// lies on that path already. Names that may have passed to other links stand in for nothing.
func (d *Desk) withoutRemovedPath(r *call.Request, liesOn string) *call.Request {
	if r.Revision == 0 || len(r.PathLinks) == 0 || r.Path == "" || !d.pathRemoved(r.Path) {
		return r
	}
	stays := r.Path == liesOn
	if !stays && slices.ContainsFunc(r.PathLinks, d.Router.GivenUp) {
		return r
	}
	meant := *r
	if meant.Path = ""; !stays {
		meant.Links = r.PathLinks
	}
	return &meant
}

func (d *Desk) pathRemoved(name string) bool {
	return d.Mode().PlanCurrent && d.Router.Path(name) == nil
}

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
