package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A Modify that names a path is answered on links that the plan gives that path, with one exception: a stranded
// reservation that names its own path may keep or lower its rate where it lies.

// earlierTerms is how a reservation may have stood when a request reached it, and since which plan.
type earlierTerms struct {
	choice
	since plan.Version
}

// earlierTerms lists what was last stated, and what each other request may have made of it. The request's own choices never count.
func (o *op) earlierTerms() (all []earlierTerms) {
	r := o.about
	if k := r.claim; k != nil {
		all = append(all, earlierTerms{choice{routes: k.routes, path: k.path, rate: k.rate}, k.plan})
	}
	for _, change := range r.open {
		if change.order > o.order || change == o || change.Op != call.Modify && (change.Op != call.Reserve || r.claim != nil) {
			continue
		}
		for _, ch := range change.choices {
			all = append(all, earlierTerms{ch, change.takenUnder})
		}
	}
	return all
}

// mayStay reports whether an answer is stranded, on the path that a choice names and that it may have had, at no higher a rate.
func (o *op) mayStay(to choice, got *call.Reservation) bool {
	earlier := o.earlierTerms()
	return got.Stranded && to.path != "" && to.path == got.Path &&
		slices.ContainsFunc(earlier, func(was earlierTerms) bool { return was.path == to.path }) &&
		slices.ContainsFunc(earlier, func(was earlierTerms) bool { return was.rate >= got.Rate })
}

// mayHaveLain reports whether a request may have found its reservation on a path and a route.
func (c *Checker) mayHaveLain(o *op, path string, route []unit.LinkID) bool {
	return slices.ContainsFunc(o.earlierTerms(), func(was earlierTerms) bool {
		return was.path == path && (was.allows(route) || choice{routes: c.routesSince(o.edge, path, was.since)}.allows(route))
	})
}
