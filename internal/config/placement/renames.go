package placement

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// matching pairs the links of a file with those of a plan. A wrong pair leaves a fibre's books on another
// fibre, so a file that has two readings is refused.
type matching struct {
	old    []plan.Link
	file   []topology.Link
	known  map[string]unit.LinkID   // The plan's links by name.
	places map[string][]unit.LinkID // See the function places.

	byNew map[string]unit.LinkID
	byOld map[unit.LinkID]string
}

// matchLinks finds the plan's link for each link of a file, by five rules in order of strength.
func matchLinks(old *plan.Plan, t *topology.Topology) (*matching, error) {
	m := &matching{old: old.Links, file: t.Links, known: map[string]unit.LinkID{}, byNew: map[string]unit.LinkID{}, byOld: map[unit.LinkID]string{}}
	formerly := map[string]unit.LinkID{}
	for id, l := range m.old {
		for _, name := range l.Between {
			formerly[name] = unit.LinkID(id)
		}
	}
	for id, l := range m.old {
		m.known[l.Name], formerly[l.FirstName] = unit.LinkID(id), unit.LinkID(id)
	}
	for id, l := range m.old {
		formerly[l.Was] = unit.LinkID(id)
	}
	delete(m.known, "")
	m.places = places(old, t, formerly)
	made, err := m.madeRenames()
	if err != nil {
		return nil, err
	}
	// A rename that has been made is not made again, or each repeat of a swap would undo it.
	for name := range made {
		m.pair(name, m.known, name)
	}
	for _, l := range m.file {
		m.pair(l.ID, m.known, l.Was)
	}
	for _, l := range m.file {
		m.pair(l.ID, m.known, l.ID)
	}
	// A file from before a rename, as after a rollback, means the same fibre by its old name.
	for _, l := range m.file {
		m.pair(l.ID, formerly, cmp.Or(l.Was, l.ID))
	}
	m.pairCircuits(old.Inventory, t.Inventory)
	return m, cmp.Or(m.checkRenames(), m.checkReusedNames(), m.checkRemovals())
}

// pair gives a file's link the plan's link that has a key, unless either has its partner already.
func (m *matching) pair(name string, index map[string]unit.LinkID, key string) {
	id, exists := index[key]
	_, named := m.byNew[name]
	if _, taken := m.byOld[id]; exists && !named && !taken {
		m.byNew[name], m.byOld[id] = id, name
	}
}

func (m *matching) inService(name string) bool {
	id, ok := m.known[name]
	return ok && m.old[id].Capacity > 0
}

// madeRenames returns the file's links whose `was` only repeats what the plan has done already.
func (m *matching) madeRenames() (map[string]*topology.Link, error) {
	made := map[string]*topology.Link{}
	var fresh []*topology.Link
	for i := range m.file {
		l := &m.file[i]
		id, exists := m.known[l.ID]
		switch {
		case l.Was == "":
		case !exists || m.old[id].Was != l.Was:
			fresh = append(fresh, l)
		case !m.inService(l.ID) && m.inService(l.Was): // A link that has since been removed once made the same rename.
			if slices.ContainsFunc(m.file, func(other topology.Link) bool { return other.ID == l.Was }) {
				return nil, fmt.Errorf("link %s had said that it was %s before it was removed, and this file may mean either that it comes back, or that the present %[2]s takes its name; "+
					"to bring it back, leave its `was` out; otherwise rename %[2]s in this change, and use that name again in the next", l.ID, l.Was)
			}
			fresh = append(fresh, l)
		default:
			made[l.ID] = l
		}
	}
	// A link whose namesake is renamed away cannot be that namesake.
	for _, l := range fresh {
		for next := made[l.Was]; next != nil; next = made[next.Was] {
			delete(made, next.ID)
		}
	}
	seen := map[string]bool{}
	for _, l := range m.file {
		var ring []*topology.Link
		next := made[l.ID]
		for ; next != nil && !seen[next.ID]; next = made[next.Was] {
			ring, seen[next.ID] = append(ring, next), true
		}
		if len(ring) < 2 || next != ring[0] {
			continue
		}
		if err := m.checkSwap(ring); err != nil {
			return nil, err
		}
	}
	return made, nil
}

// checkSwap refuses a file that may mean to swap names back. That has the same `was` lines as a repeat of the swap,
// and nothing proves it: paths may really change fibres, and a line-up that goes with them exchanges the capacities too.
func (m *matching) checkSwap(ring []*topology.Link) error {
	var pathsStay, pathsSwap, capacitiesStay, capacitiesSwap, capacitiesChange, used bool
	for _, l := range ring {
		namesake, other := m.known[l.ID], m.known[l.Was]
		used = used || len(m.old[namesake].Holders()) > 0
		pathsStay = pathsStay || slices.Contains(m.places[l.ID], namesake)
		pathsSwap = pathsSwap || slices.Contains(m.places[l.ID], other)
		capacitiesChange = capacitiesChange || l.Capacity != m.old[namesake].Capacity
		if m.old[namesake].Capacity != m.old[other].Capacity {
			capacitiesStay = capacitiesStay || l.Capacity == m.old[namesake].Capacity
			capacitiesSwap = capacitiesSwap || l.Capacity == m.old[other].Capacity
		}
	}
	stay, swap := pathsStay || capacitiesStay && !capacitiesChange || !used, pathsSwap || capacitiesSwap // One capacity may agree by chance.
	if stay && !swap {
		return nil
	}
	return fmt.Errorf("links %s and %s have swapped names already, and this file may mean either that they keep those names or that they swap back; "+
		"to keep the names, leave `was` out; to swap back, give one link a third name with `was` in this change, and its final name in the next", ring[0].ID, ring[0].Was)
}

// checkRenames refuses a rename that cannot keep the books.
func (m *matching) checkRenames() error {
	for _, l := range m.file {
		id, matched := m.byNew[l.ID]
		namesake, exists := m.known[l.ID]
		_, namesakeStays := m.byOld[namesake]
		switch {
		case !matched && l.Was != "" && len(m.old) > 0:
			return fmt.Errorf("link %s says that it was %s, but the cluster has no such link left to rename; correct `was`, or leave it out if %[1]s is a new link", l.ID, l.Was)
		case exists && !namesakeStays && (m.old[namesake].Capacity > 0 || m.old[id].Capacity == 0):
			return fmt.Errorf("link %s cannot become %s, because the cluster has a link %[2]s already and two links' books cannot be merged; remove or rename %[2]s first, or leave `was` out",
				m.old[id].Name, l.ID)
		}
	}
	return nil
}

// checkReusedNames refuses to rename a link that is in use while the file has a plain link of the same name.
// The `was` may be left from an earlier link of that name, and the paths cannot tell, since a detour looks the same.
func (m *matching) checkReusedNames() error {
	for _, l := range m.file {
		id, exists := m.known[l.ID]
		heir, stays := m.byOld[id]
		if l.Was == "" && exists && stays && heir != l.ID && len(m.old[id].Holders()) > 0 {
			return fmt.Errorf("link %s says that it was %s, and this file may mean either that %[2]s takes its reservations to that name and a new, empty %[2]s is added, or that %[2]s stays as it is; "+
				"if it stays, correct `was` or leave it out; otherwise rename it in this change, and add the new link in the next", heir, l.ID)
		}
	}
	return nil
}

// checkRemovals refuses to remove a renamed link in favour of the one that now has its former name. That is
// also what a file from before the rename looks like.
func (m *matching) checkRemovals() error {
	for id, l := range m.old {
		if _, stays := m.byOld[unit.LinkID(id)]; stays || l.Capacity == 0 {
			continue
		}
		for _, former := range formerNames(&l) {
			heir, matched := m.byNew[former]
			if matched && m.old[heir].Name == former && slices.Contains(m.places[former], unit.LinkID(id)) {
				return fmt.Errorf("link %s was once called %s, and this file may mean either that it takes that name back, or that it is removed and its paths move to the present %[2]s; "+
					"to rename it, give %[2]s `was: %[1]s`; to remove it, move its paths in this change, and remove it in the next", l.Name, former)
			}
		}
	}
	return nil
}

// places returns the plan's links that stand where a file's link does, in the paths of the same names. It covers
// the links that have a `was`, or another link's former name.
func places(old *plan.Plan, t *topology.Topology, formerly map[string]unit.LinkID) map[string][]unit.LinkID {
	places := map[string][]unit.LinkID{}
	paths := map[string][]plan.Path{}
	for _, n := range old.Nodes {
		paths[n.Name] = n.Paths
	}
	for _, e := range t.Edges {
		for _, p := range e.Paths {
			for was, is := range hopsAgainst(paths[e.ID], p.Name, p.Links, p.Protect) {
				l := &t.Links[is]
				if _, reused := formerly[l.ID]; (reused || l.Was != "") && !slices.Contains(places[l.ID], was) {
					places[l.ID] = append(places[l.ID], was)
				}
			}
		}
	}
	return places
}

// hopsAgainst pairs each link of an old path with the link in the same place of the new path of that name.
// A route whose length has changed has no places to compare.
func hopsAgainst(old []plan.Path, name string, links, protect []unit.LinkID) iter.Seq2[unit.LinkID, unit.LinkID] {
	return func(yield func(was, is unit.LinkID) bool) {
		i, ok := plan.FindPath(old, name)
		if !ok {
			return
		}
		for _, route := range [][2][]unit.LinkID{{old[i].Links, links}, {old[i].Protect, protect}} {
			if len(route[0]) != len(route[1]) {
				continue
			}
			for hop, was := range route[0] {
				if !yield(was, route[1][hop]) {
					return
				}
			}
		}
	}
}
