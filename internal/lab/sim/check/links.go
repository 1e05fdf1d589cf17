package check

import (
	"bytes"
	"slices"

	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// This file follows how much each link can really carry. The operator widens a link before ordering a
// higher capacity, and narrows it as soon as 'headroom link' shows nothing left to drain. The same goes for a class.

// link is the record of one link.
type link struct {
	id      unit.LinkID
	stakes  []stake // by node
	books   []books // the link's own and then its limits', from the latest committed ledger
	changed bool
	cut     bool // it has been declared down at some time

	widths  []*plan.Plan // the plan whose capacity is in force, then those that have changed it since
	shares  []*plan.Plan // the same for its classes' limits
	ceiling load         // the most that may be reserved
}

func (l *link) stake(id unit.NodeID) *stake {
	if missing := int(id) + 1 - len(l.stakes); missing > 0 {
		l.stakes = append(l.stakes, make([]stake, missing)...)
	}
	return &l.stakes[id]
}

func (l *link) capacity(p *plan.Plan) unit.Kbps { return p.Links[l.id].Capacity }

// follow takes a link's terms from a new plan.
func (l *link) follow(p *plan.Plan) {
	if n := len(l.widths); n == 0 || l.capacity(l.widths[n-1]) != l.capacity(p) {
		l.widths = append(l.widths, p)
	}
	if n := len(l.shares); n == 0 || l.limits(l.shares[n-1], l.capacity(l.shares[n-1])) != l.limits(p, l.capacity(p)) {
		l.shares = append(l.shares, p)
	}
	l.setCeiling()
}

// limits applies a plan's shares to a capacity.
func (l *link) limits(p *plan.Plan, capacity unit.Kbps) (most load) {
	with := plan.Plan{Classes: p.Classes, Links: []plan.Link{{Capacity: capacity, UpTo: p.Links[l.id].UpTo}}}
	limits := with.ClassLimits(0)
	for class := range most {
		if class < len(limits) {
			capacity = limits[class]
		}
		most[class] = capacity
	}
	return most
}

// setCeiling applies every share that may be in force to every capacity that may be. One plan that
// loosens a class and lowers the capacity thus allows what two plans would, in that order.
func (l *link) setCeiling() {
	l.ceiling, l.changed = load{}, true
	for _, share := range l.shares {
		for _, width := range slices.Concat(l.widths, l.shares) {
			for class, most := range l.limits(share, l.capacity(width)) {
				l.ceiling[class] = max(l.ceiling[class], most)
			}
		}
	}
}

// width is the capacity of the real link.
func (l *link) width() (most unit.Kbps) {
	for _, p := range l.widths {
		most = max(most, l.capacity(p))
	}
	return most
}

// narrow does as an operator who reads 'headroom link' at a node with the newest plan.
func (c *Checker) narrow(v *view.Steward) {
	p := c.plan
	pending := func(books view.Link) bool { l := c.links[books.Link]; return len(l.widths) > 1 || len(l.shares) > 1 }
	if v.Generation != p.Stewards[v.Steward].Generation || !slices.ContainsFunc(v.Links, pending) {
		return
	}
	shown := operator.DescribeLinks(p, v)
	for _, books := range v.Links {
		l, linkDrained, classesDrained := c.links[books.Link], true, true // A removed link that is empty is not shown.
		for _, s := range shown {
			if s.Id == p.Links[l.id].Name {
				linkDrained, classesDrained = s.ExcessKbps == 0, len(s.DrainingClasses) == 0
			}
		}
		if !linkDrained {
			continue
		}
		before := l.width()
		if l.widths = l.widths[len(l.widths)-1:]; l.width() < before {
			c.Counts.Drains++
		}
		if classesDrained {
			l.shares = l.shares[len(l.shares)-1:]
		}
		l.setCeiling()
	}
}

// Proposed notes a plan that may come to be adopted. The first node to do that may keep only an outline of it.
func (c *Checker) Proposed(p *plan.Plan) { c.proposed = append(c.proposed, p) }

// followPlan adopts a node's plan if it is the newest.
func (c *Checker) followPlan(node unit.NodeID, p *plan.Plan) {
	if !p.Rank().After(c.plan.Rank()) {
		return
	}
	if p.Outline {
		outline := codec.Marshal(p)
		p = c.proposed[slices.IndexFunc(c.proposed, func(whole *plan.Plan) bool {
			return whole.Rank() == p.Rank() && int(node) < len(whole.Nodes) && bytes.Equal(codec.Marshal(whole.OutlineFor(node)), outline)
		})]
	}
	c.adopt(p)
}

func (c *Checker) adopt(p *plan.Plan) {
	c.plan = p
	c.noteForecasts(p)
	c.noteReroutes(p)
	for i, pl := range p.Links {
		if i == len(c.links) {
			c.links = append(c.links, &link{id: unit.LinkID(i)})
		}
		c.links[i].follow(p)
		c.links[i].cut = c.links[i].cut || pl.Out
		c.linkIDs[pl.Name] = unit.LinkID(i)
	}
	for id, n := range p.Nodes {
		c.edge(unit.NodeID(id)).notePaths(n.Paths, p.Version)
	}
	c.recountAll() // A path may have new links to move to.
	for len(c.stewards) < len(p.Stewards) {
		c.stewards = append(c.stewards, &steward{branches: map[*world.Machine]*branch{}, digests: map[position]uint64{}, opened: map[unit.NodeID]unit.Time{}})
	}
}

// linksDown lists the links that a process knows to be down: those that it says are, and those that an outage covers in the plan that it follows.
func (p *process) linksDown(newest *plan.Plan) (down []unit.LinkID) {
	for i := range p.view.Accounts {
		for _, share := range p.view.Accounts[i].Links {
			if share.Down || p.view.Plan == newest.Version && newest.IsOut(share.Link) {
				down = append(down, share.Link)
			}
		}
	}
	return down
}

// Live is the bandwidth of a link's live reservations.
func (c *Checker) Live(id unit.LinkID) (live unit.Kbps) {
	for _, s := range c.links[id].stakes {
		live += s.live[0]
	}
	return live
}
