package check

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// link is the record of one link.
type link struct {
	id      unit.LinkID
	stakes  []stake // by node
	limits  []limit // the capacity in force, then those ordered since
	changed bool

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
	live    unit.Kbps // by the checker's record
	slack   unit.Kbps // by the edge's own count
	horizon unit.Time // whatever the slack can still buy has expired by then
	held    unit.Kbps // quota and fences, by the ledger
	wasHeld unit.Kbps // before the step being checked
}

// need is all that the edge has promised or could promise without asking anyone.
func (s *stake) need(now unit.Time) unit.Kbps {
	if now < s.horizon {
		return s.live + s.slack
	}
	return s.live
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
	}
	for len(c.stewards) < len(p.Stewards) {
		c.stewards = append(c.stewards, &steward{digests: map[position]uint64{}})
	}
}

// readSlack takes from an edge's view what it could admit now.
func (c *Checker) readSlack(e *edge) {
	for _, l := range c.links {
		l.stake(e.id).horizon = 0
	}
	for i := range e.view.Accounts {
		account := &e.view.Accounts[i]
		if !account.CheckedIn {
			continue
		}
		for _, share := range account.Links {
			l := c.links[share.Link]
			s := l.stake(e.id)
			s.slack, s.horizon, l.changed = max(share.Quota-share.Used, 0), account.Horizon, true
		}
	}
}

func (c *Checker) checkLink(l *link) {
	now, ceiling, name := c.world.Time(), l.ceiling(), c.plan.Links[l.id].Name
	var live, need, spoken unit.Kbps
	for i := range l.stakes {
		s := &l.stakes[i]
		live += s.live
		need += s.need(now)
		spoken += max(s.need(now), s.held)
	}
	if live > ceiling {
		c.Fail(Overbooked, "%s has %d kbps live, over its %d", name, live, ceiling)
	}
	if need > ceiling {
		c.Fail(OverGranted, "%s has %d kbps live or in edges' hands, over its %d", name, need, ceiling)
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
		if s.wasHeld = s.held; !l.awaited && s.need(now) > s.held {
			c.Fail(failure, "n%d has %d kbps live and %d in hand on %s, but the ledger holds %d for it",
				id, s.live, s.need(now)-s.live, name, s.held)
		}
	}
}

// Live is the bandwidth of a link's live reservations.
func (c *Checker) Live(id unit.LinkID) (live unit.Kbps) {
	for _, s := range c.links[id].stakes {
		live += s.live
	}
	return live
}
