package placement

import (
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func formerNames(l *plan.Link) []string { return append([]string{l.Was, l.FirstName}, l.Between...) }

// returningNames finds the former names of links in use that a file takes for another link. A file from before the rename means
// the first link by that name, so this one must show that it is from after it: by the rename's `was`, or as mayPredate says.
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
		if len(was.Holders()) == 0 || was.Capacity == 0 && !sameLink(was, is) || is.Name == was.Name && stated[is.Name] == was.Was {
			continue
		}
		formers := formerNames(&was)
		returns := func(name string) bool {
			other, ok := inService[name]
			return ok && other != id && mayPredate(old, next, id, other)
		}
		if j := slices.IndexFunc(formers, returns); j >= 0 {
			hazards = append(hazards, fmt.Sprintf("%s was once called %s, and this file may mean by %[2]s either that link or another. It is taken for another. "+
				"If the file is from before that rename, the fibre can be overbooked: give %[2]s `was: %[1]s` instead.", was.Name, formers[j]))
		}
	}
	return hazards
}

// mayPredate reports whether a change gives something to the link that has another's former name, with no sign that it means that one.
// The only sign is that it leaves the renamed link all that it has. A link without paths cannot give that sign, so its namesake must.
func mayPredate(old, next *plan.Plan, renamed, namesake unit.LinkID) bool {
	if !sameLink(next.Links[namesake], at(old.Links, int(namesake))) {
		return true
	}
	had, has := dutiesOf(old, namesake, renamed), dutiesOf(next, namesake, renamed)
	if had.cover(has) {
		return false
	}
	before, after := dutiesOf(old, renamed, namesake), dutiesOf(next, renamed, namesake)
	if len(before.crossings) > 0 {
		return !after.cover(before)
	}
	had.capacity = has.capacity
	return len(had.crossings) == 0 || !has.cover(had) || before.capacity != after.capacity
}

// duties are what a plan puts on a link.
type duties struct {
	capacity  unit.Kbps
	crossings map[crossing]bool
}

// crossing is a route's use of a link.
type crossing struct {
	edge       unit.NodeID
	path       string
	protects   bool
	afterOther bool // The route has crossed the link that this one may be mistaken for.
}

func dutiesOf(p *plan.Plan, link, other unit.LinkID) duties {
	d := duties{p.Links[link].Capacity, map[crossing]bool{}}
	for _, edge := range p.Links[link].Sharers {
		for _, path := range p.Nodes[edge].Paths {
			for i, route := range [][]unit.LinkID{path.Links, path.Protect} {
				if hop := slices.Index(route, link); hop >= 0 {
					d.crossings[crossing{edge, path.Name, i > 0, slices.Contains(route[:hop], other)}] = true
				}
			}
		}
	}
	return d
}

// cover reports whether d has the capacity and every crossing of others.
func (d duties) cover(others duties) bool {
	for c := range others.crossings {
		if !d.crossings[c] {
			return false
		}
	}
	return d.capacity == others.capacity
}
