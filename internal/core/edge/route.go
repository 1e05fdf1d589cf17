package edge

import (
	"encoding/binary"
	"fmt"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// maxRoutes bounds the different lists of links that live reservations may use.
const maxRoutes = 1 << 14

// route is a list of links, shared by all the reservations that use it.
type route struct {
	number book.Route
	key    string
	path   string
	links  []unit.LinkID
	names  []string
	shares []*share
	live   int // reservations on it
}

// routeTable numbers routes.
type routeTable struct {
	byNumber []*route // nil where free
	byKey    map[string]*route
	free     []book.Route
	scratch  []byte
}

func (t *routeTable) intern(path string, links []unit.LinkID) (r *route, isNew bool) {
	key := binary.AppendUvarint(t.scratch[:0], uint64(len(links)))
	for _, l := range links {
		key = binary.AppendUvarint(key, uint64(l))
	}
	key = append(key, path...)
	t.scratch = key
	if r := t.byKey[string(t.scratch)]; r != nil {
		return r, false
	}
	r = &route{number: book.Route(len(t.byNumber)), key: string(t.scratch), path: path, links: slices.Clone(links)}
	if n := len(t.free); n > 0 {
		r.number, t.free = t.free[n-1], t.free[:n-1]
	} else {
		t.byNumber = append(t.byNumber, nil)
	}
	t.byNumber[r.number], t.byKey[r.key] = r, r
	return r, true
}

// route returns the route with these links, logging it if it is new.
func (e *Edge) route(path string, links []unit.LinkID) *route {
	r, isNew := e.routes.intern(path, links)
	if isNew {
		e.bind(r)
		e.log.Append(appendRoute(e.log.Spare(), r))
	}
	return r
}

// restateRoutes forgets the routes that nothing uses, and logs the rest.
func (e *Edge) restateRoutes() {
	t := &e.routes
	for _, r := range t.byNumber {
		switch {
		case r == nil:
		case r.live == 0 && e.paths[r.path] != r:
			delete(t.byKey, r.key)
			t.byNumber[r.number], t.free = nil, append(t.free, r.number)
		default:
			e.log.Append(appendRoute(e.log.Spare(), r))
		}
	}
}

func (e *Edge) bindRoutes() {
	for _, r := range e.routes.byNumber {
		if r != nil {
			e.bind(r)
		}
	}
	e.paths, e.linkIDs = map[string]*route{}, map[string]unit.LinkID{}
	for _, p := range e.plan.Nodes[e.self].Paths {
		e.paths[p.Name] = e.route(p.Name, p.Links)
		for _, l := range p.Links {
			e.linkIDs[e.plan.Links[l].Name] = l
		}
	}
}

// bind looks up a route's links. A restored route may have some that this plan does not know yet.
func (e *Edge) bind(r *route) {
	r.names, r.shares = make([]string, len(r.links)), make([]*share, len(r.links))
	for i, l := range r.links {
		r.shares[i] = e.share(l)
		if int(l) < len(e.plan.Links) {
			r.names[i] = e.plan.Links[l].Name
		}
	}
}

// named reports whether the plan knows every link of an entry. It may not, after the plan's log was lost.
func (e *Edge) named(entry book.Entry) bool {
	return !slices.Contains(e.routes.byNumber[entry.Route].names, "")
}

// resolve finds the route that a request names, or else the error to answer with.
func (e *Edge) resolve(r *call.Request) (*route, *call.Answer) {
	switch {
	case r.Path != "" && len(r.Links) > 0:
		return nil, invalid("give a path or links, not both")
	case r.Path != "":
		if found := e.paths[r.Path]; found != nil {
			return found, nil
		}
		return nil, invalid("edge %s has no path %.130q", e.plan.Nodes[e.self].Name, r.Path)
	case len(r.Links) == 0:
		return nil, invalid("give a path or links")
	case len(r.Links) > call.MaxLinks:
		return nil, invalid("%d links are more than the limit of %d", len(r.Links), call.MaxLinks)
	}
	links := make([]unit.LinkID, 0, call.MaxLinks)
	for _, name := range r.Links {
		id, ok := e.linkIDs[name]
		if !ok {
			return nil, invalid("link %.130q is on none of edge %s's paths", name, e.plan.Nodes[e.self].Name)
		}
		if slices.Contains(links, id) {
			return nil, invalid("link %q is given twice", name)
		}
		links = append(links, id)
	}
	if len(e.routes.byKey) >= maxRoutes+len(e.paths) {
		e.compaction.wanted = e.compaction.wanted || !e.compaction.hurried // a base forgets the unused ones
		return nil, &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf("%d different lists of links are in use; name a path", maxRoutes)}
	}
	return e.route("", links), nil
}
