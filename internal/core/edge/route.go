package edge

import (
	"encoding/binary"
	"slices"
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// route is a list of links and a class, shared by all the reservations that have them.
type route struct {
	*record.Names
	key string

	// A route is in the table while it has reservations or pins. Its path pins it, and so does each route whose home it is.
	filed    bool
	pins     int
	pinnedIn binding // The pins count only in this one.
	number   book.Route

	// These follow the plan and the links' states. Edge.routeOf brings them up to date.
	boundIn binding
	shares  []*share // The links' shares come first, and then those of the limits that bind the class, the narrowest first.
	rank    int      // The class's place in the plan.
	named   bool     // The plan knows all of its links, and is not too old to know their names and its class.
	renamed bool     // The plan has other names for it.
	down    bool
	astray  bool   // Its reservations read as stranded: a link is down, or the path does not lie here.
	home    *route // Set if the path lies elsewhere.
	former  bool   // The path has neither these links nor this protection any more.

	// A listing's events must bring its reader up to date, although a brief cut has none of its own.
	listed     bool // A listing may have shown a reservation as stranded that is not recorded so.
	retracting bool // It is no longer astray, so its move gives each reservation an event.

	move           *move // Set while the mover has work on the route.
	live, stranded int   // They count its reservations, and those recorded as stranded.
	span           *usage.Span
}

// memory is about how many bytes a route takes, with its names.
func (r *route) memory() int { return 544 + 72*len(r.Links) + len(r.key) }

// meantBy reports whether an option that names the path of a stranded route means that route, for a reservation with
// some rate. It may always keep or lower that where it lies. More is had only on links that the plan gives the path, under their present names.
func (r *route) meantBy(o *call.Option, held unit.Kbps) bool {
	return r != nil && r.astray && o.Path == r.Path && len(o.Links) == 0 && (o.Rate <= held || !r.former && !r.renamed)
}

func (r *route) crosses(s *share) bool { return slices.Contains(r.shares, s) }

// binding counts the changes to the plan and to the links' states.
type binding uint64

// routeTable numbers the routes for the book.
type routeTable struct {
	byNumber []*route // It has nil where a number is free.
	byKey    map[string]*route
	free     []book.Route
	memory   int
	pathRoom int // Paths may pin routes that take this many bytes.
	binding  binding
	scratch  []byte
}

// find returns the route in the table, or else a new one that is not filed yet. It keeps nothing of
// its argument, whose strings may be a caller's.
func (t *routeTable) find(n *record.Names) *route {
	r := t.lookUp(n)
	if !r.filed {
		r.Names = &record.Names{
			Path: strings.Clone(n.Path), Class: strings.Clone(n.Class), ShownClass: strings.Clone(n.ShownClass),
			Links: slices.Clone(n.Links), LinkNames: slices.Clone(n.LinkNames),
		}
	}
	return r
}

// lookUp is find, except that a new route has no names yet.
func (t *routeTable) lookUp(n *record.Names) *route {
	text := func(key []byte, s string) []byte { return append(binary.AppendUvarint(key, uint64(len(s))), s...) }
	key := text(text(text(t.scratch[:0], n.Path), n.Class), n.ShownClass)
	for i, l := range n.Links {
		key = text(binary.AppendUvarint(key, uint64(l)), n.LinkNames[i])
	}
	t.scratch = key
	if r := t.byKey[string(key)]; r != nil {
		return r
	}
	return &route{key: string(key)}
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

// pin files a route, and keeps it there for the present binding.
func (t *routeTable) pin(r *route) *route {
	if r.pinnedIn != t.binding {
		r.pinnedIn, r.pins = t.binding, 0
	}
	r.pins++
	return t.file(r)
}

// forgetUnused takes a route out of the table if nothing needs it there.
func (t *routeTable) forgetUnused(r *route) {
	if r.live > 0 || r.pins > 0 && r.pinnedIn == t.binding {
		return
	}
	delete(t.byKey, r.key)
	t.byNumber[r.number], t.free = nil, append(t.free, r.number)
	t.memory -= r.memory()
	r.filed = false
	if r.home != nil && r.boundIn == t.binding {
		r.boundIn = 0
		r.home.pins--
		t.forgetUnused(r.home)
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

// newTable returns an empty table.
func newTable() routeTable { return routeTable{byKey: map[string]*route{}} }
