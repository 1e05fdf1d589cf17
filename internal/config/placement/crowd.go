package placement

import (
	"math"
	"slices"

	"headroom/internal/core/unit"
)

// crowd sorts candidates into kinds that cost the same, so that a choice among thousands of nodes weighs only one of each kind.
type crowd[K comparable] struct {
	kindOf func(unit.NodeID) K
	byKind map[K]*alike[K]
	byNode map[unit.NodeID]*alike[K]
	kinds  []*alike[K] // None is empty.
}

type alike[K comparable] struct {
	kind  K
	nodes []unit.NodeID // Sorted.
}

func newCrowd[K comparable](candidates []unit.NodeID, kindOf func(unit.NodeID) K) *crowd[K] {
	c := &crowd[K]{kindOf: kindOf, byKind: map[K]*alike[K]{}, byNode: map[unit.NodeID]*alike[K]{}}
	for _, id := range candidates {
		c.add(id)
	}
	return c
}

func (c *crowd[K]) add(id unit.NodeID) {
	kind := c.kindOf(id)
	a := c.byKind[kind]
	if a == nil {
		a = &alike[K]{kind: kind}
		c.byKind[kind], c.kinds = a, append(c.kinds, a)
	}
	at, _ := slices.BinarySearch(a.nodes, id)
	a.nodes, c.byNode[id] = slices.Insert(a.nodes, at, id), a
}

// update must follow whatever may have changed a node's kind. The node need not be a candidate.
func (c *crowd[K]) update(id unit.NodeID) {
	a := c.byNode[id]
	if a == nil {
		return
	}
	at, _ := slices.BinarySearch(a.nodes, id)
	if a.nodes = slices.Delete(a.nodes, at, at+1); len(a.nodes) == 0 {
		delete(c.byKind, a.kind)
		c.kinds = slices.DeleteFunc(c.kinds, func(other *alike[K]) bool { return other == a })
	}
	c.add(id)
}

// cheapest returns the best of the candidates that are not taken, whose costs must depend only on their kinds.
// Among equals the lowest lot wins, and then the lowest id.
func (c *crowd[K]) cheapest(taken []unit.NodeID, costOf func(unit.NodeID) cost, lotOf func(unit.NodeID) int) (best unit.NodeID, found bool) {
	lowest := math.MaxInt
	for _, a := range c.cheapestKinds(taken, costOf) {
		for _, id := range a.nodes {
			if lot := lotOf(id); (lot < lowest || lot == lowest && id < best) && !slices.Contains(taken, id) {
				best, lowest, found = id, lot, true
			}
		}
	}
	return best, found
}

func (c *crowd[K]) cheapestKinds(taken []unit.NodeID, costOf func(unit.NodeID) cost) (kinds []*alike[K]) {
	var least cost
	for _, a := range c.kinds {
		free := slices.IndexFunc(a.nodes, func(id unit.NodeID) bool { return !slices.Contains(taken, id) })
		if free < 0 {
			continue
		}
		switch its := costOf(a.nodes[free]); {
		case len(kinds) == 0, its.less(&least):
			kinds, least = append(kinds[:0], a), its
		case its == least:
			kinds = append(kinds, a)
		}
	}
	return kinds
}
