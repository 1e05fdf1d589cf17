package edge

import (
	"slices"

	"headroom/internal/core/call"
)

// A reservation outlives its path, so a caller that asks for it again after a loss may name one that has been removed.
// See journal/bug-regain-names-what-is-removed.md.

// withoutRemovedPath returns a request that names its PathLinks in place of a removed path, or no route if its reservation
// lies on that path already. Names that may have passed to other links stand in for nothing.
func (e *Edge) withoutRemovedPath(r *call.Request, liesOn string) *call.Request {
	if r.Revision == 0 || len(r.PathLinks) == 0 || r.Path == "" || !e.pathRemoved(r.Path) {
		return r
	}
	stays := r.Path == liesOn
	if !stays && slices.ContainsFunc(r.PathLinks, e.router.givenUp) {
		return r
	}
	meant := *r
	if meant.Path = ""; !stays {
		meant.Links = r.PathLinks
	}
	return &meant
}

func (e *Edge) pathRemoved(name string) bool { return e.planCurrent() && e.router.path(name) == nil }

// givenUp reports whether some link has had a name, and now has another.
func (rt *router) givenUp(name string) bool {
	if rt.formerNames == nil {
		rt.formerNames = map[string]bool{}
		for i := range rt.plan.Links {
			l := &rt.plan.Links[i]
			for _, former := range namesOf(l) {
				if former != l.Name {
					rt.formerNames[former] = true
				}
			}
		}
	}
	return rt.formerNames[name]
}
