package edge

import (
	"fmt"
	"slices"
	"sort"

	"headroom/internal/core/book"
	"headroom/internal/core/codec"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
)

// notedRoutes is what a replay knows of the routes that its log has named. Any later record may use any of them,
// but a route takes fifty times the memory of its note, and a log may name many more than were ever in use together.
// So a replay keeps the notes, and has routes only for live entries, and names only for those and the events.
type notedRoutes struct {
	table     *routeTable
	byNumber  map[book.Route]*notedRoute
	linkNames map[unit.LinkID][]linkName // Oldest first.
	notes     uint32                     // So many routes have been noted.

	decoded []*notedRoute // These have their names.
	needed  int           // So many of them were in use when that was last looked at.
}

type notedRoute struct {
	body    []byte
	names   *record.Names
	serial  uint32     // So many routes were noted before it.
	filedAs book.Route // It may have left the table since.
}

// linkName holds for the routes from a serial on.
type linkName struct {
	since uint32
	name  string
}

func newNotedRoutes(table *routeTable) *notedRoutes {
	return &notedRoutes{table: table, byNumber: map[book.Route]*notedRoute{}, linkNames: map[unit.LinkID][]linkName{}}
}

func (t *notedRoutes) replayLinkName(n record.LinkName) {
	if t.linkName(n.Link, t.notes) != n.Name {
		t.linkNames[n.Link] = append(t.linkNames[n.Link], linkName{t.notes, n.Name})
	}
}

func (t *notedRoutes) linkName(l unit.LinkID, serial uint32) string {
	names := t.linkNames[l]
	if i := sort.Search(len(names), func(i int) bool { return names[i].since > serial }); i > 0 {
		return names[i-1].name
	}
	return ""
}

func (t *notedRoutes) replayRoute(body []byte) error {
	n := &notedRoute{body: body, serial: t.notes}
	number, err := t.decode(n)
	t.byNumber[number] = n
	t.notes++
	return err
}

// decode gives a note its names, and returns its number in the log.
func (t *notedRoutes) decode(n *notedRoute) (book.Route, error) {
	var note record.RouteNote
	if err := codec.Unmarshal(n.body, &note); err != nil {
		return 0, err
	}
	t.forgetUnused()
	n.names = &record.Names{Path: note.Path, Class: note.Class, Links: note.Links, ShownClass: note.ShownClass, LinkNames: make([]string, len(note.Links))}
	for i, l := range n.names.Links {
		n.names.LinkNames[i] = t.linkName(l, n.serial)
	}
	t.decoded = append(t.decoded, n)
	return note.Number, nil
}

// forgetUnused drops the names that nothing needs, whenever those may have come to a fifth of all.
func (t *notedRoutes) forgetUnused() {
	const fewest = 256
	if len(t.decoded) < t.needed+t.needed/4+fewest {
		return
	}
	t.decoded = slices.DeleteFunc(t.decoded, func(n *notedRoute) bool {
		if n.names.Pages == 0 && t.filed(n) == nil {
			n.names = nil
		}
		return n.names == nil
	})
	t.needed = len(t.decoded)
}

// filed returns a decoded note's route, if that is still in the table.
func (t *notedRoutes) filed(n *notedRoute) *route {
	if routes := t.table.byNumber; int(n.filedAs) < len(routes) && routes[n.filedAs] != nil && routes[n.filedAs].Names == n.names {
		return routes[n.filedAs]
	}
	return nil
}

// find returns the decoded note that a record refers to.
func (t *notedRoutes) find(number book.Route) (n *notedRoute, err error) {
	switch n = t.byNumber[number]; {
	case n == nil:
		err = fmt.Errorf("a reservation has unknown route %d", number)
	case n.names == nil:
		_, err = t.decode(n)
	}
	return n, err
}

// join counts one more live entry on a note's route, and returns the route's number in the table.
func (t *notedRoutes) join(n *notedRoute) book.Route {
	r := t.filed(n)
	if r == nil {
		r = t.table.lookUp(n.names)
		if !r.filed {
			r.Names = n.names
		}
		n.names, n.filedAs = r.Names, t.table.file(r).number
	}
	r.live++
	return r.number
}

// leave undoes join for what the book has under a key, if that is live.
func (t *notedRoutes) leave(e book.Entry, state book.State) {
	if state == book.Live {
		r := t.table.byNumber[e.Route]
		r.live--
		t.table.forgetUnused(r)
	}
}
