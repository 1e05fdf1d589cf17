package check

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// op is a request that an edge has taken. An edge decides in the order in which it takes
// them, which is the order of their tickets, though it may answer in another.
type op struct {
	call.Request
	ticket call.Ticket
	at     unit.Time
	blind  time.Duration // see Checker.Blind
	edge   *edge
	plan   *plan.Plan    // the edge's, at the time
	about  *reservation  // nil for List
	route  []unit.LinkID // that it names, if it names one that the edge knows
}

// target is the expiry that a Reserve or an Extend asks for.
func (o *op) target() unit.Time {
	if o.Until != 0 {
		return o.Until
	}
	return o.at.Add(o.TTL)
}

// claim is an acknowledged admit, as last stated.
type claim struct {
	route   []unit.LinkID
	rate    unit.Kbps
	expires unit.Time
	first   call.Ticket // the earliest request whose answer showed it
	latest  call.Ticket
	crashes int // of its edge, when it was first shown

	counted     []unit.LinkID // where it now counts as live
	countedRate unit.Kbps
}

// ghost is a claim whose edge has since lost its disk. The edge need not know of it, but its
// bandwidth must stay held, and nobody may say that it has ended.
type ghost struct {
	claim
	superseded bool // its id may have been admitted afresh
}

// reservation is all that is known of one id on one edge.
type reservation struct {
	id    string
	edge  *edge
	claim *claim
	terms *op   // a Reserve that was answered OK
	open  []*op // changes that may or may not have been made

	ended    *op // the first request whose answer showed that it had ended
	released bool
	endedAt  unit.Time // no later than it ended

	ghosts []*ghost
	// forgettable is set once the edge may rightly have no record of the id's past.
	forgettable bool
}

func (r *reservation) mayBe(kind call.Op, before call.Ticket) bool {
	return slices.ContainsFunc(r.open, func(o *op) bool { return o.Op == kind && o.ticket < before })
}

const anyTicket = ^call.Ticket(0)

// Submitted notes that an edge, whose plan is p, is taking a request, and returns its ticket.
func (c *Checker) Submitted(id unit.NodeID, p *plan.Plan, req call.Request) call.Ticket {
	e := c.edge(id)
	o := &op{Request: req, ticket: call.Ticket(len(c.ops)), at: c.world.Time(), edge: e, plan: p}
	c.ops = append(c.ops, o)
	if c.Blind != nil {
		o.blind = c.Blind(id)
	}
	if req.Op == call.List {
		return o.ticket
	}
	r := e.ids[req.ID]
	if r == nil {
		r = &reservation{id: req.ID, edge: e}
		e.ids[req.ID], e.order = r, append(e.order, r)
	}
	o.about, o.route = r, routeOf(p, id, &req)
	switch req.Op {
	case call.Get:
		return o.ticket
	case call.Reserve:
		if r.deadLongEnough(o.at) {
			c.forget(r)
		}
	case call.Release:
		c.dropGhosts(r)
	}
	r.open = append(r.open, o)
	c.recount(r)
	return o.ticket
}

// deadLongEnough reports whether the id may have been dead for so long that it can be used again.
func (r *reservation) deadLongEnough(now unit.Time) bool {
	since := now
	if r.ended != nil {
		since = r.endedAt
	}
	if r.claim != nil {
		since = min(since, r.claim.expires)
	}
	for _, o := range r.open {
		if o.Op == call.Release {
			since = min(since, o.at)
		}
	}
	return now.Sub(since) > call.DeadTime-2*Allowance
}

func routeOf(p *plan.Plan, id unit.NodeID, req *call.Request) []unit.LinkID {
	for _, path := range p.Nodes[id].Paths {
		if path.Name == req.Path {
			return path.Links
		}
	}
	return linksNamed(p, req.Links)
}

func linksNamed(p *plan.Plan, names []string) []unit.LinkID {
	var route []unit.LinkID
	for _, name := range names {
		if i := slices.IndexFunc(p.Links, func(l plan.Link) bool { return l.Name == name }); i >= 0 {
			route = append(route, unit.LinkID(i))
		}
	}
	return route
}

// LostDisk notes that a node that is down has lost its edge log, or has an old one.
func (c *Checker) LostDisk(id unit.NodeID) {
	e := c.edge(id)
	e.lostDisk = true
	for _, r := range e.order {
		c.forget(r)
	}
}

// forget starts an id's record afresh, keeping its claim as a ghost if that is live.
func (c *Checker) forget(r *reservation) {
	if k := r.claim; k != nil && k.counted != nil {
		g := &ghost{claim: *k}
		k.counted = nil
		r.ghosts = append(r.ghosts, g)
		c.world.After(k.expires.Sub(c.world.Time()), func() { c.count(r.edge, &g.claim, nil, 0) })
	}
	for _, g := range r.ghosts {
		g.superseded = g.superseded || r.mayBe(call.Reserve, anyTicket) && r.claim == nil
	}
	*r = reservation{id: r.id, edge: r.edge, ghosts: r.ghosts, forgettable: true}
}

func (c *Checker) dropGhosts(r *reservation) {
	for _, g := range r.ghosts {
		c.count(r.edge, &g.claim, nil, 0)
	}
	r.ghosts = nil
}

// Attested notes that an operator has torn down every reservation that an edge acknowledged
// before it last lost its disk, as ending a fence requires.
func (c *Checker) Attested(id unit.NodeID) {
	for _, r := range c.edge(id).order {
		c.dropGhosts(r)
	}
}

// recount brings a claim's share of the links' live totals up to date. A change that has not
// been answered may have been made, so only what holds either way counts.
func (c *Checker) recount(r *reservation) {
	k := r.claim
	if k == nil {
		return
	}
	route, rate := k.route, k.rate
	for _, o := range r.open {
		if o.Op == call.Modify && o.Rate > 0 {
			rate = min(rate, o.Rate)
		}
		if o.Op == call.Modify && o.route != nil {
			route = slices.DeleteFunc(slices.Clone(route), func(l unit.LinkID) bool { return !slices.Contains(o.route, l) })
		}
	}
	if r.released || r.mayBe(call.Release, anyTicket) || c.world.Time() >= k.expires {
		route = nil
	}
	c.count(r.edge, k, route, rate)
}

func (c *Checker) count(e *edge, k *claim, route []unit.LinkID, rate unit.Kbps) {
	for _, l := range k.counted {
		c.links[l].stake(e.id).live -= k.countedRate
	}
	for _, l := range route {
		c.links[l].stake(e.id).live += rate
		c.links[l].changed = true
	}
	k.counted, k.countedRate = route, rate
}
