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
	Since Rank         `pb:"2" since:"8"` // This is the first plan with those paths and States.
	Paths []FormerPath `pb:"4" since:"8"`

	// States say which route each protected path takes. The edge hears them with the plan, so one that follows the plan knows its routes.
	States       []Declaration `pb:"5" since:"8"`
	ByProtection bool          `pb:"6" since:"8"` // Links' states have moved the paths, and not a plan.
}

// FormerPath is a route that a path had before a reroute. Its edge is charged at most Kbps on Bound, which is one of its links.
type FormerPath struct {
	Name  string        `pb:"1" since:"8"`
	Links []unit.LinkID `pb:"2" since:"8"`
	Bound unit.LinkID   `pb:"3" since:"8"`
	Kbps  unit.Kbps     `pb:"4" since:"8"`
}

// Declaration is a copy of a steward's wire.LinkState. At is zero if the link has had none.
type Declaration struct {
	Link   unit.LinkID `pb:"1" since:"8"`
	Down   bool        `pb:"2" since:"8"`
	At     unit.Time   `pb:"3" since:"8"`
	Reuses uint32      `pb:"4" since:"8"`
}

// SettlesDetours reports whether the cluster changes its detours by itself.
func (p *Plan) SettlesDetours() bool { return p.HasInventory() || p.KeepsDetours }

// detoursClosed reports whether the detours are in order, and refer only to what the plan lists.
func (p *Plan) detoursClosed() bool {
	unlisted := func(was FormerPath) bool {
		return !slices.Contains(was.Links, was.Bound) || int(slices.Max(was.Links)) >= len(p.Links) || was.Kbps < 0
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

// StateIn returns what a detour says of the link that a plan has under an id.
func (d *Detour) StateIn(p *Plan, link unit.LinkID) (_ Declaration, has bool) {
	for _, s := range d.States {
		if s.Link == link && s.Reuses == p.Links[link].Reuses {
			return s, true
		}
	}
	return Declaration{}, false
}

// routeOf returns the links that a path's traffic takes. Where a link's state is unknown, those are both of its routes.
func (d *Detour) routeOf(p *Plan, path *Path) []unit.LinkID {
	unknown := func(l unit.LinkID) bool { _, has := d.StateIn(p, l); return !has }
	if both := slices.Concat(path.Links, path.Protect); slices.ContainsFunc(both, unknown) {
		return both
	}
	return path.Current(func(l unit.LinkID) bool { s, _ := d.StateIn(p, l); return s.Down })
}

// Uncounted returns the most that an edge's traffic can take of each link on which it is not booked, if it follows only some earlier plan.
func (p *Plan) Uncounted(node unit.NodeID, follows Rank) map[unit.LinkID]unit.Kbps {
	paths := p.Nodes[node].Paths
	most, counted := map[unit.LinkID]unit.Kbps{}, map[[2]unit.LinkID]unit.Kbps{}
	for _, d := range p.DetoursOf(node) {
		if !d.Since.After(follows) {
			continue
		}
		for _, was := range d.Paths {
			i, stays := FindPath(paths, was.Name)
			if !stays || slices.ContainsFunc(paths[i].Links, p.IsOut) { // Its traffic goes nowhere.
				continue
			}
			for _, l := range d.routeOf(p, &paths[i]) {
				// Paths with the same bound share that one charge.
				if pair := [2]unit.LinkID{l, was.Bound}; was.Kbps > counted[pair] && !slices.Contains(was.Links, l) {
					most[l], counted[pair] = most[l]+was.Kbps-counted[pair], was.Kbps
				}
			}
		}
	}
	return most
}
