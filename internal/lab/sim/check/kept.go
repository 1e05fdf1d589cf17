package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file says to whom a link's room can be owed.

// noteStranded marks the links that a process's stranded reservations want, each for its class.
func (c *Checker) noteStranded(p *process) {
	if c.Disturbed != nil && c.Disturbed() {
		c.disturbedAt = c.world.Time()
	}
	if p.view.Stranded == 0 {
		return
	}
	own, down := p.node.Plan(), p.linksDown()
	paths, isDown := own.Nodes[p.edge.id].Paths, func(l unit.LinkID) bool { return slices.Contains(down, l) }
	for page := p.node.Uses(0); ; page = p.node.Uses(page.Next) {
		for _, use := range page.Routes {
			i, follows := plan.FindPath(paths, use.Path)
			if !follows {
				continue
			}
			for _, id := range paths[i].Current(isDown) {
				if !slices.Contains(use.Links, id) {
					c.links[id].wantedAt[routes.RankOf(own, use.Class)] = c.world.Time()
				}
			}
		}
		if page.Next == 0 {
			return
		}
	}
}

// owesStranded reports whether something that goes before a request has lately been stranded for a link.
// Its own class goes first too, unless it only renews. The news of the end has to reach a steward and then the edge.
func (c *Checker) owesStranded(o *op, class, link string) bool {
	now := c.world.Time()
	lately := func(at unit.Time) bool { return at != 0 && now.Sub(max(at, c.disturbedAt)) <= 2*newsLag }
	return slices.ContainsFunc(o.decidedUnder(), func(p *plan.Plan) bool {
		before := routes.RankOf(p, class)
		if o.Op != call.Extend {
			before++
		}
		return slices.ContainsFunc(c.links[c.linkIDs[link]].wantedAt[:before], lately)
	})
}

// outlastsForecast reports whether a request may reach past the time at which a planned outage sends a link more traffic.
func (o *op) outlastsForecast(link string, now unit.Time) bool {
	until := o.latest(now)
	if o.Op == call.Modify {
		until = o.about.claim.expires
		for _, earlier := range o.about.changes { // Its answer may have been lost.
			if !earlier.void && (earlier.Op == call.Reserve || earlier.Op == call.Extend) {
				until = max(until, earlier.latest(now))
			}
		}
	}
	return slices.ContainsFunc(o.decidedUnder(), func(p *plan.Plan) bool {
		return slices.ContainsFunc(p.Links, func(l plan.Link) bool {
			return l.Forecast != nil && l.Capacity > 0 && p.ShownName(&l) == link && until > l.Forecast.At
		})
	})
}
