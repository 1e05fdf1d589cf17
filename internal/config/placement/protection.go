package placement

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// A link-down or link-up moves a path that has a protect list, with no change of plan. So only an edge that has not heard of it gets a detour.

func isProtected(p plan.Path) bool { return len(p.Protect) > 0 }

// keepDetours says whether a cluster without an inventory may change its detours by itself. It may change nothing unless it has a need.
func keepDetours(p *plan.Plan) {
	protects := slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return slices.ContainsFunc(n.Paths, isProtected) })
	p.KeepsDetours = !p.HasInventory() && p.Allows(plan.GrowthFeatures) && (protects || len(p.Detours) > 0)
}

// StewardsOfProtections lists those whose books SettleDetours needs for the protected paths that cross some links.
func StewardsOfProtections(p *plan.Plan, links []unit.LinkID) (stewards []unit.StewardID) {
	for i := range p.Nodes {
		for _, path := range p.Nodes[i].Paths {
			if both := slices.Concat(path.Links, path.Protect); isProtected(path) && slices.ContainsFunc(both, func(l unit.LinkID) bool { return slices.Contains(links, l) }) {
				stewards = append(stewards, stewardsOf(p, both)...)
			}
		}
	}
	slices.Sort(stewards)
	return slices.Compact(stewards)
}

// Unheard lists the links whose latest state some edge has yet to hear of.
func (b Books) Unheard() (links []unit.LinkID) {
	for _, books := range b {
		for i := 0; books != nil && i < len(books.Links); i++ {
			if l := &books.Links[i]; len(l.Unheard) > 0 {
				links = append(links, l.Link)
			}
		}
	}
	return links
}

// withProtections brings the detours of the protected paths up to date. Where a steward of a path has not answered, one that it has stands.
func (b Books) withProtections(p *plan.Plan, since plan.Rank, detours []plan.Detour) []plan.Detour {
	links, charges := map[unit.LinkID]*view.Link{}, b.charges(p)
	for _, books := range b {
		for i := 0; books != nil && i < len(books.Links); i++ {
			links[books.Links[i].Link] = &books.Links[i]
		}
	}
	for node := range unit.NodeID(len(p.Nodes)) {
		down := func(l unit.LinkID) bool { return links[l] != nil && links[l].Down }
		unheard := func(l unit.LinkID) bool { return links[l] != nil && slices.Contains(links[l].Unheard, node) }
		for _, path := range p.Nodes[node].Paths {
			if !isProtected(path) {
				continue
			}
			d, had := protectionDetour(p, node, path)
			is, both := path.Current(down), slices.Concat(path.Links, path.Protect)
			was := mayBeOn(path, is, down, unheard)
			var missed unit.Time
			for _, l := range both {
				if unheard(l) {
					missed = max(missed, links[l].DeclaredAt)
				}
			}
			switch unread := slices.ContainsFunc(both, func(l unit.LinkID) bool { return links[l] == nil }); {
			case had && unread:
			case slices.Equal(was, is) || slices.ContainsFunc(is, down):
				continue
			case !had || !slices.Equal(d.Paths[0].Links, was) || d.Paths[0].Missed != missed: // The edge may have had the earlier copy's plan.
				d = plan.Detour{Node: node, Since: since, Paths: []plan.FormerPath{unknownCharge(p, path.Name, was)}}
				d.Paths[0].To, d.Paths[0].Missed = is, missed
			}
			if d.Paths = []plan.FormerPath{charges.rebound(node, d.Paths[0])}; d.Paths[0].Kbps > 0 {
				detours = joinDetour(detours, d)
			}
		}
	}
	return detours
}

// mayBeOn returns the path's other route if an edge may have its books there, and otherwise the present one.
// An edge that has missed a link's latest state may have missed earlier ones too, so it may go by either state.
func mayBeOn(path plan.Path, is []unit.LinkID, down, unheard func(unit.LinkID) bool) []unit.LinkID {
	protected := !slices.Equal(is, path.Links)
	return path.Current(func(l unit.LinkID) bool {
		if unheard(l) {
			return slices.Contains(path.Protect, l) == protected
		}
		return down(l)
	})
}

// protectionDetour returns the detour that a protected path has in a plan, without the edge's other paths.
func protectionDetour(p *plan.Plan, node unit.NodeID, path plan.Path) (_ plan.Detour, has bool) {
	for _, d := range p.DetoursOf(node) {
		for i, was := range d.Paths {
			if was.Name == path.Name && len(was.To) > 0 && (slices.Equal(was.To, path.Links) || slices.Equal(was.To, path.Protect)) {
				d.Paths = d.Paths[i : i+1]
				return d, true
			}
		}
	}
	return plan.Detour{}, false
}

// joinDetour gives an edge one detour for all of its protected paths, since a steward adds up the paths of a detour, and not its detours.
func joinDetour(all []plan.Detour, d plan.Detour) []plan.Detour {
	last := len(all) - 1
	if last < 0 || all[last].Node != d.Node || !all[last].ByProtection() {
		return append(all, d)
	}
	if all[last].Paths = append(all[last].Paths, d.Paths...); d.Since.After(all[last].Since) {
		all[last].Since = d.Since
	}
	return all
}
