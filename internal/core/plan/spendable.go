package plan

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// narrows is what limits an edge's use of one link.
type narrows struct {
	common    []unit.LinkID // Every route over the link crosses all of these.
	narrowest []unit.LinkID // It crosses one of these.
	sum       unit.Kbps     // Those have this capacity together.
}

// Spendable bounds what an edge can use of each of a steward's links, given the capacities of the other links on its paths.
// It leaves out the links of which the edge may be able to use all.
func (p *Plan) Spendable(edge unit.NodeID, steward unit.StewardID) map[unit.LinkID]unit.Kbps {
	all := map[unit.LinkID]*narrows{}
	for _, path := range p.Nodes[edge].Paths {
		for _, route := range [][]unit.LinkID{path.Links, path.Protect} {
			for _, id := range route {
				if p.Links[id].Steward != steward {
					continue
				}
				if all[id] == nil {
					all[id] = &narrows{common: slices.Clone(route)}
				}
				all[id].add(p, route, p.Links[id].Capacity)
			}
		}
	}
	spendable := map[unit.LinkID]unit.Kbps{}
	for id, n := range all {
		if most := min(n.sum, p.Links[p.narrowest(n.common)].Capacity); most < p.Links[id].Capacity {
			spendable[id] = most
		}
	}
	return spendable
}

// add counts one more route over a link of some capacity.
func (n *narrows) add(p *Plan, route []unit.LinkID, capacity unit.Kbps) {
	n.common = slices.DeleteFunc(n.common, func(id unit.LinkID) bool { return !slices.Contains(route, id) })
	if id := p.narrowest(route); n.sum < capacity && !slices.Contains(n.narrowest, id) {
		n.narrowest, n.sum = append(n.narrowest, id), n.sum+p.Links[id].Capacity
	}
}

func (p *Plan) narrowest(links []unit.LinkID) unit.LinkID {
	return slices.MinFunc(links, func(a, b unit.LinkID) int { return cmp.Compare(p.Links[a].Capacity, p.Links[b].Capacity) })
}
