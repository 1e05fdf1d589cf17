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

// eachRerouted visits the paths that a change alters, as they were and as they are.
func eachRerouted(old, next *plan.Plan, visit func(node unit.NodeID, was, is plan.Path)) {
	for id := range old.Nodes {
		is := next.Nodes[id].Paths
		for _, was := range old.Nodes[id].Paths {
			if i, stays := plan.FindPath(is, was.Name); stays && (!slices.Equal(is[i].Links, was.Links) || !slices.Equal(is[i].Protect, was.Protect)) {
				visit(unit.NodeID(id), was, is[i])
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
	eachRerouted(old, next, func(_ unit.NodeID, was, is plan.Path) {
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

func (c charges) of(node unit.NodeID, link unit.LinkID) (_ unit.Kbps, known bool) {
	held, read := c[link]
	return held[node], read && held[node] != wire.Unknown
}

// rebound gives a path the least that its edge is charged on any one of its links, since each of those bounds what is booked on it.
// The bound that it has stands for as long as that link's charge is unknown.
func (c charges) rebound(node unit.NodeID, was plan.FormerPath) plan.FormerPath {
	if kbps, known := c.of(node, was.Bound); known {
		was.Kbps = kbps
	}
	for _, l := range was.Links {
		// Of equal charges the same link is always taken, so that the paths which share it count it once.
		if kbps, known := c.of(node, l); known && cmp.Or(cmp.Compare(kbps, was.Kbps), cmp.Compare(l, was.Bound)) < 0 {
			was.Kbps, was.Bound = kbps, l
		}
	}
	return was
}

// reboundAll leaves out the paths for which the edge is charged nothing.
func (c charges) reboundAll(node unit.NodeID, paths []plan.FormerPath) (left []plan.FormerPath) {
	for _, was := range paths {
		if is := c.rebound(node, was); is.Kbps > 0 {
			left = append(left, is)
		}
	}
	return left
}

// CopyCharges gives a reroute a detour for each edge whose paths it alters. The books must list their holders, and next must not be shared yet.
// Where they say nothing of a path, its edge may have booked all of the narrowest link.
func CopyCharges(old, next *plan.Plan, books Books) {
	var made []plan.Detour
	eachRerouted(old, next, func(node unit.NodeID, was, _ plan.Path) {
		if len(made) == 0 || made[len(made)-1].Node != node {
			made = append(made, plan.Detour{Node: node, Since: next.Rank()})
		}
		d := &made[len(made)-1]
		if d.Paths = append(d.Paths, unknownCharge(old, was.Name, was.Links)); isProtected(was) { // Its books may be on either route.
			d.Paths = append(d.Paths, unknownCharge(old, was.Name, was.Protect))
		}
	})
	all := slices.Concat(old.Detours, books.restated(next, next.Rank(), made))
	slices.SortStableFunc(all, func(a, b plan.Detour) int { return cmp.Compare(a.Node, b.Node) })
	next.Detours = books.revise(old, all)
	keepDetours(next)
}

// SpareThoseInTouch leaves a change's own detours only to the edges that may not follow it. If there are none, no second plan need follow it.
// A node that answers may still have no run, as when it waits for its pair's other half. So the books must not call its edge silent either.
func SpareThoseInTouch(next *plan.Plan, books Books, unreachable []string) {
	silent := map[unit.NodeID]bool{}
	for id := range unit.NodeID(len(next.Nodes)) {
		if slices.Contains(unreachable, next.Nodes[id].Name) {
			silent[next.EdgeOf(id)] = true
		}
	}
	for _, b := range books {
		for i := 0; b != nil && i < len(b.Edges); i++ {
			silent[b.Edges[i].Node] = silent[b.Edges[i].Node] || b.Edges[i].Silent
		}
	}
	next.Detours = slices.DeleteFunc(next.Detours, func(d plan.Detour) bool { return d.Since.Version == next.Version && !silent[d.Node] })
	keepDetours(next)
}

func unknownCharge(p *plan.Plan, name string, links []unit.LinkID) plan.FormerPath {
	narrowest := slices.MinFunc(links, func(a, b unit.LinkID) int { return cmp.Compare(p.Links[a].Capacity, p.Links[b].Capacity) })
	return plan.FormerPath{Name: name, Links: links, Bound: narrowest, Kbps: p.Links[narrowest].Capacity}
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
		return a.Name == b.Name && a.Bound == b.Bound && a.Kbps == b.Kbps && slices.Equal(a.Links, b.Links)
	}
	same := func(a, b plan.Detour) bool {
		return a.Node == b.Node && a.Since == b.Since && slices.EqualFunc(a.Paths, b.Paths, samePath)
	}
	if slices.EqualFunc(next.Detours, old.Detours, same) {
		return old
	}
	return next
}

// revise copies the charges anew. It leaves out a detour whose edge has been heard to follow the plan, and a path for which it is charged nothing.
// So no clock ends a detour: it lasts until the old link's steward has freed the quota, by its stopwatch or on an operator's word.
func (b Books) revise(p *plan.Plan, detours []plan.Detour) (left []plan.Detour) {
	charges, follows := b.charges(p), map[unit.NodeID]plan.Rank{}
	for _, books := range b {
		if books == nil {
			continue
		}
		for _, e := range books.Edges {
			if e.Condition.Plan.After(follows[e.Node]) {
				follows[e.Node] = e.Condition.Plan
			}
		}
	}
	for _, d := range detours {
		if !d.Since.After(follows[d.Node]) || p.Nodes[d.Node].State == plan.Retired {
			continue
		}
		if d.Paths = charges.reboundAll(d.Node, d.Paths); len(d.Paths) > 0 {
			left = append(left, d)
		}
	}
	return left
}
