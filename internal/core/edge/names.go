package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
)

// A later plan may rename a link, give its number to another link, or make another class the last.
// Live reservations follow the plan, but an event keeps the names that held when it happened, and the
// log holds those names.

// routeNames is how callers see a route under one plan. Its names never change, so answers and
// events share them.
type routeNames struct {
	routeSpec
	linkNames  []string
	shownClass string // It is the last class if the caller gave none.

	// The log has numbers of its own for routes, which begin again at each base and each start.
	notedIn uint32 // It is the routeTable.era in which these names were last noted.
	notedAs book.Route
	onPage  uint8 // They were last given this place among the routes of a page of events.
}

func (n *routeNames) present(to *call.Reservation, text string, entry *book.Entry) {
	to.ID, to.Group, to.Owner = book.Split(text, entry)
	to.Path, to.Links, to.Class, to.Rate, to.Expires = n.path, n.linkNames, n.shownClass, entry.Rate, entry.Expires
}

// name gives a route the names that the plan has for its links and class, and reports whether that
// replaced others. A link that the plan does not know keeps the name that it had.
func (e *Edge) name(r *route) (renamed bool) {
	was := r.names
	now := &routeNames{routeSpec: r.routeSpec, linkNames: make([]string, len(r.links)), shownClass: r.class}
	if r.class == "" && len(e.plan.Classes) > 0 {
		now.shownClass = e.plan.Classes[len(e.plan.Classes)-1].Name
	}
	r.named = true
	for i, l := range r.links {
		if int(l) < len(e.plan.Links) {
			now.linkNames[i] = e.plan.Links[l].Name
		}
		r.named = r.named && now.linkNames[i] != ""
		if was != nil {
			now.linkNames[i] = cmp.Or(now.linkNames[i], was.linkNames[i])
		}
	}
	if was != nil && was.shownClass == now.shownClass && slices.Equal(was.linkNames, now.linkNames) {
		return false
	}
	r.names = now
	return was != nil
}
