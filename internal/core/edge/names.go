package edge

import (
	"cmp"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A later plan may rename a link, give its number to another link, or drop a class. A route keeps its
// names, and so do the events that refer to them. Its reservations go over to a route with the new names,
// each with an event, so a reader of events never falls out of step with List.

// routeNames is what tells one route from another, and how callers see it. It never changes, so answers
// and events share it.
type routeNames struct {
	path       string // Empty if the caller gave the links.
	class      string // As the caller gave it.
	links      []unit.LinkID
	linkNames  []string
	shownClass string // The class that the route counts in: the last, unless the plan has the one given.

	// The log has numbers of its own for routes, which begin again at each base and each start.
	notedIn uint32 // The routeTable.era in which these names were last noted.
	notedAs book.Route
	onPage  uint8 // They were last given this place among the routes of a page of events.
	pages   int32 // They have so many such places in the events that are kept.
}

// cost is about how many bytes the names take in memory, and in the log.
func (n *routeNames) cost() (memory, record int) {
	texts := len(n.path) + len(n.class) + len(n.shownClass)
	return 128 + 24*len(n.links) + texts, 8 + 2*len(n.links) + texts
}

func (n *routeNames) present(to *call.Reservation, text string, entry *book.Entry) {
	to.ID, to.Group, to.Owner = book.Split(text, entry)
	to.Path, to.Links, to.Class, to.Rate, to.Expires = n.path, n.linkNames, n.shownClass, entry.Rate, entry.Expires
	to.Revision, to.LinkIDs = entry.Revised(), nil
	if n.path == "" {
		to.LinkIDs = n.links
	}
}

// linksMeant returns the present names of the links that a request gives, or else the error to answer with.
func (e *Edge) linksMeant(r *call.Request) ([]string, *call.Answer) {
	if len(r.LinksKey) == 0 {
		return r.Links, nil
	}
	names := make([]string, len(r.LinksKey))
	for i, l := range r.LinksKey {
		if names[i] = plannedName(e.plan, l.ID); names[i] == "" || e.plan.Links[l.ID].Reuses != l.Reuses {
			return nil, e.outsidePlan("linksKey stands for a link that the topology does not have")
		}
	}
	return names, nil
}

// plannedName is empty for a link that the plan does not know, as after the plan's log was lost.
func plannedName(p *plan.Plan, l unit.LinkID) string {
	if int(l) >= len(p.Links) {
		return ""
	}
	return p.Links[l].Name
}

// namesOf lists every name that a link has had, some of them twice.
func namesOf(l *plan.Link) []string {
	return slices.DeleteFunc(append([]string{l.Name, l.FirstName, l.Was}, l.Between...), func(name string) bool { return name == "" })
}

// rankOf returns a class's place in the plan. One that the plan no longer has counts as the last.
func rankOf(p *plan.Plan, class string) int {
	rank, known := p.ClassNamed(class)
	if !known {
		rank, _ = p.ClassNamed("")
	}
	return rank
}

func shownClass(p *plan.Plan, class string) string {
	if len(p.Classes) == 0 {
		return ""
	}
	return p.Classes[rankOf(p, class)].Name
}

// compareNames sets whether the plan knows a route's links, and whether it calls anything otherwise.
// An outdated plan renames nothing: where it differs, the route's names may be the newer ones.
func (r *route) compareNames(p *plan.Plan, outdated bool) {
	if slices.Contains(r.linkNames, "") { // A log of format 1 has no names, so these are the first that anyone sees.
		filled := &routeNames{path: r.path, class: r.class, links: r.links, shownClass: r.shownClass}
		for i, l := range r.links {
			filled.linkNames = append(filled.linkNames, cmp.Or(r.linkNames[i], plannedName(p, l)))
		}
		r.routeNames = filled
	}
	r.named, r.renamed = true, r.shownClass != shownClass(p, r.class)
	for i, l := range r.links {
		r.named = r.named && plannedName(p, l) != ""
		r.renamed = r.renamed || plannedName(p, l) != r.linkNames[i]
	}
	if outdated && r.renamed {
		r.named = false
	}
	r.renamed = r.renamed && r.named
}
