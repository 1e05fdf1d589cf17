package placement

import (
	"cmp"
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Books are what each steward's leader says, in the plan's order. They are nil where none has answered.
type Books []*view.Steward

// eachRerouted visits the paths that a change alters, as they were.
func eachRerouted(old, next *plan.Plan, visit func(unit.NodeID, plan.Path)) {
	for id := range old.Nodes {
		is := next.Nodes[id].Paths
		for _, was := range old.Nodes[id].Paths {
			if i, stays := plan.FindPath(is, was.Name); stays && !slices.Equal(is[i].Links, was.Links) {
				visit(unit.NodeID(id), was)
			}
		}
	}
}

// StewardsLeft lists the stewards whose books CopyCharges needs.
func StewardsLeft(old, next *plan.Plan) (stewards []unit.StewardID) {
	eachRerouted(old, next, func(_ unit.NodeID, was plan.Path) {
		for _, l := range was.Links {
			stewards = append(stewards, old.Links[l].Steward)
		}
	})
	slices.Sort(stewards)
	return slices.Compact(stewards)
}

// charge is an edge's quota and fences on a link.
type charge struct {
	kbps    unit.Kbps
	until   unit.Time
	unknown bool
}

// charges has an entry for each link whose books are known.
func (b Books) charges(p *plan.Plan) map[unit.LinkID]map[unit.NodeID]charge {
	all := map[unit.LinkID]map[unit.NodeID]charge{}
	for id, books := range b {
		if books == nil || books.Generation != p.Stewards[id].Generation {
			continue
		}
		for _, l := range books.Links {
			all[l.Link] = map[unit.NodeID]charge{}
			for _, h := range l.Holders {
				c := all[l.Link][h.Node]
				all[l.Link][h.Node] = charge{c.kbps + h.Quota, max(c.until, h.Horizon), c.unknown || h.Unowned}
			}
		}
	}
	return all
}

// CopyCharges gives a reroute a detour for each edge whose paths it alters. The books must list their holders, and next must not be shared yet.
// Any one link of a path bounds what is booked on it, so a path is left out only if the books of none are known.
func CopyCharges(old, next *plan.Plan, books Books) {
	charges, made := books.charges(old), []plan.Detour(nil)
	eachRerouted(old, next, func(node unit.NodeID, was plan.Path) {
		least, bound := charge{unknown: true}, unit.LinkID(0)
		for _, l := range was.Links {
			holders, known := charges[l]
			// Of equal charges the same link is always taken, so that the paths which share it count it once.
			if c := holders[node]; known && !c.unknown && (least.unknown || cmp.Or(cmp.Compare(c.kbps, least.kbps), cmp.Compare(l, bound)) < 0) {
				least, bound = c, l
			}
		}
		if least.kbps == 0 {
			return
		}
		if len(made) == 0 || made[len(made)-1].Node != node {
			made = append(made, plan.Detour{Node: node, Since: next.Rank()})
		}
		d := &made[len(made)-1]
		d.Until, d.Paths = max(d.Until, least.until), append(d.Paths, plan.FormerPath{Name: was.Name, Links: was.Links, Bound: bound, Kbps: least.kbps})
	})
	next.Detours = append(books.unsettled(old, next.RoutedAt), made...)
	slices.SortStableFunc(next.Detours, func(a, b plan.Detour) int { return cmp.Compare(a.Node, b.Node) })
}

// SettleDetours returns the plan without the detours that are over, or old itself if none is.
func SettleDetours(old *plan.Plan, books Books, now unit.Time) *plan.Plan {
	left := books.unsettled(old, now)
	if len(left) == len(old.Detours) {
		return old
	}
	return Amend(old, func(next *plan.Plan) { next.Detours = left })
}

// unsettled leaves out a detour if its edge has been heard to follow the plan, if its time is up, or if the links that bound
// it charge the edge nothing any more, as after an operator has freed a dead edge's quota.
func (b Books) unsettled(p *plan.Plan, now unit.Time) (left []plan.Detour) {
	type account struct {
		steward unit.StewardID
		node    unit.NodeID
	}
	follows, charged := map[unit.NodeID]plan.Rank{}, map[account]bool{}
	for id, books := range b {
		if books == nil {
			continue
		}
		for _, e := range books.Edges {
			if e.Condition.Plan.After(follows[e.Node]) {
				follows[e.Node] = e.Condition.Plan
			}
			charged[account{unit.StewardID(id), e.Node}] = e.Quota > 0 || e.Fenced
		}
		for _, node := range books.Awaited {
			charged[account{unit.StewardID(id), node}] = true
		}
	}
	for _, d := range p.Detours {
		mayBeHeld := func(path plan.FormerPath) bool {
			id := p.Links[path.Bound].Steward
			return b[id] == nil || b[id].Generation != p.Stewards[id].Generation || b[id].Plan == 0 || charged[account{id, d.Node}]
		}
		if d.Since.After(follows[d.Node]) && now < d.Until.Add(ledger.Allowance) && slices.ContainsFunc(d.Paths, mayBeHeld) {
			left = append(left, d)
		}
	}
	return left
}
