package placement

import (
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func formerNames(l *plan.Link) []string { return append([]string{l.Was, l.FirstName}, l.Between...) }

// returningNames finds the former names of links in use that a file gives to another, which starts empty or has a path that the
// first one loses. That is also what a file from before the rename looks like. One that has the rename's `was` is from after it.
func returningNames(old, next *plan.Plan, t *topology.Topology) (hazards []string) {
	inService, stated := map[string]unit.LinkID{}, map[string]string{}
	for id, l := range next.Links {
		if l.Capacity > 0 {
			inService[l.Name] = unit.LinkID(id)
		}
	}
	for _, l := range t.Links {
		stated[l.ID] = l.Was
	}
	for i, was := range old.Links {
		id, is := unit.LinkID(i), next.Links[i]
		if len(was.Holders()) == 0 || !sameLink(was, is) || is.Name == was.Name && stated[is.Name] == was.Was {
			continue
		}
		formers := formerNames(&was)
		returns := func(name string) bool {
			other, ok := inService[name]
			return ok && other != id && (!sameLink(next.Links[other], at(old.Links, int(other))) || cedesPath(old, next, id, other))
		}
		if j := slices.IndexFunc(formers, returns); j >= 0 {
			hazards = append(hazards, fmt.Sprintf("%s was once called %s, and this file takes %[2]s for another link. If the file is from before that rename, the fibre can be overbooked: give %[2]s `was: %[1]s` instead.",
				was.Name, formers[j]))
		}
	}
	return hazards
}

// cedesPath reports whether a route leaves one link and then crosses another, or crosses the two in the opposite order.
func cedesPath(old, next *plan.Plan, left, crossed unit.LinkID) bool {
	cedes := func(was, is []unit.LinkID) bool {
		if !slices.Contains(was, left) || !slices.Contains(is, crossed) {
			return false
		}
		leads := func(route []unit.LinkID) bool { return slices.Index(route, left) < slices.Index(route, crossed) }
		return !slices.Contains(is, left) || slices.Contains(was, crossed) && leads(was) != leads(is)
	}
	return slices.ContainsFunc(old.Links[left].Sharers, func(edge unit.NodeID) bool {
		before := old.Nodes[edge].Paths
		return slices.ContainsFunc(next.Nodes[edge].Paths, func(p plan.Path) bool {
			i, ok := plan.FindPath(before, p.Name)
			return ok && (cedes(before[i].Links, p.Links) || cedes(before[i].Protect, p.Protect))
		})
	})
}
