package plan

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"headroom/internal/core/unit"
)

func TestSpendableGoesByTheCommonLinkOrBySeveralTogether(t *testing.T) {
	const core, uplink, east, west = 0, 1, 2, 3
	p := &Plan{Links: []Link{core: {Capacity: 100}, uplink: {Capacity: 10}, east: {Capacity: 8}, west: {Capacity: 7}}, Nodes: []Node{
		{Paths: []Path{{Links: []unit.LinkID{uplink, east, core}, Protect: []unit.LinkID{uplink, west, core}}}},
		{Paths: []Path{{Links: []unit.LinkID{east, core}}, {Links: []unit.LinkID{west, core}}, {Links: []unit.LinkID{core, west}}}},
		{Paths: []Path{{Links: []unit.LinkID{east, core}}, {Links: []unit.LinkID{core}}}},
	}}
	for edge, want := range []map[unit.LinkID]unit.Kbps{{core: 10}, {core: 15}, {}} {
		if got := p.Spendable(unit.NodeID(edge), 0); !maps.Equal(got, want) {
			t.Errorf("edge %d can spend %v, want %v", edge, got, want)
		}
	}
}

func TestNoWayOfFillingThePathsExceedsWhatIsSpendable(t *testing.T) {
	const links = 8
	for seed := range uint64(500) {
		rng, p := rand.New(rand.NewPCG(seed, 0)), &Plan{Nodes: make([]Node, 1)}
		for range links {
			p.Links = append(p.Links, Link{Capacity: 1 + unit.Kbps(rng.IntN(50))})
		}
		paths := make([]Path, 1+rng.IntN(5))
		for i := range paths {
			for _, id := range rng.Perm(links)[:1+rng.IntN(4)] {
				paths[i].Links = append(paths[i].Links, unit.LinkID(id))
			}
		}
		p.Nodes[0].Paths = paths
		var used [links]unit.Kbps
		for range 500 {
			if route := paths[rng.IntN(len(paths))].Links; !slices.ContainsFunc(route, func(id unit.LinkID) bool { return used[id] == p.Links[id].Capacity }) {
				for _, id := range route {
					used[id]++
				}
			}
		}
		for id, most := range p.Spendable(0, 0) {
			if used[id] > most {
				t.Errorf("seed %d: %d of link %d are in use, and %d should be the most", seed, used[id], id, most)
			}
		}
	}
}
