package local

import (
	"maps"
	"slices"

	"headroom/internal/core/unit"
)

// cuts are the partitions in force. Each is the set of nodes on its inside. They may overlap:
// two nodes can talk if no cut runs between them.
type cuts []map[unit.NodeID]bool

func setOf(ids []unit.NodeID) map[unit.NodeID]bool {
	set := map[unit.NodeID]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

func (c *cuts) add(inside []unit.NodeID) {
	set := setOf(inside)
	if !slices.ContainsFunc(*c, func(cut map[unit.NodeID]bool) bool { return maps.Equal(cut, set) }) {
		*c = append(*c, set)
	}
}

// heal ends the cuts that lie within the target. If there are none, it takes the target out of
// the larger cuts around it.
func (c *cuts) heal(target []unit.NodeID) {
	set, before := setOf(target), len(*c)
	*c = slices.DeleteFunc(*c, func(cut map[unit.NodeID]bool) bool {
		for id := range cut {
			if !set[id] {
				return false
			}
		}
		return true
	})
	if len(*c) < before {
		return
	}
	for _, cut := range *c {
		maps.DeleteFunc(cut, func(id unit.NodeID, _ bool) bool { return set[id] })
	}
}

// blocked returns those of the first n nodes that id cannot talk to.
func (c cuts) blocked(id unit.NodeID, n int) []unit.NodeID {
	apart := make([]bool, n)
	for _, cut := range c {
		if !cut[id] {
			for other := range cut {
				apart[other] = true
			}
			continue
		}
		for other := range unit.NodeID(n) {
			apart[other] = apart[other] || !cut[other]
		}
	}
	var ids []unit.NodeID
	for other, is := range apart {
		if is {
			ids = append(ids, unit.NodeID(other))
		}
	}
	return ids
}
