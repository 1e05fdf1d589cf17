package plan

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// An edge that has not heard of a reroute goes on booking on its old links, while its traffic crosses the new ones.
// So a reroute copies what each edge was charged, and the new links' stewards keep that much from everybody until
// the edge has counted what it has yet to move. The copy stays in the plan until that is nothing, for a leader that cannot hear the edge.
// See journal/a-silent-edges-detour.md and journal/room-for-moved-traffic.md.

// Detour is what one edge may have booked on the routes that its paths have left.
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

	// Ceiling is what the charge may have risen to, since it was read before Bound's steward had the detour. It is zero once it was read after that.
	Ceiling unit.Kbps `pb:"5" since:"9" json:",omitempty"`

	// Shared is another of its links, which other former routes cross too. Those together have no more than SharedKbps, unless that is zero.
	Shared     unit.LinkID `pb:"6" since:"9" json:",omitempty"`
	SharedKbps unit.Kbps   `pb:"7" since:"9" json:",omitempty"`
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
		return !slices.Contains(was.Links, was.Bound) || int(slices.Max(was.Links)) >= len(p.Links) || was.Kbps < 0 || was.Ceiling < 0 ||
			was.SharedKbps < 0 || was.SharedKbps > 0 && !slices.Contains(was.Links, was.Shared)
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

// ReroutesAfter reports whether an edge has a detour that is later than some plan.
func (p *Plan) ReroutesAfter(node unit.NodeID, rank Rank) bool {
	return slices.ContainsFunc(p.DetoursOf(node), func(d Detour) bool { return d.Since.After(rank) })
}

// Uncounted returns the most that an edge's traffic can take of each link on which it is not booked, if it last left nothing behind under some earlier plan.
func (p *Plan) Uncounted(node unit.NodeID, settled Rank) map[unit.LinkID]unit.Kbps {
	return p.uncounted(node, settled, FormerPath.copied)
}

// UncountedAtWorst is Uncounted if every charge has risen to its ceiling.
func (p *Plan) UncountedAtWorst(node unit.NodeID, settled Rank) map[unit.LinkID]unit.Kbps {
	return p.uncounted(node, settled, func(was FormerPath) unit.Kbps { return max(was.Kbps, was.Ceiling) })
}

func (was FormerPath) copied() unit.Kbps { return was.Kbps }

// MayRise reports whether some of its charges are to be read again.
func (d Detour) MayRise() bool {
	return slices.ContainsFunc(d.Paths, func(was FormerPath) bool { return was.Ceiling > 0 })
}

func (p *Plan) uncounted(node unit.NodeID, settled Rank, charge func(FormerPath) unit.Kbps) map[unit.LinkID]unit.Kbps {
	sum := newSpill(p, node, charge)
	for _, d := range p.DetoursOf(node) {
		if d.Since.After(settled) {
			sum.add(d.Paths, func(path *Path) []unit.LinkID { return d.routeOf(p, path) })
		}
	}
	return sum.most()
}

// Spill is Uncounted for some former routes, where the links' states are known.
func (p *Plan) Spill(node unit.NodeID, former []FormerPath, down func(unit.LinkID) bool) map[unit.LinkID]unit.Kbps {
	sum := newSpill(p, node, FormerPath.copied)
	sum.add(former, func(path *Path) []unit.LinkID { return path.Current(down) })
	return sum.most()
}

// spill adds up what an edge's former routes send over other links. It does so by their own bounds, and by those that they share.
// Either sum is enough, and each can be many times the other.
type spill struct {
	plan        *Plan
	paths       []Path
	charge      func(FormerPath) unit.Kbps
	own, shared boundSums
}

// boundSums has a sum for each link. Paths with the same bound share that one charge.
type boundSums struct {
	sums    map[unit.LinkID]unit.Kbps
	counted map[[2]unit.LinkID]unit.Kbps
}

func (b boundSums) add(link, bound unit.LinkID, kbps unit.Kbps) {
	if pair := [2]unit.LinkID{link, bound}; kbps > b.counted[pair] {
		b.sums[link], b.counted[pair] = b.sums[link]+kbps-b.counted[pair], kbps
	}
}

func newSpill(p *Plan, node unit.NodeID, charge func(FormerPath) unit.Kbps) spill {
	none := func() boundSums { return boundSums{map[unit.LinkID]unit.Kbps{}, map[[2]unit.LinkID]unit.Kbps{}} }
	return spill{p, p.Nodes[node].Paths, charge, none(), none()}
}

func (s spill) most() map[unit.LinkID]unit.Kbps {
	for link, kbps := range s.own.sums {
		s.own.sums[link] = min(kbps, s.shared.sums[link])
	}
	return s.own.sums
}

func (s spill) add(former []FormerPath, routeOf func(*Path) []unit.LinkID) {
	for _, was := range former {
		i, stays := FindPath(s.paths, was.Name)
		if !stays || slices.ContainsFunc(s.paths[i].Links, s.plan.IsOut) { // Its traffic goes nowhere.
			continue
		}
		for _, l := range routeOf(&s.paths[i]) {
			if slices.Contains(was.Links, l) {
				continue
			}
			if s.own.add(l, was.Bound, s.charge(was)); was.SharedKbps > 0 {
				s.shared.add(l, was.Shared, was.SharedKbps)
			} else {
				s.shared.add(l, was.Bound, s.charge(was))
			}
		}
	}
}

// FormerRoutes lists the routes that an edge's paths have left: those of its detours, and the other route of each
// protected path that has a link which was lately declared down or up.
func (p *Plan) FormerRoutes(node unit.NodeID, down, declared func(unit.LinkID) bool) (former []FormerPath) {
	for _, d := range p.DetoursOf(node) {
		former = append(former, d.Paths...)
	}
	for _, path := range p.Nodes[node].Paths {
		if len(path.Protect) == 0 || !slices.ContainsFunc(path.Links, declared) {
			continue
		}
		other := path.Protect
		if slices.Equal(path.Current(down), other) {
			other = path.Links
		}
		former = append(former, p.WhollyBooked(path.Name, other))
	}
	return former
}

// WhollyBooked is a former route of whose charges nothing is known, so its edge may have booked all of the narrowest link.
func (p *Plan) WhollyBooked(name string, links []unit.LinkID) FormerPath {
	narrowest := slices.MinFunc(links, func(a, b unit.LinkID) int { return cmp.Compare(p.Links[a].Capacity, p.Links[b].Capacity) })
	return FormerPath{Name: name, Links: links, Bound: narrowest, Kbps: p.Links[narrowest].Capacity}
}

// Rebound gives a route the least that is charged on any one of its links, since each of those bounds what is booked on it.
// The bound that it has stands for as long as that link's charge is unknown. So does its shared one, which is otherwise left to ShareBounds.
func (was FormerPath) Rebound(charge func(unit.LinkID) (_ unit.Kbps, known bool)) FormerPath {
	if _, known := charge(was.Shared); known {
		was.Shared, was.SharedKbps = 0, 0
	}
	if kbps, known := charge(was.Bound); known {
		was.Kbps = kbps
	}
	for _, l := range was.Links {
		// Of equal charges the same link is always taken, so that the paths which share it count it once.
		if kbps, known := charge(l); known && cmp.Or(cmp.Compare(kbps, was.Kbps), cmp.Compare(l, was.Bound)) < 0 {
			was.Kbps, was.Bound = kbps, l
		}
	}
	return was
}

// ShareBounds gives each route that lacks one a shared bound: of its links whose charges are known, the one that most of the routes cross.
func ShareBounds(routes []FormerPath, charge func(unit.LinkID) (_ unit.Kbps, known bool)) {
	crossings := map[unit.LinkID]int{}
	for _, was := range routes {
		for _, l := range was.Links {
			crossings[l]++
		}
	}
	for i, was := range routes {
		if was.SharedKbps > 0 {
			continue
		}
		best, least := was.Bound, was.Kbps
		for _, l := range was.Links {
			if kbps, known := charge(l); known && kbps > 0 && cmp.Or(cmp.Compare(crossings[best], crossings[l]), cmp.Compare(kbps, least), cmp.Compare(l, best)) < 0 {
				best, least = l, kbps
			}
		}
		if best != was.Bound {
			routes[i].Shared, routes[i].SharedKbps = best, least
		}
	}
}
