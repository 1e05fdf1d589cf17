package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// Routers send a path's traffic over the links that the newest plan gives it, wherever it is booked. This file holds each admit to that
// real traffic: of edges that are dead, cut off or slow, of reservations that are stranded, and of those that a break has forgotten.
//
// Quota from before a change can be spent until its recall arrives. So an admit is judged once its edge has been granted more of
// the link, by a leader that has the newest plan.

// dealing is a time in which one leader has dealt a steward's links under one plan.
type dealing struct {
	leader *world.Machine
	plan   plan.Version
	least  map[holding]unit.Kbps // The least that each edge has been charged since it began.
}

type holding struct {
	edge unit.NodeID
	link unit.LinkID
}

// followDealing takes a steward's latest ledger, as a machine has shown it.
func (s *steward) followDealing(m *world.Machine, v *view.Steward) {
	d := &s.dealing
	begins := d.least == nil || d.plan != v.Plan || v.Leading && d.leader != m
	if d.plan = v.Plan; v.Leading {
		d.leader = m
	}
	least := map[holding]unit.Kbps{}
	for i := range v.Links {
		for _, h := range v.Links[i].Holders {
			at := holding{h.Node, v.Links[i].Link}
			if h.Fence {
				continue
			}
			if least[at] = h.Quota; !begins {
				least[at] = min(h.Quota, d.least[at])
			}
		}
	}
	d.least = least
}

// grantedAnew reports whether a process has quota of a link that was dealt under the newest plan.
func (c *Checker) grantedAnew(p *process, link unit.LinkID) bool {
	id := c.plan.Links[link].Steward
	d := &c.stewards[id].dealing
	if d.plan != c.plan.Version || c.stewards[id].view.Generation != c.plan.Stewards[id].Generation {
		return false
	}
	return slices.ContainsFunc(p.view.Accounts, func(a view.Account) bool {
		return a.CheckedIn && slices.ContainsFunc(a.Links, func(s view.Share) bool { return s.Link == link && s.Quota > d.least[holding{p.edge.id, link}] })
	})
}

// noteGrants lists the links on which a request is judged, if it is admitted.
func (c *Checker) noteGrants(o *op) {
	if !c.rerouted || !c.plan.HasInventory() || o.plan.Rank() != c.plan.Rank() || !o.mayAct(call.Reserve) {
		return
	}
	for _, to := range o.choices {
		for _, link := range slices.Concat(to.routes...) {
			if int(link) < len(c.plan.Links) && c.grantedAnew(o.process, link) {
				o.judgedOn = append(o.judgedOn, link)
			}
		}
	}
}

// checkTraffic judges a request that has just made a reservation. A more important class comes before what has yet to move,
// and has its cushion under a limit. A group's member may add nothing.
func (c *Checker) checkTraffic(o *op, r *reservation) {
	k := r.claim
	if len(r.changes) != 1 || o.plan.Rank() != c.plan.Rank() || k.group != "" || k.counted.rate == 0 {
		return
	}
	rank := c.rankOf(k.class)
	for _, link := range k.route {
		cushioned := rank < len(c.plan.Classes)-1 && slices.ContainsFunc(c.plan.Limits, func(l plan.Limit) bool { return l.Link == link })
		if cushioned || !slices.Contains(o.judgedOn, link) {
			continue
		}
		all, moved := c.traffic(link, rank, o.ticket)
		if moved > 0 {
			c.Counts.BesideMoved++
		}
		if width := c.links[link].width(); moved > 0 && all > width {
			c.Fail(Overbooked, "n%d admits %s on %s, which then carries %d kbps, over its %d; a change of paths has sent %d of that there",
				o.edge.id, r.id, c.plan.Links[link].Name, all, width, moved)
		}
	}
}

func (c *Checker) rankOf(class string) int {
	if rank, known := c.plan.ClassNamed(class); known {
		return rank
	}
	return max(len(c.plan.Classes)-1, 0)
}

// traffic is what surely crosses a link, of the reservations that were last stated by some request. The moved part
// may be booked elsewhere, and has no class after a rank.
func (c *Checker) traffic(link unit.LinkID, rank int, by call.Ticket) (all, moved unit.Kbps) {
	for _, e := range c.edges {
		streams := map[string]unit.Kbps{}
		for _, in := range e.incarnations {
			for _, r := range in.order {
				k := r.claim
				if k == nil || k.counted.rate == 0 || k.ticket > by {
					continue
				}
				route, follows := c.realRoute(r)
				booked := slices.Contains(k.counted.route, link)
				if follows && !slices.Contains(route, link) || !booked && (!follows || c.rankOf(k.class) > rank) {
					continue
				}
				more := k.counted.rate
				if k.group != "" {
					more = max(more-streams[k.group], 0)
					streams[k.group] += more
				}
				if all += more; !booked {
					moved += more
				}
			}
		}
	}
	return all, moved
}

// realRoute returns the links that a reservation's traffic takes, if it surely follows a path. Edges count what they
// have stranded only from feature version 9 on.
func (c *Checker) realRoute(r *reservation) (_ []unit.LinkID, follows bool) {
	k, paths := r.claim, c.plan.Nodes[r.in.edge.id].Paths
	i, named := plan.FindPath(paths, k.path)
	if !named || c.mendedIn == 0 || k.plan < c.mendedIn || r.mayBe(call.Modify, anyTurn) {
		return nil, false
	}
	if slices.ContainsFunc(paths[i].Links, c.plan.IsOut) {
		return nil, true
	}
	return paths[i].Links, true
}

// noteReroutes is given each newest plan.
func (c *Checker) noteReroutes(p *plan.Plan) {
	if c.mendedIn == 0 && p.Allows(plan.MendedFeatures) {
		c.mendedIn = p.Version
	}
	c.rerouted = c.rerouted || len(p.Detours) > 0 || len(p.Outages) > 0
}
