// Package routes knows where an edge's reservations lie and where they belong, and paces their moves.
package routes

import (
	"encoding/binary"
	"slices"
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// Route is a list of links and a class, shared by all the reservations that have them.
type Route struct {
	*record.Names
	key string

	// A route is in the table while it has reservations or pins. Its path pins it, and so does each route whose home it is.
	Filed    bool
	pins     int
	pinnedIn binding // The pins count only in this one.
	Number   book.Route

	// These follow the plan and the links' states. Router.RouteOf brings them up to date.
	boundIn binding
	Shares  []*quota.Share // The links' shares come first, and then those of the limits that bind the class, the narrowest first.
	Rank    int            // The class's place in the plan.
	Named   bool           // The plan knows all of its links, and is not too old to know their names and its class.
	Renamed bool           // The plan has other names for it.
	Down    bool
	Astray  bool   // Its reservations read as stranded: a link is down, or the path does not lie here.
	Home    *Route // Set if the path lies elsewhere.
	former  bool   // The path has neither these links nor this protection any more.
	left    bool   // The path lies elsewhere, or is gone.
	OffPath bool   // The caller chose the links, or the plan no longer gives them to the path.

	// A listing's events must bring its reader up to date, although a brief cut has none of its own.
	listed     bool // A listing may have shown a reservation as stranded that is not recorded so.
	Retracting bool // It is no longer astray, so its move gives each reservation an event.

	Move           *Move // Set while the mover has work on the route.
	live, stranded int   // They count its reservations, and those recorded as stranded.
	Span           *usage.Span
}

// memory is about how many bytes a route takes, with its names.
func (r *Route) memory() int { return 544 + 72*len(r.Links) + len(r.key) }

// MeantBy reports whether an option that names the path of a stranded route means that route, for a reservation with
// some rate. It may always keep or lower that where it lies. More is had only on links that the plan gives the path, under their present names.
func (r *Route) MeantBy(o *call.Option, held unit.Kbps) bool {
	return r != nil && r.Astray && o.Path == r.Path && len(o.Links) == 0 && (o.Rate <= held || !r.former && !r.Renamed)
}

func (r *Route) Crosses(s *quota.Share) bool { return slices.Contains(r.Shares, s) }

// binding counts the changes to the plan and to the links' states.
type binding uint64

// Table numbers the routes for the book.
type Table struct {
	ByNumber []*Route // It has nil where a number is free.
	byKey    map[string]*Route
	free     []book.Route
	Memory   int
	PathRoom int // Paths may pin routes that take this many bytes.
	binding  binding
	scratch  []byte
}

// find returns the route in the table, or else a new one that is not filed yet. It keeps nothing of
// its argument, whose strings may be a caller's.
func (t *Table) find(n *record.Names) *Route {
	r := t.lookUp(n)
	if !r.Filed {
		r.Names = &record.Names{
			Path: strings.Clone(n.Path), Class: strings.Clone(n.Class), ShownClass: strings.Clone(n.ShownClass),
			Links: slices.Clone(n.Links), LinkNames: slices.Clone(n.LinkNames),
		}
	}
	return r
}

// lookUp is find, except that a new route has no names yet.
func (t *Table) lookUp(n *record.Names) *Route {
	text := func(key []byte, s string) []byte { return append(binary.AppendUvarint(key, uint64(len(s))), s...) }
	key := text(text(text(t.scratch[:0], n.Path), n.Class), n.ShownClass)
	for i, l := range n.Links {
		key = text(binary.AppendUvarint(key, uint64(l)), n.LinkNames[i])
	}
	t.scratch = key
	if r := t.byKey[string(key)]; r != nil {
		return r
	}
	return &Route{key: string(key)}
}

// File puts a route into the table, unless it is there.
func (t *Table) File(r *Route) *Route {
	if r.Filed {
		return r
	}
	r.Filed, r.Number = true, book.Route(len(t.ByNumber))
	if n := len(t.free); n > 0 {
		r.Number, t.free = t.free[n-1], t.free[:n-1]
	} else {
		t.ByNumber = append(t.ByNumber, nil)
	}
	t.ByNumber[r.Number], t.byKey[r.key] = r, r
	t.Memory += r.memory()
	return r
}

// pin files a route, and keeps it there for the present binding.
func (t *Table) pin(r *Route) *Route {
	if r.pinnedIn != t.binding {
		r.pinnedIn, r.pins = t.binding, 0
	}
	r.pins++
	return t.File(r)
}

// forgetUnused takes a route out of the table if nothing needs it there.
func (t *Table) forgetUnused(r *Route) {
	if r.live > 0 || r.pins > 0 && r.pinnedIn == t.binding {
		return
	}
	delete(t.byKey, r.key)
	t.ByNumber[r.Number], t.free = nil, append(t.free, r.Number)
	t.Memory -= r.memory()
	r.Filed = false
	if r.Home != nil && r.boundIn == t.binding {
		r.boundIn = 0
		r.Home.pins--
		t.forgetUnused(r.Home)
	}
}

// all yields the routes in the table.
func (t *Table) all(yield func(*Route) bool) {
	for _, r := range t.ByNumber {
		if r != nil && !yield(r) {
			return
		}
	}
}

// NewTable returns an empty table.
func NewTable() Table { return Table{byKey: map[string]*Route{}} }
