package routes

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A later plan may rename a link, give its number to another link, or drop a class. A route keeps its
// names, and so do the events that refer to them. Its reservations go over to a route with the new names,
// each with an event, so a reader of events never falls out of step with List.

// PlannedName is empty for a link that the plan does not know, as after the plan's log was lost.
func PlannedName(p *plan.Plan, l unit.LinkID) string {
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
func (r *Route) compareNames(p *plan.Plan, outdated bool) {
	r.Named, r.Renamed = true, r.ShownClass != shownClass(p, r.Class)
	for i, l := range r.Links {
		r.Named = r.Named && PlannedName(p, l) != ""
		r.Renamed = r.Renamed || PlannedName(p, l) != r.LinkNames[i]
	}
	if outdated && r.Renamed {
		r.Named = false
	}
	r.Renamed = r.Renamed && r.Named
}

// GivenUp reports whether some link has had a name, and now has another.
func (rt *Router) GivenUp(name string) bool {
	if rt.formerNames == nil {
		rt.formerNames = map[string]bool{}
		for i := range rt.Plan.Links {
			l := &rt.Plan.Links[i]
			for _, former := range namesOf(l) {
				if former != l.Name {
					rt.formerNames[former] = true
				}
			}
		}
	}
	return rt.formerNames[name]
}
