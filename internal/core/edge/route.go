package edge

import (
	"encoding/binary"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// routeSpec is what tells one route from another.
type routeSpec struct {
	path  string // It is empty if the caller gave the links.
	class string // It is as the caller gave it.
	links []unit.LinkID
}

// memory is about how many bytes a route takes, with its names.
func (r *routeSpec) memory() int { return 448 + 48*len(r.links) }

// route is a list of links and a class, shared by all the reservations that have them.
type route struct {
	routeSpec
	key string

	// A route is in the table while it has reservations, or while it is a path's.
	filed, pinned bool
	number        book.Route

	// These follow the plan.
	names  *routeNames
	shares []*share // The links' shares come first, and then those of the limits that bind the class, the narrowest first.
	rank   int      // It is the class's place in the plan.
	down   bool
	named  bool // The plan knows all of its links. It may not, after the plan's log was lost.

	move           *move     // It is set while the mover has work on the route.
	live, stranded int       // They count its reservations, and those recorded as stranded.
	plain, grouped unit.Kbps // Its reservations outside groups take this much, and its groups at most this much.
}

func (r *route) crosses(s *share) bool { return slices.Contains(r.shares, s) }

// routeTable numbers the routes for the book.
type routeTable struct {
	byNumber []*route // It has nil where a number is free.
	byKey    map[string]*route
	free     []book.Route
	memory   int
	scratch  []byte

	era        uint32
	noted      book.Route             // It counts the routes that were noted in this era.
	notedNames map[unit.LinkID]string // The log last gave the links these names in this era.
}

// find returns the route in the table, or else a new one that is not filed yet.
func (t *routeTable) find(path, class string, links []unit.LinkID) *route {
	key := binary.AppendUvarint(t.scratch[:0], uint64(len(links)))
	for _, l := range links {
		key = binary.AppendUvarint(key, uint64(l))
	}
	t.scratch = append(append(binary.AppendUvarint(key, uint64(len(path))), path...), class...)
	if r := t.byKey[string(t.scratch)]; r != nil {
		return r
	}
	r := &route{key: string(t.scratch)}
	names := r.key[len(r.key)-len(path)-len(class):] // The caller's strings may be overwritten.
	r.routeSpec = routeSpec{path: names[:len(path)], class: names[len(path):], links: slices.Clone(links)}
	return r
}

// file puts a route into the table, unless it is there.
func (t *routeTable) file(r *route) *route {
	if r.filed {
		return r
	}
	r.filed, r.number = true, book.Route(len(t.byNumber))
	if n := len(t.free); n > 0 {
		r.number, t.free = t.free[n-1], t.free[:n-1]
	} else {
		t.byNumber = append(t.byNumber, nil)
	}
	t.byNumber[r.number], t.byKey[r.key] = r, r
	t.memory += r.memory()
	return r
}

// forgetUnused takes a route out of the table if nothing needs it there.
func (t *routeTable) forgetUnused(r *route) {
	if r.live == 0 && !r.pinned {
		delete(t.byKey, r.key)
		t.byNumber[r.number], t.free = nil, append(t.free, r.number)
		t.memory -= r.memory()
		r.filed = false
	}
}

// all yields the routes in the table.
func (t *routeTable) all(yield func(*route) bool) {
	for _, r := range t.byNumber {
		if r != nil && !yield(r) {
			return
		}
	}
}

// path is one of the plan's paths from this edge.
type path struct {
	*plan.Path
	routes []*route // New reservations take these, one for each class that has been asked for.
}

// route returns the bound route with these links. It is not filed if it is new, so a request that is
// refused leaves nothing behind.
func (e *Edge) route(path, class string, links []unit.LinkID) *route {
	r := e.routes.find(path, class, links)
	if !r.filed {
		e.name(r)
		e.bind(r)
	}
	return r
}

// pathRoute returns the route that a class now takes on a path: its protection links while only those are up.
func (e *Edge) pathRoute(p *path, class string) *route {
	for _, r := range p.routes {
		if r.class == class {
			return r
		}
	}
	links := p.Links
	if len(p.Protect) > 0 && e.anyDown(links) && !e.anyDown(p.Protect) {
		links = p.Protect
	}
	r := e.routes.file(e.route(p.Name, class, links))
	r.pinned, p.routes = true, append(p.routes, r)
	return r
}

func (e *Edge) anyDown(links []unit.LinkID) bool {
	return slices.ContainsFunc(links, func(l unit.LinkID) bool { return e.share(l).down })
}

// bindRoutes makes the paths and routes follow the plan.
func (e *Edge) bindRoutes() {
	e.paths, e.linkIDs = map[string]*path{}, map[string]unit.LinkID{}
	paths := e.plan.Nodes[e.self].Paths
	for i, p := range paths {
		e.paths[p.Name] = &path{Path: &paths[i]}
		for _, l := range slices.Concat(p.Links, p.Protect) {
			e.linkIDs[e.plan.Links[l].Name] = l
		}
	}
	renamed := false
	for r := range e.routes.all {
		renamed = e.name(r) || renamed
		e.bind(r)
		if r.pinned {
			r.pinned = false
			e.routes.forgetUnused(r)
		}
	}
	if renamed {
		e.book.Unstate() // The log has the entries under their old names, so it must state them again when they end.
	}
	if e.limitsChanged {
		e.recharge()
	}
	e.bindLinkStates()
}

// bind looks up a route's links and limits. A class that the plan no longer has counts as the last.
func (e *Edge) bind(r *route) {
	var known bool
	if r.rank, known = e.plan.ClassNamed(r.class); !known {
		r.rank, _ = e.plan.ClassNamed("")
	}
	r.shares, r.down = make([]*share, len(r.links)), e.anyDown(r.links)
	for i, l := range r.links {
		r.shares[i] = e.share(l)
	}
	for _, link := range r.shares[:len(r.links)] {
		for _, s := range slices.Backward(link.nest) { // Of several full limits, a rejection names the first.
			if s != link && s.rank <= r.rank {
				r.shares = append(r.shares, s)
			}
		}
	}
}

// resolve finds the route that a caller names, or else the error to answer with.
func (e *Edge) resolve(pathName string, linkNames []string, class string) (*route, *call.Answer) {
	switch {
	case pathName != "" && len(linkNames) > 0:
		return nil, invalid("give a path or links, not both")
	case pathName != "":
		if p := e.paths[pathName]; p != nil {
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
