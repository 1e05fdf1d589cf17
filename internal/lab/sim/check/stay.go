package check

import (
	"cmp"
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

// earlierTerms lists what was last stated, and what the other requests may have made of it in turn. The request's own choices never count.
func (o *op) earlierTerms() (all []earlierTerms) {
	r := o.about
	if k := r.claim; k != nil {
		all = append(all, earlierTerms{choice{routes: k.routes, path: k.path, rate: k.rate}, k.plan})
	}
	others := slices.DeleteFunc(slices.Clone(r.open), func(change *op) bool { return change.order > o.order || change == o })
	for {
		known := len(all)
		for _, change := range others {
			for _, next := range change.outcomes(all, r.claim == nil) {
				if !slices.ContainsFunc(all, next.same) {
					all = append(all, next)
				}
			}
		}
		// A request that waits may be decided after those that follow it.
		if len(all) == known || !slices.ContainsFunc(others, func(change *op) bool { return change.Wait > 0 }) {
			return all
		}
	}
}

func (t earlierTerms) same(other earlierTerms) bool {
	return t.path == other.path && t.rate == other.rate && t.since == other.since && slices.EqualFunc(t.routes, other.routes, sameLinks)
}

// outcomes lists the terms that a request may make of some earlier ones. A Modify leaves alone what it does not name.
func (o *op) outcomes(earlier []earlierTerms, mayAdmit bool) (made []earlierTerms) {
	for _, ch := range o.choices {
		if o.Op == call.Reserve {
			if mayAdmit {
				made = append(made, earlierTerms{ch, o.takenUnder})
			}
			continue
		}
		for _, terms := range earlier {
			if ch.routes != nil {
				terms.routes, terms.path, terms.since = ch.routes, ch.path, o.takenUnder
			}
			terms.rate = cmp.Or(ch.rate, terms.rate)
			made = append(made, terms)
		}
	}
	return made
}

// staysFrom lists the terms from which a choice may have left a reservation as a stranded answer has it: on the path that it names, at no higher a rate.
func (o *op) staysFrom(to choice, got *call.Reservation) []earlierTerms {
	if !got.Stranded || to.path == "" || to.path != got.Path {
		return nil
	}
	return slices.DeleteFunc(o.earlierTerms(), func(was earlierTerms) bool { return was.path != to.path || was.rate < got.Rate })
}

func (o *op) mayStay(to choice, got *call.Reservation) bool { return len(o.staysFrom(to, got)) > 0 }

// mayStayOn is mayStay for terms under which the reservation may have lain on a route.
func (c *Checker) mayStayOn(o *op, to choice, got *call.Reservation, route []unit.LinkID) bool {
	return slices.ContainsFunc(o.staysFrom(to, got), func(was earlierTerms) bool {
		return was.allows(route) || choice{routes: c.routesSince(o.edge, to.path, was.since)}.allows(route)
	})
}
