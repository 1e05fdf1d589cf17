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
	wasCut := func(r pastRoute) bool { return !r.protection && c.anyCut(r.links) }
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

// A reservation keeps its links' old names until the edge has recorded their renaming, and by then other links may
// have those names. So the names in an answer are all of one plan, but the answer does not say which.

// linksShown lists the routes that an answer may mean: those to which the record can have come under the names shown.
// If there is none, the names are read by the present plan. There are several only if nothing in the answer tells them apart.
func (c *Checker) linksShown(o *op, got *call.Reservation, r *reservation) (routes [][]unit.LinkID) {
	add := func(route []unit.LinkID) {
		if !(choice{routes: routes}).allows(route) && c.fitsPath(o, got, route) {
			routes = append(routes, route)
		}
	}
	for _, p := range o.namingPlans() {
		route, whole := routeNamed(p, got.Links)
		if whole && o.grants(p, got, route) && c.leadsTo(o, r, p, got, route) {
			add(route)
		}
	}
	if k := r.claim; k != nil && k.path == got.Path && slices.Equal(k.names, got.Links) && o.mayKeepRoute(got) {
		for _, route := range k.routes {
			add(route)
		}
	}
	if routes == nil {
		return [][]unit.LinkID{c.linksNamed(o.plan, got.Links)}
	}
	return routes
}

// namingPlans lists the plans that the edge had before it decided a request.
func (o *op) namingPlans() []*plan.Plan {
	plans := slices.Clone(o.decidedUnder())
	for _, p := range o.edge.plans {
		if (p.Version < o.plan.Version || o.edge.wentBack) && !slices.Contains(plans, p) {
			plans = append(plans, p)
		}
	}
	return plans
}

// mayKeepRoute is false for a Modify that was granted a route, whose answer has the names of the plan that decided it.
func (o *op) mayKeepRoute(got *call.Reservation) bool {
	return o.Op != call.Modify || slices.ContainsFunc(o.choices, func(to choice) bool { return (to.routes == nil || o.mayStay(to, got)) && o.fits(to, got) })
}

// grants reports whether a request may be answered with a route under the names of a plan.
func (o *op) grants(p *plan.Plan, got *call.Reservation, route []unit.LinkID) bool {
	return o.mayKeepRoute(got) ||
		p.Version >= o.takenUnder && slices.ContainsFunc(o.choices, func(to choice) bool { return to.path == got.Path && to.allows(route) && o.fits(to, got) })
}

// leadsTo reports whether a reservation can have been on a route, and on the path shown, while its edge had a plan.
func (c *Checker) leadsTo(o *op, r *reservation, p *plan.Plan, got *call.Reservation, route []unit.LinkID) bool {
	oldLog := r.in.broke && o.edge.wentBack // It may have been restored under any names.
	from := func(start choice, taken call.Ticket, since plan.Version) bool {
		return start.path == got.Path && (o.edge.held[p] >= taken || oldLog) &&
			(start.allows(route) || choice{routes: c.routesSince(o.edge, start.path, since)}.allows(route))
	}
	if k := r.claim; k != nil && from(choice{routes: k.routes, path: k.path}, k.ticket, k.plan) {
		return true
	}
	reaches := func(change *op) bool { return got.Expires <= change.latest(c.world.Time()) }
	extended := slices.ContainsFunc(r.open, func(change *op) bool { return change.mayAct(call.Extend) && change.order <= o.order && reaches(change) })
	return slices.ContainsFunc(r.open, func(change *op) bool {
		made := change.mayAct(call.Reserve) && r.claim == nil && got.Expires >= change.earliest() && (reaches(change) || extended)
		return change.order <= o.order && (made || change.mayAct(call.Modify)) &&
			slices.ContainsFunc(change.choices, func(to choice) bool { return from(to, change.ticket, change.takenUnder) })
	})
}

// fitsPath reports whether a reservation on a route would be stranded, or not, as an answer says.
func (c *Checker) fitsPath(o *op, got *call.Reservation, route []unit.LinkID) bool {
	return slices.ContainsFunc(o.decidedUnder(), func(p *plan.Plan) bool {
		paths := p.Nodes[o.edge.id].Paths
		switch i := slices.IndexFunc(paths, func(path plan.Path) bool { return path.Name == got.Path }); {
		case i < 0:
			return true
		case got.Stranded:
			return !slices.Equal(paths[i].Links, route) || c.anyCut(route)
		default:
			return sameLinks(paths[i].Links, route) || sameLinks(paths[i].Protect, route) && c.anyCut(paths[i].Links)
		}
	})
}

// anyCut reports whether one of the links has ever been declared down.
func (c *Checker) anyCut(links []unit.LinkID) bool {
	return slices.ContainsFunc(links, func(l unit.LinkID) bool { return c.links[l].cut })
}

// sharedLinks lists the links that lie on every one of some routes.
func sharedLinks(routes [][]unit.LinkID) []unit.LinkID {
	sure := charge{route: routes[0]}
	sure.within(routes[1:])
	return sure.route
}

// place has a claim lie on one of some routes, and so count on the links that they share.
func (c *Checker) place(r *reservation, routes ...[]unit.LinkID) {
	r.claim.routes, r.claim.route = routes, sharedLinks(routes)
	c.recount(r)
}

// ruleOutRoutes takes from each unclear claim the routes on which it would break the invariant.
// If that is all of them it keeps one, which then fails.
func (c *Checker) ruleOutRoutes() {
	c.unclear = slices.DeleteFunc(c.unclear, func(r *reservation) bool {
		return r.claim == nil || len(r.claim.routes) == 1 || r.released || c.world.Time() >= r.claim.expires
	})
	for i, r := range c.unclear {
		left := slices.DeleteFunc(slices.Clone(r.claim.routes), func(route []unit.LinkID) bool { return !c.hasRoom(r, route, c.unclear[i+1:]) })
		if len(left) == 0 {
			left = r.claim.routes[:1]
		}
		c.place(r, left...)
		c.checkChanged()
	}
}

// hasRoom reports whether the invariant can hold with a claim on a route, and each of some others on one of its own.
func (c *Checker) hasRoom(r *reservation, route []unit.LinkID, others []*reservation) bool {
	defer c.place(r, r.claim.routes...)
	c.place(r, route)
	trial := *c
	trial.trial = true
	if trial.checkChanged(); trial.violation != nil {
		return false
	}
	return len(others) == 0 ||
		slices.ContainsFunc(others[0].claim.routes, func(next []unit.LinkID) bool { return c.hasRoom(others[0], next, others[1:]) })
}
