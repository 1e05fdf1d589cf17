package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// charge is the bandwidth that a reservation takes.
type charge struct {
	route        []unit.LinkID
	rate         unit.Kbps
	class, group string
}

// load is bandwidth by class. Each entry includes all later classes, so the first is the whole.
type load [plan.MaxClasses]unit.Kbps

// recount brings a claim's share of the links' live totals up to date.
func (c *Checker) recount(r *reservation) {
	switch {
	case r.claim == nil:
	case r.unvouched, slices.ContainsFunc(r.changedBy, func(o *op) bool { return !o.void }):
		c.count(r.in.edge, r.claim, charge{})
	default:
		c.count(r.in.edge, r.claim, c.sure(r))
	}
}

func (c *Checker) recountAt(r *reservation, expiry unit.Time) {
	c.world.After(expiry.Sub(c.world.Time()), func() { c.recount(r) })
}

// sure is what a claim takes at least. A change that has not been answered may have been made, so only what holds either way counts.
func (c *Checker) sure(r *reservation) charge {
	k := r.claim
	if r.released || r.mayBe(call.Release, anyTurn) || c.world.Time() >= k.expires {
		return charge{}
	}
	sure := k.charge
	sure.within(c.routesSince(r.in.edge, k.path, k.plan))
	for _, o := range r.open {
		if !o.mayAct(call.Modify) {
			continue
		}
		sure.narrow(o)
		for _, to := range o.choices {
			sure.within(c.routesSince(r.in.edge, to.path, o.takenUnder))
		}
	}
	return sure
}

// narrow lowers a charge to what it is at least, whichever choice of a Modify is granted.
func (ch *charge) narrow(o *op) {
	for _, to := range o.choices {
		if to.rate > 0 {
			ch.rate = min(ch.rate, to.rate)
		}
		if ch.within(to.routes); to.group != "" && to.group != ch.group || o.LeaveGroup {
			ch.rate = 0
		}
	}
}

// within keeps only the links that lie on every one of the routes.
func (ch *charge) within(routes [][]unit.LinkID) {
	for _, route := range routes {
		off := func(l unit.LinkID) bool { return !slices.Contains(route, l) }
		if len(route) > 0 && slices.ContainsFunc(ch.route, off) {
			ch.route = slices.DeleteFunc(slices.Clone(ch.route), off)
		}
	}
}

func (c *Checker) recountAll() {
	for _, e := range c.edges {
		for _, in := range e.incarnations {
			for _, r := range in.order {
				c.recount(r)
			}
		}
	}
}

// count makes a claim count as the given charge, in place of whatever it counted as.
func (c *Checker) count(e *edge, k *claim, now charge) {
	for _, l := range k.counted.route {
		s := c.links[l].stake(e.id)
		if group := k.counted.group; group != "" {
			c.regroup(s, group, slices.DeleteFunc(s.groups[group].members, func(other *claim) bool { return other == k }))
		} else {
			s.live.add(k.load, -1)
			delete(s.claims, k)
		}
	}
	k.counted, k.load = now, c.loadOf(&now)
	for _, l := range now.route {
		s := c.links[l].stake(e.id)
		if now.group != "" {
			c.regroup(s, now.group, append(s.groups[now.group].members, k))
		} else {
			s.join(k)
		}
		s.reach, s.changed, c.links[l].changed = max(s.reach, k.expires), true, true
	}
}

func (s *stake) join(k *claim) {
	if s.claims == nil {
		s.claims = map[*claim]struct{}{}
	}
	s.claims[k] = struct{}{}
	s.live.add(k.load, 1)
}

// stream is the members of one group that cross one link.
type stream struct {
	members []*claim
	load    load // the highest rate among them, by class
}

func (c *Checker) regroup(s *stake, group string, members []*claim) {
	now := stream{members: members}
	for _, k := range members {
		now.load = now.load.atLeast(k.load)
	}
	if s.groups == nil {
		s.groups = map[string]stream{}
	}
	s.live.add(s.groups[group].load, -1)
	s.live.add(now.load, 1)
	s.groups[group] = now
}

// loadOf counts a reservation with no class as the last of any classes that a plan may come to have.
// The checker does not follow other changes to their list.
func (c *Checker) loadOf(ch *charge) (l load) {
	place, known := c.plan.ClassNamed(ch.class)
	if !known || ch.class == "" {
		place = len(l) - 1
	}
	for class := range place + 1 {
		l[class] = ch.rate
	}
	return l
}

func (l *load) add(other load, sign unit.Kbps) {
	for class, rate := range other {
		l[class] += sign * rate
	}
}

func (l load) atLeast(other load) load {
	for class, rate := range other {
		l[class] = max(l[class], rate)
	}
	return l
}
