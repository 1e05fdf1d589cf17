package routes

import (
	"fmt"
	"slices"
	"sort"

	"headroom/internal/core/book"
	"headroom/internal/core/codec"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
)

// Notes is what a replay knows of the routes that its log has named. Any later record may use any of them,
// but a route takes fifty times the memory of its note, and a log may name many more than were ever in use together.
// So a replay keeps the notes, and has routes only for live entries, and names only for those and the events.
type Notes struct {
	table     *Table
	byNumber  map[book.Route]*Noted
	linkNames map[unit.LinkID][]linkName // Oldest first.
	notes     uint32                     // So many routes have been noted.

	decoded []*Noted // These have their names.
	needed  int      // So many of them were in use when that was last looked at.
}

// Noted is one route that a log has named.
type Noted struct {
	body    []byte
	Names   *record.Names
	serial  uint32     // So many routes were noted before it.
	filedAs book.Route // It may have left the table since.
}

// linkName holds for the routes from a serial on.
type linkName struct {
	since uint32
	name  string
}

// NewNotes returns the notes of an empty log, whose routes go into a table.
func NewNotes(table *Table) *Notes {
	return &Notes{table: table, byNumber: map[book.Route]*Noted{}, linkNames: map[unit.LinkID][]linkName{}}
}

func (t *Notes) ReplayLinkName(n record.LinkName) {
	if t.linkName(n.Link, t.notes) != n.Name {
		t.linkNames[n.Link] = append(t.linkNames[n.Link], linkName{t.notes, n.Name})
	}
}

func (t *Notes) linkName(l unit.LinkID, serial uint32) string {
	names := t.linkNames[l]
	if i := sort.Search(len(names), func(i int) bool { return names[i].since > serial }); i > 0 {
		return names[i-1].name
	}
	return ""
}

func (t *Notes) ReplayRoute(body []byte) error {
	n := &Noted{body: body, serial: t.notes}
	number, err := t.decode(n)
	t.byNumber[number] = n
	t.notes++
	return err
}

// decode gives a note its names, and returns its number in the log.
func (t *Notes) decode(n *Noted) (book.Route, error) {
	var note record.RouteNote
	if err := codec.Unmarshal(n.body, &note); err != nil {
		return 0, err
	}
	t.forgetUnused()
	n.Names = &record.Names{Path: note.Path, Class: note.Class, Links: note.Links, ShownClass: note.ShownClass, LinkNames: make([]string, len(note.Links))}
	for i, l := range n.Names.Links {
		n.Names.LinkNames[i] = t.linkName(l, n.serial)
	}
	t.decoded = append(t.decoded, n)
	return note.Number, nil
}

// forgetUnused drops the names that nothing needs, whenever those may have come to a fifth of all.
func (t *Notes) forgetUnused() {
	const fewest = 256
	if len(t.decoded) < t.needed+t.needed/4+fewest {
		return
	}
	t.decoded = slices.DeleteFunc(t.decoded, func(n *Noted) bool {
		if n.Names.Pages == 0 && t.filed(n) == nil {
			n.Names = nil
		}
		return n.Names == nil
	})
	t.needed = len(t.decoded)
}

// filed returns a decoded note's route, if that is still in the table.
func (t *Notes) filed(n *Noted) *Route {
	if routes := t.table.ByNumber; int(n.filedAs) < len(routes) && routes[n.filedAs] != nil && routes[n.filedAs].Names == n.Names {
		return routes[n.filedAs]
	}
	return nil
}

// Find returns the decoded note that a record refers to.
func (t *Notes) Find(number book.Route) (n *Noted, err error) {
	switch n = t.byNumber[number]; {
	case n == nil:
		err = fmt.Errorf("a reservation has unknown route %d", number)
	case n.Names == nil:
		_, err = t.decode(n)
	}
	return n, err
}

// Join counts one more live entry on a note's route, and returns the route's number in the table.
func (t *Notes) Join(n *Noted) book.Route {
	r := t.filed(n)
	if r == nil {
		r = t.table.lookUp(n.Names)
		if !r.Filed {
			r.Names = n.Names
		}
		n.Names, n.filedAs = r.Names, t.table.File(r).Number
	}
	r.live++
	return r.Number
}

// Leave undoes join for what the book has under a key, if that is live.
func (t *Notes) Leave(e book.Entry, state book.State) {
	if state == book.Live {
		r := t.table.ByNumber[e.Route]
		r.live--
		t.table.forgetUnused(r)
	}
}
