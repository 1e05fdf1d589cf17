package placement

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Books are what each steward's leader says, in the plan's order. They are nil where none has answered.
type Books []*view.Steward

// eachRerouted visits the paths whose traffic a change sends another way, as they were and as they are.
// That includes a path that it adds or removes, which is then the zero Path, and one that an outage no longer cuts off.
func eachRerouted(old, next *plan.Plan, visit func(node unit.NodeID, was, is plan.Path)) {
	for id := range old.Nodes {
		before, after := old.Nodes[id].Paths, next.Nodes[id].Paths
		for _, was := range before {
			var is plan.Path
			if i, stays := plan.FindPath(after, was.Name); stays {
				is = after[i]
			}
			mended := slices.ContainsFunc(was.Links, old.IsOut) && !slices.ContainsFunc(is.Links, next.IsOut)
			if mended || !slices.Equal(is.Links, was.Links) || !slices.Equal(is.Protect, was.Protect) {
				visit(unit.NodeID(id), was, is)
			}
		}
		for _, is := range after {
			if _, had := plan.FindPath(before, is.Name); !had && len(old.DetoursOf(unit.NodeID(id))) > 0 {
				visit(unit.NodeID(id), plan.Path{}, is)
			}
		}
	}
}

func stewardsOf(p *plan.Plan, links []unit.LinkID) (stewards []unit.StewardID) {
	for _, l := range links {
		stewards = append(stewards, p.Links[l].Steward)
	}
	return stewards
}

// StewardsLeft lists the stewards whose books CopyCharges needs.
func StewardsLeft(old, next *plan.Plan) (stewards []unit.StewardID) {
	eachRerouted(old, next, func(node unit.NodeID, was, is plan.Path) {
		if home, has := old.Home(node); has && len(old.DetoursOf(node)) > 0 {
			stewards = append(stewards, home)
		}
		stewards = append(stewards, stewardsOf(next, slices.Concat(was.Links, was.Protect, deciding(is)))...)
	})
	stewards = slices.DeleteFunc(stewards, func(id unit.StewardID) bool { return int(id) >= len(old.Stewards) })
	slices.Sort(stewards)
	return slices.Compact(stewards)
}

// StewardsOfDetours lists those whose books SettleDetours needs. An edge's home hears that it follows the plan, whatever its paths are.
func StewardsOfDetours(p *plan.Plan) (stewards []unit.StewardID) {
	for _, d := range p.Detours {
		if home, has := p.Home(d.Node); has {
			stewards = append(stewards, home)
		}
		for _, was := range d.Paths {
			stewards = append(stewards, stewardsOf(p, was.Links)...)
		}
		stewards = append(stewards, stewardsOf(p, decidingFor(p, d))...)
	}
	slices.Sort(stewards)
	return slices.Compact(stewards)
}

// charges are the edges' quota and fences on each link whose books are known. They are wire.Unknown for an edge that a refounded steward awaits.
type charges map[unit.LinkID]map[unit.NodeID]unit.Kbps

// read reports whether the books of a steward's present generation are among them.
func (b Books) read(p *plan.Plan, id unit.StewardID) bool {
	return int(id) < len(b) && b[id] != nil && b[id].Generation == p.Stewards[id].Generation && b[id].Plan != 0
}

func (b Books) charges(p *plan.Plan) charges {
	all := charges{}
	for id, books := range b {
		if !b.read(p, unit.StewardID(id)) {
			continue
		}
		for _, l := range books.Links {
			held := map[unit.NodeID]unit.Kbps{}
			for _, h := range l.Holders {
				if h.Unowned || held[h.Node] == wire.Unknown {
					held[h.Node] = wire.Unknown
				} else {
					held[h.Node] += h.Quota
				}
			}
			all[l.Link] = held
		}
	}
	for id := range unit.LinkID(len(p.Links)) {
		if l := &p.Links[id]; l.Capacity == 0 && b.read(p, l.Steward) && all[id] == nil { // It was removed, and has drained.
			all[id] = map[unit.NodeID]unit.Kbps{}
		}
	}
	return all
}

// reboundAll leaves out the paths for which the edge is charged nothing, unless it is about to hear of the detour. Their stewards grant it nothing
// only while they are listed. If the edge counts for itself, a copy is only for a leader that has yet to hear it. It then never falls
// until it ends, or every change of the edge's quota would cost a plan.
func (b Books) reboundAll(p *plan.Plan, c charges, d plan.Detour, paths []plan.FormerPath, edge progress) (left []plan.FormerPath) {
	behind := d.Since.After(edge.follows)
	charge := func(link unit.LinkID) (unit.Kbps, bool) {
		held, read := c[link]
		return held[d.Node], read && held[d.Node] != wire.Unknown
	}
	for _, was := range paths {
		is := was.Rebound(charge)
		if _, known := charge(is.Bound); known {
			is.Ceiling = b.ceiling(p, d, is)
		}
		switch {
		case is.Kbps == 0 && (d.ByProtection || edge.silent && is.Ceiling == 0 || !behind):
		case !edge.silent && !behind && is.Kbps <= was.Kbps && was.Ceiling == 0 && was.SharedKbps == 0:
			left = append(left, was)
		default:
			left = append(left, is)
		}
	}
	if (behind || edge.silent) && p.Allows(plan.MendedFeatures) {
		plan.ShareBounds(left, func(link unit.LinkID) (unit.Kbps, bool) { // A shared bound has no ceiling, so its charge must not rise.
			kbps, known := charge(link)
			return kbps, known && b.hasDetour(p, d, link)
		})
	}
	return left
}

// hasDetour reports whether a link's steward, whose books have been read, had the detour then.
func (b Books) hasDetour(p *plan.Plan, d plan.Detour, link unit.LinkID) bool {
	return b[p.Links[link].Steward].Plan >= d.Since.Version
}

// ceiling is for a charge that has just been read. Its steward goes on granting until it has the detour.
func (b Books) ceiling(p *plan.Plan, d plan.Detour, is plan.FormerPath) unit.Kbps {
	if !p.Allows(plan.MendedFeatures) || b.hasDetour(p, d, is.Bound) {
		return 0
	}
	return max(is.Ceiling, p.Links[is.Bound].Capacity)
}

// Pressing reports whether a charge that may have risen is that of an edge which has not heard of its detour.
// The stewards of its new links hold back their grants until the detours are settled.
func (b Books) Pressing(p *plan.Plan) bool {
	edges := b.progress(p)
	return slices.ContainsFunc(p.Detours, func(d plan.Detour) bool { return d.MayRise() && d.Since.After(edges[d.Node].follows) })
}

// CopyCharges gives a reroute a detour for each edge whose paths it alters. The books must list their holders, and next must not be shared yet.
// That takes the place of the edge's earlier one, with the routes on which it may still have bookings.
func CopyCharges(old, next *plan.Plan, books Books) {
	earlier := books.revise(old, old.Detours)
	var made []plan.Detour
	eachRerouted(old, next, func(node unit.NodeID, was, _ plan.Path) {
		if len(made) == 0 || made[len(made)-1].Node != node {
			made = append(made, plan.Detour{Node: node, Since: next.Rank()})
			for _, d := range detoursOf(earlier, node) {
				if !d.ByProtection {
					made[len(made)-1].Paths = append(made[len(made)-1].Paths, d.Paths...)
				}
			}
		}
		d := &made[len(made)-1]
		for _, route := range [][]unit.LinkID{was.Links, was.Protect} { // Its books may be on either.
			if len(route) > 0 {
				d.Paths = append(d.Paths, old.WhollyBooked(was.Name, route))
			}
		}
	})
	for i := range made {
		made[i].Paths = latestOfEach(made[i].Paths)
	}
	books.replaceDetours(old, next, earlier, made)
}

// replaceDetours copies the charges of the detours that a change has made. Each takes the place of its edge's earlier one.
func (b Books) replaceDetours(old, next *plan.Plan, earlier, made []plan.Detour) {
	earlier = slices.DeleteFunc(earlier, func(d plan.Detour) bool { return !d.ByProtection && len(detoursOf(made, d.Node)) > 0 })
	next.Detours = slices.Concat(earlier, b.revise(old, b.restated(next, next.Rank(), made)))
	slices.SortStableFunc(next.Detours, func(a, b plan.Detour) int { return cmp.Compare(a.Node, b.Node) })
	keepDetours(next)
}

func detoursOf(sorted []plan.Detour, node unit.NodeID) []plan.Detour {
	return (&plan.Plan{Detours: sorted}).DetoursOf(node)
}

// latestOfEach keeps the last copy of a route that a path has left twice.
func latestOfEach(paths []plan.FormerPath) []plan.FormerPath {
	order := func(a, b plan.FormerPath) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Links, b.Links))
	}
	slices.Reverse(paths)
	slices.SortStableFunc(paths, order)
	return slices.CompactFunc(paths, func(a, b plan.FormerPath) bool { return order(a, b) == 0 })
}

// SettleDetours returns the plan whose detours agree with some books, or old itself if they do already. The books must list their holders.
func SettleDetours(old *plan.Plan, books Books) *plan.Plan {
	next := Amend(old, func(next *plan.Plan) {
		forged := func(d plan.Detour) bool { return d.Since.After(old.Rank()) } // No edge could ever be heard to follow it.
		applied := slices.DeleteFunc(slices.Clone(old.Detours), func(d plan.Detour) bool { return d.ByProtection || forged(d) })
		next.Detours = books.revise(old, books.restated(old, next.Rank(), applied))
		if old.KeepsDetours {
			next.Detours = append(next.Detours, books.restated(old, next.Rank(), books.protections(old, next.Rank()))...)
		}
		slices.SortStableFunc(next.Detours, func(a, b plan.Detour) int { return cmp.Compare(a.Node, b.Node) })
	})
	samePath := func(a, b plan.FormerPath) bool {
		return a.Name == b.Name && a.Bound == b.Bound && a.Kbps == b.Kbps && a.Ceiling == b.Ceiling && slices.Equal(a.Links, b.Links) &&
			a.Shared == b.Shared && a.SharedKbps == b.SharedKbps
	}
	same := func(a, b plan.Detour) bool {
		return a.Node == b.Node && a.Since == b.Since && slices.EqualFunc(a.Paths, b.Paths, samePath)
	}
	if slices.EqualFunc(next.Detours, old.Detours, same) {
		return old
	}
	return next
}

// progress is how far the stewards' leaders have heard an edge to be with its reroutes.
type progress struct {
	follows, settled plan.Rank
	silent           bool
}

func (b Books) progress(p *plan.Plan) map[unit.NodeID]progress {
	all := map[unit.NodeID]progress{}
	for _, books := range b {
		for i := 0; books != nil && i < len(books.Edges); i++ {
			e := &books.Edges[i]
			is := all[e.Node]
			if e.Condition.Plan.After(is.follows) {
				is.follows = e.Condition.Plan
			}
			if e.Settled.After(is.settled) {
				is.settled = e.Settled
			}
			if !p.Allows(plan.MendedFeatures) { // An edge says no more than which plan it follows.
				is.settled = is.follows
			}
			is.silent = is.silent || e.Silent
			all[e.Node] = is
		}
	}
	return all
}

// revise copies the charges anew. It leaves out a detour whose edge has been heard to leave nothing behind, and a path for which it is charged nothing.
// So no clock ends a detour: it lasts until the old link's steward has freed the quota, by its stopwatch or on an operator's word.
func (b Books) revise(p *plan.Plan, detours []plan.Detour) (left []plan.Detour) {
	charges, edges := b.charges(p), b.progress(p)
	for _, d := range detours {
		if !d.Since.After(edges[d.Node].settled) || p.Nodes[d.Node].State == plan.Retired {
			continue
		}
		if d.Paths = b.reboundAll(p, charges, d, d.Paths, edges[d.Node]); len(d.Paths) > 0 {
			left = append(left, d)
		}
	}
	return left
}
