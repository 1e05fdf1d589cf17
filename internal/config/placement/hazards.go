package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Hazards lists, in sentences, the parts of a change that an operator must confirm. They end sessions, demote
// a class, or are what a truncated file or an unstated rename would cause: the first takes edges out of
// service, and the second starts a busy fibre's books from zero. The plan next must be what Change
// made of old and t.
func Hazards(old, next *plan.Plan, t *topology.Topology) []string {
	var edges, standbys, machines, idled, links, classes []string
	for id, was := range old.Nodes {
		switch is := next.Nodes[id]; {
		case was.State == plan.Active && is.State != plan.Active && was.StewardMachine:
			machines = append(machines, was.Name)
		case was.State == plan.Active && is.State != plan.Active && was.IsStandby():
			standbys = append(standbys, was.Name)
		case was.State == plan.Active && is.State != plan.Active:
			edges = append(edges, was.Name)
		case len(was.Paths) > 0 && len(is.Paths) == 0:
			idled = append(idled, was.Name)
		}
	}
	for id, was := range old.Links {
		if was.Capacity > 0 && !sameLink(was, next.Links[id]) {
			links = append(links, was.Name)
		}
	}
	for _, c := range old.Classes {
		if _, stays := next.ClassNamed(c.Name); !stays {
			classes = append(classes, c.Name)
		}
	}
	var hazards []string
	count := func(format string, names []string, of int) {
		if len(names) > 0 {
			hazards = append(hazards, fmt.Sprintf(format, len(names), of, SomeOf(names)))
		}
	}
	before := Topology(old)
	count("It removes %d of %d edges: %s.", edges, len(before.Edges))
	count("It removes %d of %d standbys: %s.", standbys, len(before.Standbys()))
	count("It removes %d of %d steward machines: %s.", machines, len(before.Stewards))
	count("It leaves %d of %d edges without any path: %s.", idled, len(before.Edges))
	count("It removes %d of %d links: %s.", links, len(before.Links))
	count("It removes %d of %d classes: %s. Their live reservations will rank last, and new requests for them are refused.", classes, len(before.Classes))
	count("It demotes %d of %d classes: %s. Their live reservations will rank behind a class that came after them.", demoted(old, next), len(before.Classes))
	if next.MaxTTL < old.MaxTTL {
		hazards = append(hazards, fmt.Sprintf("It lowers max_ttl from %s to %s. A session that renews with a longer ttl is refused, and ends.",
			topology.FormatDuration(old.MaxTTL), topology.FormatDuration(next.MaxTTL)))
	}
	if next.ShortTTL > 0 && (old.ShortTTL == 0 || next.ShortTTL < old.ShortTTL) {
		hazards = append(hazards, fmt.Sprintf("With short_ttl at %s, the sessions of an edge that is cut off end after about %s.",
			topology.FormatDuration(next.ShortTTL), topology.FormatDuration(next.ShortTTL+next.Lease)))
	}
	return slices.Concat(hazards, tenantHazards(old, next), trialHazards(old, next), outageHazards(old, next), fewRenames(slices.Concat(unstatedRenames(old, next), returningNames(old, next, t))), cutShort(old, next, t))
}

// demoted lists the classes that another of the old ones overtakes.
func demoted(old, next *plan.Plan) (names []string) {
	for i, c := range old.Classes {
		place, stays := next.ClassNamed(c.Name)
		overtakes := func(later plan.Class) bool {
			other, ok := next.ClassNamed(later.Name)
			return ok && other < place
		}
		if stays && slices.ContainsFunc(old.Classes[i+1:], overtakes) {
			names = append(names, c.Name)
		}
	}
	return names
}

// sameLink reports whether is carries on the books of was, as a link in service.
func sameLink(was, is plan.Link) bool { return is.Capacity > 0 && is.Reuses == was.Reuses }

// Replacements maps each link that a change removes to the new one that takes all of its paths, if there is one.
// That is also what a rename without `was` looks like.
func Replacements(old, next *plan.Plan) map[unit.LinkID]unit.LinkID {
	found := heirs(old, next)
	maps.DeleteFunc(found, func(id, heir unit.LinkID) bool { return !replaces(old, next, id, heir) })
	return found
}

func replaces(old, next *plan.Plan, id, heir unit.LinkID) bool {
	return !sameLink(next.Links[heir], at(old.Links, int(heir))) && !sameLink(old.Links[id], next.Links[id])
}

// unstatedRenames finds the links that hand all of their paths to one other link, and then vanish or
// swap with it.
func unstatedRenames(old, next *plan.Plan) (hazards []string) {
	heirs := heirs(old, next)
	for id, was := range old.Links {
		heir, ok := heirs[unit.LinkID(id)]
		if !ok {
			continue
		}
		is, other := next.Links[id], next.Links[heir]
		back, swaps := heirs[heir]
		switch {
		case replaces(old, next, unit.LinkID(id), heir):
			hazards = append(hazards, fmt.Sprintf("%s takes the place of %s, and starts empty. If they are one fibre, it can be overbooked: give it `was: %[2]s` instead.", other.Name, was.Name))
		case swaps && int(back) == id && id < int(heir):
			hazards = append(hazards, fmt.Sprintf("%s and %s change places in every path, but not their reservations. If only their names are swapped, they can be overbooked: give each a `was` instead.", is.Name, other.Name))
		}
	}
	return hazards
}

func fewRenames(hazards []string) []string {
	const shown = 5
	if len(hazards) > shown {
		hazards = append(hazards[:shown], fmt.Sprintf("%d more links look renamed.", len(hazards)-shown))
	}
	return hazards
}

// heirs maps a link to the one other link that stands in its place in all the paths that stay.
func heirs(old, next *plan.Plan) map[unit.LinkID]unit.LinkID {
	successors := map[unit.LinkID][]unit.LinkID{}
	for id, n := range old.Nodes {
		for _, p := range next.Nodes[id].Paths {
			for l, s := range hopsAgainst(n.Paths, p.Name, p.Links, p.Protect) {
				if len(successors[l]) < 2 && !slices.Contains(successors[l], s) {
					successors[l] = append(successors[l], s)
				}
			}
		}
	}
	heirs := map[unit.LinkID]unit.LinkID{}
	for l, s := range successors {
		if len(s) == 1 && s[0] != l {
			heirs[l] = s[0]
		}
	}
	return heirs
}

// cutShort finds what a file that ends in the middle of a path would do: one path of its last edge loses the end of its links
// or of its protection, which the other paths keep. Those links would carry traffic without counting it.
func cutShort(old, next *plan.Plan, t *topology.Topology) []string {
	type place struct{ edge, path string }
	var shortened [2][]place
	for id, n := range old.Nodes {
		for _, was := range n.Paths {
			i, stays := plan.FindPath(next.Nodes[id].Paths, was.Name)
			if !stays {
				continue
			}
			is := next.Nodes[id].Paths[i]
			for list, cut := range [...]bool{endsEarly(next, was.Links, is.Links), endsEarly(next, was.Protect, is.Protect)} {
				if cut {
					shortened[list] = append(shortened[list], place{n.Name, was.Name})
				}
			}
		}
	}
	for _, at := range shortened {
		if len(at) == 1 && at[0].edge == t.Edges[len(t.Edges)-1].ID {
			return []string{fmt.Sprintf("Path %s of the file's last edge, %s, loses its last links, as if the file were cut short.", at[0].path, at[0].edge)}
		}
	}
	return nil
}

// endsEarly reports whether one route, as a file spells it, is only the beginning of another. It may end within a name.
func endsEarly(p *plan.Plan, was, is []unit.LinkID) bool {
	last := len(is) - 1
	if len(is) > len(was) || slices.Equal(is, was) {
		return false
	}
	return last < 0 || slices.Equal(is[:last], was[:last]) && strings.HasPrefix(p.Links[was[last]].Name, p.Links[is[last]].Name)
}
