package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A later plan may rename a link, give its number to another link, or drop a class. A route keeps its
// names, and so do the events that refer to them. Its reservations go over to a route with the new names,
// each with an event, so a reader of events never falls out of step with List.

// cost is about how many bytes the names take in memory, and in the log.
func cost(n *record.Names) (memory, record int) {
	texts := len(n.Path) + len(n.Class) + len(n.ShownClass)
	return 128 + 24*len(n.Links) + texts, 8 + 2*len(n.Links) + texts
}

func present(n *record.Names, to *call.Reservation, text string, entry *book.Entry) {
	to.ID, to.Group, to.Owner = book.Split(text, entry)
	to.Path, to.Links, to.Class, to.Rate, to.Expires = n.Path, n.LinkNames, n.ShownClass, entry.Rate, entry.Expires
	to.Began, to.Revision, to.LinkIDs = entry.Began, entry.Revised(), nil
	if n.Path == "" {
		to.LinkIDs = n.Links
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
	r.named, r.renamed = true, r.ShownClass != shownClass(p, r.Class)
	for i, l := range r.Links {
		r.named = r.named && plannedName(p, l) != ""
		r.renamed = r.renamed || plannedName(p, l) != r.LinkNames[i]
	}
	if outdated && r.renamed {
		r.named = false
	}
	r.renamed = r.renamed && r.named
}
