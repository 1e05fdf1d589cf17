package plan

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// An edge that has not heard of a reroute goes on booking on its old links, while its traffic crosses the new ones.
// So a reroute copies what each edge was charged, and the new links' stewards keep that much from everybody until
// the edge follows the plan. See journal/a-silent-edges-detour.md.

// Detour is what one edge may have booked on the paths that one reroute changed.
type Detour struct {
	Node  unit.NodeID  `pb:"1" since:"8"`
	Since Rank         `pb:"2" since:"8"` // This plan made the change.
	Paths []FormerPath `pb:"4" since:"8"`
}

// FormerPath is a path as it was before a reroute. Its edge is charged at most Kbps on Bound, which is one of its links.
type FormerPath struct {
	Name  string        `pb:"1" since:"8"`
	Links []unit.LinkID `pb:"2" since:"8"`
	Bound unit.LinkID   `pb:"3" since:"8"`
	Kbps  unit.Kbps     `pb:"4" since:"8"`
	To    []unit.LinkID `pb:"5" since:"8"` // If a link's state has moved it, its traffic takes these, and otherwise the path's own.

	Missed unit.Time `pb:"6" since:"8"` // The latest of those states that its edge has not heard of was declared then.
}

// ByProtection reports whether links' states have moved the paths, and not a plan.
func (d *Detour) ByProtection() bool { return len(d.Paths) > 0 && len(d.Paths[0].To) > 0 }

// SettlesDetours reports whether the cluster changes its detours by itself.
func (p *Plan) SettlesDetours() bool { return p.HasInventory() || p.KeepsDetours }

// detoursClosed reports whether the detours are in order, and refer only to what the plan lists.
func (p *Plan) detoursClosed() bool {
	unlisted := func(was FormerPath) bool {
		return !slices.Contains(was.Links, was.Bound) || int(slices.Max(was.Links)) >= len(p.Links) || !below(was.To, len(p.Links)) || was.Kbps < 0
	}
	return slices.IsSortedFunc(p.Detours, func(a, b Detour) int { return cmp.Compare(a.Node, b.Node) }) &&
		!slices.ContainsFunc(p.Detours, func(d Detour) bool { return int(d.Node) >= len(p.Nodes) || slices.ContainsFunc(d.Paths, unlisted) })
}

// DetoursOf returns an edge's detours, the oldest first.
func (p *Plan) DetoursOf(node unit.NodeID) []Detour {
	byNode := func(d Detour, id unit.NodeID) int { return cmp.Compare(d.Node, id) }
	from, _ := slices.BinarySearchFunc(p.Detours, node, byNode)
	to, _ := slices.BinarySearchFunc(p.Detours, node+1, byNode)
	return p.Detours[from:to]
}

// Uncounted returns the most that a detour's traffic can take of each link on which it is not booked.
func (p *Plan) Uncounted(d *Detour) map[unit.LinkID]unit.Kbps {
	paths := p.Nodes[d.Node].Paths
	most, counted := map[unit.LinkID]unit.Kbps{}, map[[2]unit.LinkID]bool{}
	for _, was := range d.Paths {
		i, stays := FindPath(paths, was.Name)
		if !stays || slices.ContainsFunc(paths[i].Links, p.IsOut) { // Its traffic goes nowhere.
			continue
		}
		is := paths[i].Links
		if len(was.To) > 0 {
			is = was.To
		}
		for _, l := range is {
			// Paths with the same bound share that one charge.
			if pair := [2]unit.LinkID{l, was.Bound}; !counted[pair] && !slices.Contains(was.Links, l) {
				most[l], counted[pair] = most[l]+was.Kbps, true
			}
		}
	}
	return most
}
