package local

import (
	"slices"
	"testing"

	"headroom/internal/core/unit"
)

func TestOverlappingCuts(t *testing.T) {
	type ids = []unit.NodeID
	var c cuts
	expect := func(what string, want ...ids) {
		t.Helper()
		for id, blocked := range want {
			if got := c.blocked(unit.NodeID(id), len(want)); !slices.Equal(got, blocked) {
				t.Errorf("%s: node %d is blocked from %v, want %v", what, id, got, blocked)
			}
		}
	}
	region := ids{0, 1}
	c.add(region)
	c.add(region)
	expect("a region cut", ids{2, 3}, ids{2, 3}, ids{0, 1}, ids{0, 1})
	c.add(ids{0})
	expect("an edge cut inside it", ids{1, 2, 3}, ids{0, 2, 3}, ids{0, 1}, ids{0, 1})
	c.heal(ids{0})
	expect("that edge healed", ids{2, 3}, ids{2, 3}, ids{0, 1}, ids{0, 1})
	c.heal(ids{0})
	expect("that edge healed again", ids{1}, ids{0, 2, 3}, ids{1}, ids{1})
	c.heal(region)
	expect("the region healed", nil, nil, nil, nil)
}
