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
	matches, err := matchLinks(d.old.Links, links, places(d.old, t))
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
			rename(l, "(removed "+l.Name+")") // No file can give a link this name.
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

func rename(l *plan.Link, name string) {
	l.FirstName, l.Was, l.Name = cmp.Or(l.FirstName, l.Name), l.Name, name
}

// matching pairs the links of a file with those of a plan.
type matching struct {
	byNew map[string]unit.LinkID
	byOld map[unit.LinkID]string
}

// pair does nothing if either side has its partner already.
func (m matching) pair(name string, id unit.LinkID) {
	_, named := m.byNew[name]
	if _, taken := m.byOld[id]; !named && !taken {
		m.byNew[name], m.byOld[id] = id, name
	}
}

// places returns, for each link of a file that has a `was`, the plan's links that stand in its places
// in the paths of the same names.
func places(old *plan.Plan, t *topology.Topology) map[string][]unit.LinkID {
	places := map[string][]unit.LinkID{}
	paths := map[string][]plan.Path{}
	for _, n := range old.Nodes {
		paths[n.Name] = n.Paths
	}
	for _, e := range t.Edges {
		for _, p := range e.Paths {
			i, ok := plan.FindPath(paths[e.ID], p.Name)
			if !ok || len(paths[e.ID][i].Links) != len(p.Links) {
				continue
			}
			for hop, was := range paths[e.ID][i].Links {
				if l := &t.Links[p.Links[hop]]; l.Was != "" && !slices.Contains(places[l.ID], was) {
					places[l.ID] = append(places[l.ID], was)
				}
			}
		}
	}
	return places
}

// matchLinks finds the plan's link for each link of a file, by four rules in order of strength.
func matchLinks(old []plan.Link, links []topology.Link, places map[string][]unit.LinkID) (matching, error) {
	m := matching{map[string]unit.LinkID{}, map[unit.LinkID]string{}}
	known, formerly := map[string]unit.LinkID{}, map[string]unit.LinkID{}
	for id, l := range old {
		known[l.Name], formerly[l.Was] = unit.LinkID(id), unit.LinkID(id)
	}
	// A rename that has been made is not made again, or each repeat of a swap would undo it.
	// A swap back has the same `was` as a repeat, and only its paths tell the two apart.
	for _, l := range links {
		other, exists := known[l.Was]
		back := exists && old[other].Was == l.ID && slices.Equal(places[l.ID], []unit.LinkID{other})
		if id, ok := known[l.ID]; ok && l.Was != "" && old[id].Was == l.Was && !back {
			m.pair(l.ID, id)
		}
	}
	for _, l := range links {
		if id, ok := known[l.Was]; ok && l.Was != "" {
			m.pair(l.ID, id)
		}
	}
	for _, l := range links {
		if id, ok := known[l.ID]; ok {
			m.pair(l.ID, id)
		}
	}
	// A file from before a rename, as after a rollback, means the same fibre by its old name.
	for _, l := range links {
		if id, ok := formerly[cmp.Or(l.Was, l.ID)]; ok {
			m.pair(l.ID, id)
		}
	}

	for _, l := range links {
		_, matched := m.byNew[l.ID]
		namesake, exists := known[l.ID]
		_, namesakeStays := m.byOld[namesake]
		switch {
		case !matched && l.Was != "" && len(old) > 0:
			return m, fmt.Errorf("link %s says that it was %s, but the cluster has no such link left to rename; correct `was`, or leave it out if %[1]s is a new link", l.ID, l.Was)
		case exists && !namesakeStays && (old[namesake].Capacity > 0 || old[m.byNew[l.ID]].Capacity == 0):
			return m, fmt.Errorf("link %s cannot become %s, because the cluster has a link %[2]s already and two links' books cannot be merged; remove or rename %[2]s first, or leave `was` out",
				old[m.byNew[l.ID]].Name, l.ID)
		}
	}
	return m, nil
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
