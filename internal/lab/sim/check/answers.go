package check

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Answered checks promise 2: that an answer agrees with all that was acknowledged before it.
func (c *Checker) Answered(t call.Ticket, a *call.Answer) {
	o := c.ops[t]
	if o == nil {
		c.Fail(BadAnswer, "request %d was answered twice", t)
		return
	}
	c.ops[t] = nil
	if o.Op == call.List {
		c.listed(o, a)
		return
	}
	r := o.about
	switch a.Outcome {
	case call.OK:
		c.succeeded(o, a)
	case call.NotFound, call.Ended:
		c.absent(o, r)
	case call.Exists:
		if r.terms != nil && r.terms.ticket < t && sameTerms(r.terms, o) {
			c.Fail(RepeatDiffers, "n%d calls a repeat of %s other terms", o.edge.id, r.id)
		}
	case call.Rejected:
		c.Counts.Rejects++
		if o.Op == call.Reserve {
			c.missing(o, r, "is rejected when repeated")
		}
	case call.MaybeLost, call.Frozen:
		if a.Outcome == call.Frozen && r.onFormerLink(o.plan) {
			break
		}
		c.Counts.Doubts++
		c.missing(o, r, "is in doubt")
		if !o.edge.lostDisk {
			c.Fail(NeedlessDoubt, "n%d never lost its disk, but says of %s: %s", o.edge.id, r.id, a.Cause)
		}
	}
	// Unavailable is also what an edge says of a change that is waiting on a stalled disk.
	if a.Outcome != call.Unavailable {
		r.open = slices.DeleteFunc(r.open, func(other *op) bool { return other == o })
	}
	c.recount(r)
}

// onFormerLink reports whether the id may be live on a link that is no longer on its edge's paths.
func (r *reservation) onFormerLink(p *plan.Plan) bool {
	former := func(l unit.LinkID) bool {
		return int(l) >= len(p.Links) || !slices.Contains(p.Links[l].Sharers, r.edge.id)
	}
	return r.claim != nil && slices.ContainsFunc(r.claim.route, former) ||
		slices.ContainsFunc(r.open, func(o *op) bool { return slices.ContainsFunc(o.route, former) })
}

func sameTerms(a, b *op) bool {
	return a.Path == b.Path && slices.Equal(a.Links, b.Links) && a.Rate == b.Rate && a.TTL == b.TTL
}

func (c *Checker) succeeded(o *op, a *call.Answer) {
	r := o.about
	switch o.Op {
	case call.Release:
		c.Counts.Releases++
		r.released = true
		r.end(o, o.at)
		return
	case call.Extend:
		c.Counts.Extends++
	case call.Modify:
		c.Counts.Modifies++
	case call.Get:
		c.Counts.Reads++
	}
	if c.present(o, r, &a.Reservation) && o.Op == call.Reserve {
		if r.terms == nil {
			r.terms = o
		} else if c.Counts.Repeats++; !sameTerms(r.terms, o) {
			c.Fail(RepeatDiffers, "n%d accepts %s again with other terms", o.edge.id, r.id)
		}
	}
}

func (r *reservation) end(o *op, at unit.Time) {
	if r.ended == nil {
		r.ended, r.endedAt = o, at
		for _, other := range r.open {
			r.endedAt = min(r.endedAt, other.at)
		}
	} else if o.ticket < r.ended.ticket {
		r.ended = o
	}
}

// absent handles an answer that says the id is not live.
func (c *Checker) absent(o *op, r *reservation) {
	c.missing(o, r, "reads as ended")
	for _, g := range r.ghosts {
		if !g.superseded && r.claim == nil && !r.mayBe(call.Reserve, o.ticket) && o.at.Add(Allowance) < g.expires {
			c.Fail(Lost, "n%d lost its disk, and says that %s has ended though it has %v to run", o.edge.id, r.id, g.expires.Sub(o.at))
		}
	}
	if r.claim != nil && r.claim.first < o.ticket {
		r.released = r.released || r.mayBe(call.Release, o.ticket)
		r.end(o, o.at)
	}
}

// missing fails if the id had to be live when o was taken.
func (c *Checker) missing(o *op, r *reservation, how string) {
	k := r.claim
	if k == nil || k.first > o.ticket || o.at.Add(Allowance) >= k.expires {
		return
	}
	if r.mayBe(call.Release, o.ticket) || r.released && r.ended.ticket < o.ticket {
		return
	}
	name := EndedEarly
	if o.edge.crashes > k.crashes {
		name = Lost
	}
	c.Fail(name, "%s on n%d %s with %v to run", r.id, o.edge.id, how, k.expires.Sub(o.at))
}

// present handles an answer that shows the id as live, and reports whether the edge vouches for it.
func (c *Checker) present(o *op, r *reservation, got *call.Reservation) bool {
	switch {
	case r.ended != nil && r.ended.ticket < o.ticket:
		c.Fail(Revived, "%s on n%d reads as live after request %d showed it ended", r.id, o.edge.id, r.ended.ticket)
	case !got.Unconfirmed && o.at.Sub(got.Expires) > Allowance+o.blind:
		c.Fail(Revived, "%s on n%d reads as live %v after its expiry", r.id, o.edge.id, o.at.Sub(got.Expires))
	case r.claim == nil && r.forgettable && got.Unconfirmed:
		// It may be the old one, restored. That is a ghost, if it is live at all.
	case r.claim == nil && r.forgettable && !r.mayBe(call.Reserve, o.ticket+1):
		c.Fail(StaleDisk, "n%d vouches for %s, which it knows only from before its disk was lost", o.edge.id, r.id)
	case r.claim != nil && r.claim.latest > o.ticket:
		return true // a later answer has overtaken it
	default:
		c.restate(o, r, got)
		return true
	}
	return false
}

// restate checks a reservation against the changes that may have been made, and records it.
func (c *Checker) restate(o *op, r *reservation, got *call.Reservation) {
	route := linksNamed(c.plan, got.Links)
	earliest, latest, rateOK, routeOK := unit.Time(unit.Never), unit.Time(0), false, false
	if k := r.claim; k != nil {
		earliest, latest, rateOK, routeOK = k.expires, k.expires, k.rate == got.Rate, sameLinks(k.route, route)
	}
	for _, change := range r.open {
		made := change.Op == call.Reserve && r.claim == nil
		if change.ticket > o.ticket {
			continue
		}
		if made {
			earliest = min(earliest, change.target().Add(-Allowance-change.blind))
		}
		if made || change.Op == call.Extend {
			latest = max(latest, change.target().Add(Allowance))
		}
		if made || change.Op == call.Modify {
			rateOK = rateOK || change.Rate == got.Rate
			routeOK = routeOK || sameLinks(change.route, route)
		}
	}
	switch {
	case o.Op == call.Extend && o.Until != 0:
		earliest = max(earliest, o.Until)
	case o.Op == call.Extend:
		earliest = max(earliest, o.target().Add(-Allowance-o.blind))
	case o.Op == call.Modify:
		rateOK = rateOK && (o.Rate == 0 || o.Rate == got.Rate)
		routeOK = routeOK && (o.route == nil || sameLinks(o.route, route))
	}
	switch {
	case got.Expires > latest || !rateOK || !routeOK:
		c.Fail(Altered, "%s on n%d reads as %+v, which no request made it", r.id, o.edge.id, *got)
	case got.Expires < earliest:
		c.Fail(Shortened, "%s on n%d expires %v too soon", r.id, o.edge.id, earliest.Sub(got.Expires))
	}
	c.record(o, r, route, got)
}

func sameLinks(a, b []unit.LinkID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(l unit.LinkID) bool { return !slices.Contains(b, l) })
}

func (c *Checker) record(o *op, r *reservation, route []unit.LinkID, got *call.Reservation) {
	if r.claim == nil {
		c.Counts.Admits++
		r.claim = &claim{first: o.ticket, crashes: o.edge.crashes}
		for _, g := range r.ghosts {
			g.superseded = true
		}
	}
	k := r.claim
	if got.Expires != k.expires {
		c.world.After(got.Expires.Sub(c.world.Time()), func() { c.recount(r) })
	}
	k.route, k.rate, k.expires, k.latest = route, got.Rate, got.Expires, o.ticket
	// The answer settles what came of every change before it, a Release that a crash lost too.
	r.open = slices.DeleteFunc(r.open, func(change *op) bool { return change.ticket < o.ticket })
	c.recount(r)
}

// listing is a List in progress, page by page, within one run.
type listing struct {
	first call.Ticket
	next  uint64
	seen  map[string]bool
}

func (c *Checker) listed(o *op, a *call.Answer) {
	if a.Outcome != call.OK {
		return
	}
	e := o.edge
	for i := range a.Page.Reservations {
		got := &a.Page.Reservations[i]
		if r := e.ids[got.ID]; r != nil {
			c.present(o, r, got)
		} else {
			c.Fail(Altered, "n%d lists %q, which nobody asked for", e.id, got.ID)
		}
	}
	if o.Cursor == 0 {
		e.listing = &listing{first: o.ticket, seen: map[string]bool{}}
	}
	l := e.listing
	if l == nil || l.next != o.Cursor || a.Page.Incomplete {
		e.listing = nil
		return
	}
	throughout := func(r *reservation) bool { return r != nil && r.claim != nil && r.claim.first < l.first }
	for _, got := range a.Page.Reservations {
		if l.seen[got.ID] && throughout(e.ids[got.ID]) {
			c.Fail(BadAnswer, "n%d lists %s twice", e.id, got.ID)
		}
		l.seen[got.ID] = true
	}
	if l.next = a.Page.Next; l.next != 0 {
		return
	}
	e.listing = nil
	for _, r := range e.order {
		if !l.seen[r.id] && (r.claim == nil || throughout(r)) {
			c.absent(o, r)
		}
	}
}
