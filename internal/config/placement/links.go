package placement

import (
	"cmp"
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A link's books hang on its number, so everything here serves one invariant: while anything may
// be reserved on a fibre, the fibre keeps its number, whatever the file calls it.

// followLinks returns the id of each of the topology's links.
func (d *draft) followLinks(t *topology.Topology) ([]unit.LinkID, error) {
	links := t.Links
	matches, err := matchLinks(d.old, t)
	if err != nil {
		return nil, err
	}
	named := map[string]bool{}
	for _, l := range links {
		named[l.ID] = true
	}
	for id := range d.next.Links {
		l := &d.next.Links[id]
		l.Capacity, l.UpTo, l.Labels = 0, nil, nil
		if _, stays := matches.byOld[unit.LinkID(id)]; !stays && named[l.Name] {
			rename(l, removedName(l.Name, matches.known))
		}
	}
	ids := make([]unit.LinkID, len(links))
	for i, l := range links {
		id, ok := matches.byNew[l.ID]
		if !ok {
			id = unit.LinkID(len(d.next.Links))
			d.next.Links = append(d.next.Links, plan.Link{Name: l.ID, Was: l.Was})
		}
		link := &d.next.Links[id]
		if link.Name != l.ID {
			rename(link, l.ID)
		}
		link.Capacity, link.UpTo, link.Labels = l.Capacity, l.UpTo, l.Labels
		ids[i] = id
	}
	return ids, nil
}

// removedName is for a removed link whose own name goes to another. No file can give a link such a name.
func removedName(name string, taken map[string]unit.LinkID) string {
	removed := "(removed " + name + ")"
	for n := 2; ; n++ {
		if _, twin := taken[removed]; !twin {
			return removed
		}
		removed = fmt.Sprintf("(removed %s) %d", name, n)
	}
}

func rename(l *plan.Link, name string) {
	if l.FirstName != "" && l.Was != l.FirstName && !slices.Contains(l.Between, l.Was) {
		l.Between = append(slices.Clip(l.Between), l.Was)
	}
	l.FirstName, l.Was, l.Name = cmp.Or(l.FirstName, l.Name), l.Name, name
}

// forget drops all that the plan knows of the removed links on which nothing is or can be held.
// Such a link was never shared, or its steward has seen it drain.
func (d *draft) forget(drained []unit.LinkID) {
	drained = slices.Sorted(slices.Values(drained))
	for id, before := range d.old.Links {
		l := &d.next.Links[id]
		_, empty := slices.BinarySearch(drained, unit.LinkID(id))
		if l.Capacity == 0 && !l.Forgotten() && (len(before.Holders()) == 0 || empty && before.Capacity == 0) {
			*l = plan.Link{Steward: l.Steward, Reuses: l.Reuses + 1}
		}
	}
}

// reuseNumbers moves new links into the places of forgotten ones of the same steward, so that a plan
// does not grow with its history. To a steward and its edges, that is an empty link coming back.
func (d *draft) reuseNumbers() {
	free := map[unit.StewardID][]unit.LinkID{}
	ids := make([]unit.LinkID, len(d.next.Links))
	for id, l := range d.next.Links[:len(d.old.Links)] {
		if ids[id] = unit.LinkID(id); l.Forgotten() {
			free[l.Steward] = append(free[l.Steward], unit.LinkID(id))
		}
	}
	if len(free) == 0 {
		return
	}
	added := slices.Clone(d.next.Links[len(d.old.Links):])
	d.next.Links = d.next.Links[:len(d.old.Links)]
	for i, l := range added {
		id := unit.LinkID(len(d.next.Links))
		if places := free[l.Steward]; len(places) > 0 {
			id, free[l.Steward] = places[0], places[1:]
			l.Reuses = d.next.Links[id].Reuses
			d.next.Links[id] = l
		} else {
			d.next.Links = append(d.next.Links, l)
		}
		ids[len(d.old.Links)+i] = id
	}
	for _, n := range d.next.Nodes {
		for i, p := range n.Paths { // The paths are the draft's own, since followNodes made them.
			n.Paths[i].Links, n.Paths[i].Protect = renumber(p.Links, ids), renumber(p.Protect, ids)
		}
	}
}

// LinkNamed finds a link, which may be a removed one that has not been forgotten yet.
func LinkNamed(p *plan.Plan, name string) (unit.LinkID, bool) {
	id := slices.IndexFunc(p.Links, func(l plan.Link) bool { return l.Name == name })
	return unit.LinkID(max(id, 0)), id >= 0 && name != ""
}
