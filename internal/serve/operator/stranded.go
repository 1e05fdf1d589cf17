package operator

import (
	"fmt"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file tells of what cuts and reroutes leave behind: edges with no path, and stranded reservations.

// markPathless finds the edges in service that have no path, or only paths that cross a link which is down.
func markPathless(p *plan.Plan, stewards []heard, edges []standing) {
	declared := map[unit.LinkID]bool{}
	for _, h := range stewards {
		if h.Books == nil {
			continue
		}
		for _, l := range h.Books.Links {
			if l.Down {
				declared[l.Link] = true
			}
		}
	}
	down := func(l unit.LinkID) bool { return declared[l] || p.IsOut(l) }
	whole := func(path plan.Path) bool { return !slices.ContainsFunc(path.Current(down), down) }
	for id := range p.Nodes {
		n := &p.Nodes[id]
		edges[id].pathless = n.State == plan.Active && n.IsEdge() && !slices.ContainsFunc(n.Paths, whole)
	}
}

// knowsStranded reports whether the edge's count is current. Reports have none until the upgrade from 0.8.0 is finished.
func (s *standing) knowsStranded(p *plan.Plan) bool {
	return s.spoke || s.accounts > 0 && !s.silent && s.Release != "" && p.Allows(plan.GrowthFeatures)
}

// sumStranded adds the edges' stranded reservations to a cluster's description.
func sumStranded(c *v1.GetClusterResponse, p *plan.Plan, edges []standing) {
	c.Stranded = new(v1.Stranded)
	for i, id := range p.Unretired() {
		switch e := &edges[id]; {
		case !p.Nodes[id].IsEdge():
		case e.knowsStranded(p):
			c.Edges[i].Stranded, c.Edges[i].StrandedKbps = uint32(e.Stranded), float64(e.StrandedRate)
			c.Stranded.Reservations += float64(e.Stranded)
			c.Stranded.Kbps += float64(e.StrandedRate)
		case !e.holdsNothing():
			c.Stranded.UnknownEdges++
		}
	}
}

// givesOnlyCount is true of an edge of 0.8.0 that has stranded reservations, since it does not know their bandwidth.
func givesOnlyCount(e *v1.EdgeSummary) bool { return e.Stranded > 0 && e.StrandedKbps == 0 }

// strandedProblem leaves out the edges that are draining, whose reservations all read as stranded since they have no paths.
func strandedProblem(c *v1.GetClusterResponse) edgeProblem {
	has := func(e *v1.EdgeSummary) bool { return e.Stranded > 0 && e.Health != v1.Health_HEALTH_DRAINING }
	count, rate := 0, unit.Kbps(0)
	for _, e := range c.Edges {
		if has(e) {
			count, rate = count+int(e.Stranded), rate+unit.Kbps(e.StrandedKbps)
		}
	}
	text := fmt.Sprintf("%d reservations are stranded", count)
	if count == 1 {
		text = "1 reservation is stranded"
	}
	if !slices.ContainsFunc(c.Edges, givesOnlyCount) {
		text += ", with " + topology.FormatCapacity(topology.RoundCapacity(rate)) + ","
	}
	return edgeProblem{
		has: has, text: text + " at these edges", critical: true, page: fibreCutPage,
		cost:   "A stranded reservation has no room on the links that its traffic now takes. Its session ends unless room comes free.",
		remedy: fixed("'headroom list --stranded' names them. Mend the link, make room on their paths' new links, or have their callers lower or release them."),
	}
}

var pathlessProblem = edgeProblem{
	has: is(v1.Health_HEALTH_NO_PATH), text: "These edges have no path, or each of their paths crosses a link that is down", cost: "They admit nothing new.", critical: true,
	remedy: fixed("Mend a link and declare it so, or apply a topology that gives them a path. 'headroom retire' removes an edge that is no longer needed."),
}
