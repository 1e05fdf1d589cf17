package placement

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// A link-down or link-up moves a path that has a protect list, with no change of plan. So only an edge that has not heard of it,
// or has left something behind, gets a detour.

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
			if both := deciding(path); slices.ContainsFunc(both, func(l unit.LinkID) bool { return slices.Contains(links, l) }) {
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

// deciding lists the links whose states decide which route a path takes.
func deciding(p plan.Path) []unit.LinkID {
	if !isProtected(p) {
		return nil
	}
	return slices.Concat(p.Links, p.Protect)
}

// decidingFor lists those of all of a detour's paths.
func decidingFor(p *plan.Plan, d plan.Detour) (links []unit.LinkID) {
	paths := p.Nodes[d.Node].Paths
	for _, was := range d.Paths {
		if i, stays := plan.FindPath(paths, was.Name); stays {
			links = append(links, deciding(paths[i])...)
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// links are those whose books have been read.
func (b Books) links(p *plan.Plan) map[unit.LinkID]*view.Link {
	links := map[unit.LinkID]*view.Link{}
	for id, books := range b {
		for i := 0; b.read(p, unit.StewardID(id)) && i < len(books.Links); i++ {
			links[books.Links[i].Link] = &books.Links[i]
		}
	}
	return links
}

// restated gives some detours the latest states, and dates those anew for which that is news, since their edges may have the earlier plan.
// Where a steward has not answered, the states that a detour has stand.
func (b Books) restated(p *plan.Plan, since plan.Rank, detours []plan.Detour) []plan.Detour {
	links := b.links(p)
	for i, d := range detours {
		var states []plan.Declaration
		for _, l := range decidingFor(p, d) {
			had, has := d.StateIn(p, l)
			state := had
			if b.read(p, p.Links[l].Steward) {
				state = plan.Declaration{Link: l, Reuses: p.Links[l].Reuses}
				if links[l] != nil && links[l].Reuses == state.Reuses { // Otherwise the link is new, though its number may not be.
					state.Down, state.At = links[l].Down, links[l].DeclaredAt
				}
			} else if !has {
				continue
			}
			if states = append(states, state); !has || state != had {
				detours[i].Since = since
			}
		}
		detours[i].States = states
	}
	return detours
}

// protections gives each edge one detour, for the protected paths on whose other route it may have its books.
// Where a steward of a path has not answered, the copy that the path has stands.
func (b Books) protections(p *plan.Plan, since plan.Rank) (detours []plan.Detour) {
	links, charges, edges := b.links(p), b.charges(p), b.progress(p)
	down := func(l unit.LinkID) bool { return links[l] != nil && links[l].Down }
	unread := func(l unit.LinkID) bool { return links[l] == nil }
	for node := range unit.NodeID(len(p.Nodes)) {
		unheard := func(l unit.LinkID) bool { return links[l] != nil && slices.Contains(links[l].Unheard, node) }
		d := plan.Detour{Node: node, Since: since, ByProtection: true}
		for _, had := range p.DetoursOf(node) {
			if had.ByProtection && !had.Since.After(p.Rank()) {
				d = had
			}
		}
		var copies []plan.FormerPath
		for _, path := range p.Nodes[node].Paths {
			is := path.Current(down)
			was := mayBeOn(path, is, down, unheard)
			had := slices.IndexFunc(d.Paths, func(f plan.FormerPath) bool { return f.Name == path.Name })
			switch {
			case had >= 0 && slices.ContainsFunc(deciding(path), unread):
				copies = append(copies, d.Paths[had])
			case slices.Equal(was, is) || slices.ContainsFunc(is, down):
			case had >= 0 && slices.Equal(d.Paths[had].Links, was):
				copies = append(copies, d.Paths[had])
			default:
				copies = append(copies, p.WhollyBooked(path.Name, was))
			}
		}
		if d.Paths = b.reboundAll(p, charges, d, copies, edges[node]); len(d.Paths) > 0 {
			detours = append(detours, d)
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
