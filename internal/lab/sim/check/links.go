package check

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// link is the record of one link.
type link struct {
	id      unit.LinkID
	stakes  []stake // by node
	limits  []limit // the capacity in force, then those ordered since
	classes load    // the highest limit that each class has ever had
	changed bool
	cut     bool // it has been declared down at some time

	// From the latest committed ledger.
	pool    unit.Kbps
	awaited bool // a refounded steward has yet to hear what some edges hold
}

// limit is a capacity, and the plan that ordered it.
type limit struct {
	version  plan.Version
	capacity unit.Kbps
}

// stake is one edge's part of a link.
type stake struct {
	live    load // by the checker's record
	groups  map[string]stream
	hands   []hand
	held    unit.Kbps // quota and fences, by the ledger
	wasHeld unit.Kbps // before the step being checked
}

// hand is what one process could still admit, by its own count.
type hand struct {
	process *process
	slack   load
	horizon unit.Time // whatever the slack can buy has expired by then
}

// need is all that the edge has promised or could promise without asking anyone.
func (s *stake) need(now unit.Time) load {
	need := s.live
	for _, h := range s.hands {
		if now < h.horizon {
			need.add(h.slack, 1)
		}
	}
	return need
}

func (l *link) stake(id unit.NodeID) *stake {
	if missing := int(id) + 1 - len(l.stakes); missing > 0 {
		l.stakes = append(l.stakes, make([]stake, missing)...)
	}
	return &l.stakes[id]
}

// ceiling is the most that may be reserved. A higher capacity counts as soon as it is ordered,
// and a lower one once the ledger has fitted under it.
func (l *link) ceiling() unit.Kbps {
	var most unit.Kbps
	for _, lim := range l.limits {
		most = max(most, lim.capacity)
	}
	return most
}

// allowClasses applies a plan's shares to each capacity that may be in force. One plan that loosens a class
// and lowers the capacity thus allows what two plans would, in that order.
func (l *link) allowClasses(p *plan.Plan) {
	with := *p
	with.Links = slices.Clone(p.Links)
	for _, lim := range l.limits {
		with.Links[l.id].Capacity = lim.capacity
		for class, most := range with.ClassLimits(l.id) {
			l.classes[class] = max(l.classes[class], most)
		}
	}
}

func (c *Checker) adopt(p *plan.Plan) {
	// Refounding the Arbiter may use a version's number again, and a ledger shows only the number.
	version := p.Version
	if c.plan != nil {
		version = max(version, c.plan.Version+1)
	}
	c.plan = p
	for i, pl := range p.Links {
		if i == len(c.links) {
			c.links = append(c.links, &link{id: unit.LinkID(i)})
		}
		l := c.links[i]
		if n := len(l.limits); n == 0 || l.limits[n-1].capacity != pl.Capacity {
			l.limits = append(l.limits, limit{version, pl.Capacity})
		}
		l.allowClasses(p)
		c.linkIDs[pl.Name] = l.id
	}
	for id, n := range p.Nodes {
		routes := c.edge(unit.NodeID(id)).routes
		for _, path := range n.Paths {
			for _, route := range [][]unit.LinkID{path.Links, path.Protect} {
				if len(route) > 0 && !(choice{routes: routes[path.Name]}).allows(route) {
					routes[path.Name] = append(routes[path.Name], route)
				}
			}
		}
	}
	if c.anyCut() { // A path may have new links to move to.
		c.recountAll()
	}
	for len(c.stewards) < len(p.Stewards) {
		c.stewards = append(c.stewards, &steward{digests: map[position]uint64{}, opened: map[unit.NodeID]unit.Time{}})
	}
}

// readSlack takes from a process's view what it could admit now.
func (c *Checker) readSlack(p *process) {
	for _, l := range c.links {
		s := l.stake(p.edge.id)
		s.hands = slices.DeleteFunc(s.hands, func(h hand) bool { return h.process == p })
	}
	if p.at(recovery.Closed, recovery.Superseded) {
		return
	}
	for i := range p.view.Accounts {
		account := &p.view.Accounts[i]
		if !account.CheckedIn {
			continue
		}
		for _, share := range account.Links {
			l := c.links[share.Link]
			s := l.stake(p.edge.id)
			s.hands, l.changed = append(s.hands, hand{p, p.slackByClass(account, share), account.Horizon}), true
		}
	}
}

// slackByClass is what a process could admit on a link, given its shares of the link's class limits.
func (p *process) slackByClass(account *view.Account, share view.Share) (slack load) {
	for class := range slack {
		slack[class] = max(share.Quota-share.Used, 0)
	}
	for _, part := range account.Limits {
		if limit := p.readPlan().Limit(part.Link); limit != nil && limit.Link == share.Link {
			for class := limit.Class; class < len(slack); class++ {
				slack[class] = min(slack[class], max(part.Quota-part.Used, 0))
			}
		}
	}
	return slack
}

// linksDown lists the links that a process knows to be down.
func (p *process) linksDown() (down []unit.LinkID) {
	for i := range p.view.Accounts {
		for _, share := range p.view.Accounts[i].Links {
			if share.Down {
				down = append(down, share.Link)
			}
		}
	}
	return down
}

func (c *Checker) checkLink(l *link) {
	now, ceiling, name := c.world.Time(), l.ceiling(), c.plan.Links[l.id].Name
	var live, need load
	var spoken unit.Kbps
	for i := range l.stakes {
		s := &l.stakes[i]
		live.add(s.live, 1)
		need.add(s.need(now), 1)
		spoken += max(s.need(now)[0], s.held)
	}
	if live[0] > ceiling {
		c.Fail(Overbooked, "%s has %d kbps live, over its %d", name, live[0], ceiling)
	}
	for class, named := range c.founding.Classes {
		if live[class] > l.classes[class] {
			c.Fail(OverLimit, "%s has %d kbps live of %s and later classes, over their %d", name, live[class], named.Name, l.classes[class])
		}
	}
	if need[0] > ceiling {
		c.Fail(OverGranted, "%s has %d kbps live or in edges' hands, over its %d", name, need[0], ceiling)
	}
	for class, named := range c.founding.Classes {
		if need[class] > l.classes[class] {
			c.Fail(OverLimit, "%s has %d kbps live or in edges' hands for %s and later classes, over their %d", name, need[class], named.Name, l.classes[class])
		}
	}
	l.changed = false
	if l.awaited && l.pool > 0 && spoken+l.pool > ceiling {
		c.Fail(EarlyReclaim, "the refounded ledger offers %d kbps of %s, but %d of its %d is taken", l.pool, name, spoken, ceiling)
	}
	for id := range l.stakes {
		s, failure := &l.stakes[id], UnbackedQuota
		if s.held < s.wasHeld {
			failure = EarlyReclaim
		}
		if s.wasHeld = s.held; !l.awaited && s.need(now)[0] > s.held {
			c.Fail(failure, "n%d has %d kbps live and %d in hand on %s, but the ledger holds %d for it",
				id, s.live[0], s.need(now)[0]-s.live[0], name, s.held)
		}
	}
}

// Live is the bandwidth of a link's live reservations.
func (c *Checker) Live(id unit.LinkID) (live unit.Kbps) {
	for _, s := range c.links[id].stakes {
		live += s.live[0]
	}
	return live
}
