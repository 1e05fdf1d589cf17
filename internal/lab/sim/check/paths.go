package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// An edge moves a reservation to its path's current links when it can, and tells nobody who has not asked.
// This file says where one may be by now.

// pastRoute is a list of links that a path has had.
type pastRoute struct {
	links      []unit.LinkID
	until      plan.Version // the last plan that gave the path these links
	protection bool         // they are used only while another is down
}

// notePaths takes the routes of a new plan.
func (e *edge) notePaths(paths []plan.Path, version plan.Version) {
	for _, path := range paths {
		for i, links := range [][]unit.LinkID{path.Links, path.Protect} {
			now, known := pastRoute{links, version, i == 1}, e.routes[path.Name]
			same := slices.IndexFunc(known, func(r pastRoute) bool { return r.protection == now.protection && sameLinks(r.links, links) })
			switch {
			case same >= 0:
				known[same].until = max(known[same].until, version)
			case len(links) > 0:
				e.routes[path.Name] = append(known, now)
			}
		}
	}
}

// everyRoute lists all the links that a path has ever had.
func (e *edge) everyRoute(path string) (routes [][]unit.LinkID) {
	for _, r := range e.routes[path] {
		routes = append(routes, r.links)
	}
	return routes
}

// routesSince lists the links to which an edge may have moved a path's reservations since it had a plan.
func (c *Checker) routesSince(e *edge, path string, version plan.Version) (routes [][]unit.LinkID) {
	if e.wentBack {
		version = 0
	}
	wasCut := func(r pastRoute) bool {
		return !r.protection && slices.ContainsFunc(r.links, func(l unit.LinkID) bool { return c.links[l].cut })
	}
	protected := slices.ContainsFunc(e.routes[path], wasCut)
	for _, r := range e.routes[path] {
		if r.until >= version && (!r.protection || protected) {
			routes = append(routes, r.links)
		}
	}
	return routes
}

// notePlan sees whether an edge has gone back to an older plan, as it does when it loses the newer one with a disk.
func (c *Checker) notePlan(e *edge, version plan.Version) {
	if version < e.planned && !e.wentBack {
		e.wentBack = true
		c.recountAll()
	}
	e.planned = max(e.planned, version)
}

// planSince is the oldest plan that may have decided where a reservation is.
func (r *reservation) planSince(o *op) plan.Version {
	since := o.plan.Version
	if r.claim != nil {
		since = min(since, r.claim.plan)
	}
	for _, change := range r.open {
		since = min(since, change.takenUnder)
	}
	return since
}

// LinkCut notes that an operator is declaring a link down.
func (c *Checker) LinkCut(id unit.LinkID) {
	c.links[id].cut = true
	c.recountAll()
}

// linksShown allows for a reservation that shows its links' old names until the edge has recorded their renaming.
// By then another link may have such a name. But only one that has moved is on other links and not stranded.
func (c *Checker) linksShown(o *op, r *reservation, got *call.Reservation) []unit.LinkID {
	now := c.linksNamed(o.plan, got.Links)
	var before []unit.LinkID
	switch k := r.claim; {
	case k != nil && slices.Equal(k.names, got.Links):
		before = k.route
	case k == nil && o.Op == call.Reserve && got.Expires >= o.earliest(): // This very request has admitted it.
	case k == nil && len(r.open) > 0 && !slices.ContainsFunc(got.Links, func(name string) bool { return linkNamed(r.open[0].plan, name) < 0 }):
		before = c.linksNamed(r.open[0].plan, got.Links)
	}
	// An unanswered Modify decides what the names mean only if it could have put the reservation where they now point.
	reroutes := func(change *op) bool {
		return change.Op == call.Modify && slices.ContainsFunc(change.choices, func(to choice) bool {
			return to.routes != nil && (change == o || to.allows(now) || to.path != "" && to.path == got.Path)
		})
	}
	if before == nil || sameLinks(before, now) || slices.ContainsFunc(r.open, reroutes) {
		return now
	}
	if got.Stranded || got.Path == "" || (choice{routes: c.routesSince(o.edge, got.Path, o.plan.Version)}).allows(before) {
		return before
	}
	return now
}
