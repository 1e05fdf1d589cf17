package edge

import (
	"slices"
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// What was booked by a path's name lies on that path's current links, whatever changed them. This file
// says where that is, and move.go takes the reservations there.
//
// A change to the plan or to a link's state only begins a new binding. Each route is bound again when it is
// next used, or when a sweep reaches it, so no step takes longer for the number of paths.

// path is one of the plan's paths from this edge, in the present binding.
type path struct {
	name   string
	links  []unit.LinkID // These are its current links.
	routes []*route      // New reservations take these, one for each class that has been asked for.
}

// path returns nil if the plan has no such path.
func (e *Edge) path(name string) *path {
	if p := e.paths[name]; p != nil {
		return p
	}
	planned := e.plan.Nodes[e.self].Paths
	i, ok := slices.BinarySearchFunc(planned, name, func(p plan.Path, name string) int { return strings.Compare(p.Name, name) })
	if !ok {
		return nil
	}
	p := &path{name: planned[i].Name, links: planned[i].Current(e.isDown)}
	e.pacer.Spend(work.Change)
	e.paths[p.name] = p
	return p
}

func (e *Edge) isDown(l unit.LinkID) bool { return e.share(l).down }

// pathRoute returns the route that a class now takes on a path.
func (e *Edge) pathRoute(p *path, class string) *route {
	for _, r := range p.routes {
		if r.class == class {
			return r
		}
	}
	r := e.routes.file(e.route(p.name, class, p.links))
	r.pinnedIn, p.routes = e.routes.binding, append(p.routes, r)
	return r
}

// route returns the bound route with these links, under their present names. It is not filed if it is
// new, so a request that is refused leaves nothing behind.
func (e *Edge) route(path, class string, links []unit.LinkID) *route {
	names := routeNames{path: path, class: class, shownClass: e.shownClass(class), links: links, linkNames: make([]string, 0, 16)}
	for _, l := range links {
		names.linkNames = append(names.linkNames, e.plannedName(l))
	}
	e.pacer.Spend(2 * work.Lookup)
	return e.bound(e.routes.find(&names))
}

// routeOf returns a live entry's route, bound.
func (e *Edge) routeOf(entry *book.Entry) *route { return e.bound(e.routes.byNumber[entry.Route]) }

func (e *Edge) bound(r *route) *route {
	if r.boundIn != e.routes.binding {
		e.bind(r)
	}
	return r
}

// bind looks up a route's links and limits, and where its reservations belong.
func (e *Edge) bind(r *route) {
	e.pacer.Spend(work.Change + work.Cost(len(r.links))*work.Lookup)
	r.boundIn, r.rank = e.routes.binding, e.rankOf(r.class)
	if r.span == nil {
		r.span = e.usage.NewSpan(r.links, r.class)
	}
	e.compareNames(r)
	e.bindRouteShares(r)

	if r.astray {
		e.stranded -= r.live
	}
	r.home, r.astray = nil, r.down
	switch p := e.path(r.path); {
	case r.path == "": // The caller chose the links.
	case !r.named: // The plan is older than the reservations, and so is its idea of the path.
	case p == nil: // The path is gone. Its reservations may stay for as long as their links do.
		r.astray = r.down || slices.ContainsFunc(r.shares, func(s *share) bool { return s.leaving })
	case !slices.Equal(p.links, r.links):
		r.home, r.astray = e.pathRoute(p, r.class), true
	}
	if r.astray {
		e.stranded += r.live
	}
	e.mover.assign(r, e.clock.Mono())
}

func (e *Edge) bindRouteShares(r *route) {
	r.shares, r.down = r.shares[:0], false
	for _, l := range r.links {
		s := e.share(l)
		r.shares, r.down = append(r.shares, s), r.down || s.down
	}
	for _, link := range r.shares[:len(r.links)] {
		for _, s := range slices.Backward(link.nest) { // Of several full limits, a rejection names the first.
			if s != link && s.rank <= r.rank {
				r.shares = append(r.shares, s)
			}
		}
	}
}

// rebind begins a new binding.
func (e *Edge) rebind() {
	e.routes.binding++
	e.paths = map[string]*path{}
	next := 0
	e.sweep = func() bool {
		if next == len(e.routes.byNumber) {
			return true
		}
		switch r := e.routes.byNumber[next]; {
		case r == nil:
		case r.live == 0:
			e.pacer.Spend(work.Lookup)
			e.routes.forgetUnused(r)
		default:
			e.bound(r)
		}
		next++
		return false
	}
	e.mover.pause()
}

// resolve finds the route that a caller names, or else the error to answer with.
func (e *Edge) resolve(pathName string, linkNames []string, class string) (*route, *call.Answer) {
	switch {
	case pathName != "" && len(linkNames) > 0:
		return nil, invalid("give a path or links, not both")
	case pathName != "":
		if p := e.path(pathName); p != nil {
			return e.pathRoute(p, class), nil
		}
		return nil, invalid("edge %s has no path %.130q", e.plan.Nodes[e.self].Name, pathName)
	case len(linkNames) == 0:
		return nil, invalid("give a path or links")
	case len(linkNames) > call.MaxLinks:
		return nil, invalid("%d links are more than the limit of %d", len(linkNames), call.MaxLinks)
	}
	links := make([]unit.LinkID, 0, call.MaxLinks)
	for _, name := range linkNames {
		id, ok := e.linkIDs[name]
		if !ok {
			return nil, invalid("link %.130q is on none of edge %s's paths", name, e.plan.Nodes[e.self].Name)
		}
		if slices.Contains(links, id) {
			return nil, invalid("link %q is given twice", name)
		}
		links = append(links, id)
	}
	return e.route("", class, links), nil
}
