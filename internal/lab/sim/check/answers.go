package check

import (
	"reflect"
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
	c.settle(o, a.Waited)
	if a.Outcome == call.OK || a.Outcome == call.NotFound || a.Outcome == call.Ended {
		o.process.answered = max(o.process.answered, o.order)
	}
	r := o.about
	switch {
	case o.Op == call.List:
		c.listed(o, a)
		return
	case o.Op == call.ListEvents:
		c.eventsListed(o, a)
		return
	case a.Waited:
		c.Counts.Waits++
	}
	switch a.Outcome {
	case call.OK:
		c.succeeded(o, a)
	case call.NotFound, call.Ended:
		if a.Outcome == call.Ended || !o.namesAnother() {
			c.absent(o, r)
		}
	case call.Exists:
		if r.terms != nil && r.terms.order < o.order && sameTerms(r.terms, o) && !o.unsure {
			c.Fail(RepeatDiffers, "n%d calls a repeat of %s other terms", o.edge.id, r.id)
		}
	case call.Rejected:
		c.rejected(o, a)
	case call.MaybeLost, call.Frozen:
		c.doubted(o, a)
	}
	// Unavailable is also what an edge says of a change that is waiting on a stalled disk.
	if a.Outcome != call.Unavailable && !o.endedNamed {
		r.open = slices.DeleteFunc(r.open, func(other *op) bool { return other == o })
	}
	c.recount(r)
}

// rejected checks that a rejected Reserve holds nothing. Only the reason CatchingUp says nothing
// of earlier attempts, and it is the only one that an edge in doubt may give.
func (c *Checker) rejected(o *op, a *call.Answer) {
	c.Counts.Rejects++
	switch {
	case o.Op != call.Reserve:
	case a.Reason != call.CatchingUp:
		c.denied(o, o.about, "is rejected when repeated")
		for _, earlier := range o.about.open {
			earlier.refused = earlier.refused || earlier.ticket < o.ticket && earlier.process == o.process
		}
	case !o.unsure:
		c.missing(o, o.about, "is rejected when repeated")
	}
}

// doubted checks an answer that is rightly given only in doubt, or for a link that has left the edge's paths.
func (c *Checker) doubted(o *op, a *call.Answer) {
	r := o.about
	if a.Outcome == call.Frozen && slices.ContainsFunc(o.decidedUnder(), r.mayBeFrozen) {
		return
	}
	c.Counts.Doubts++
	if o.Op == call.Get {
		c.checkNotRestored(o, r)
	}
	if !o.unsure && (a.Outcome != call.MaybeLost || !o.namesLostHolder()) {
		c.missing(o, r, "is in doubt")
	}
	if !o.edge.excused {
		c.Fail(NeedlessDoubt, "n%d never lost its disk, but says of %s: %s", o.edge.id, r.id, a.Cause)
	}
}

// decidedUnder lists the plans under which a request may have been decided.
func (o *op) decidedUnder() []*plan.Plan {
	if !o.waited {
		return []*plan.Plan{o.plan}
	}
	o.process.readPlan()
	return o.process.plans[slices.Index(o.process.plans, o.plan):]
}

// mayBeFrozen is onFormerLink for a reservation that may have been restored from another incarnation.
func (r *reservation) mayBeFrozen(p *plan.Plan) bool {
	return r.onFormerLink(p) || r.claim == nil && slices.ContainsFunc(r.namesakes(), func(other *reservation) bool { return other.onFormerLink(p) })
}

// onFormerLink reports whether the id may be live on a link that is no longer on its edge's paths.
func (r *reservation) onFormerLink(p *plan.Plan) bool {
	former := func(route []unit.LinkID) bool {
		return slices.ContainsFunc(route, func(l unit.LinkID) bool {
			return int(l) >= len(p.Links) || !slices.Contains(p.Links[l].Sharers, r.in.edge.id)
		})
	}
	for _, o := range r.open {
		if slices.ContainsFunc(o.choices, func(ch choice) bool { return slices.ContainsFunc(ch.routes, former) }) {
			return true
		}
	}
	return r.tornDown || r.claim != nil && (slices.ContainsFunc(r.claim.routes, former) || slices.ContainsFunc(r.in.edge.everyRoute(r.claim.path), former))
}

func sameTerms(a, b *op) bool {
	x, y := a.Request, b.Request
	x.Wait, y.Wait = 0, 0
	return reflect.DeepEqual(x, y)
}

func (c *Checker) succeeded(o *op, a *call.Answer) {
	r := o.about
	switch o.Op {
	case call.Release:
		c.Counts.Releases++
		if o.endedNamed = o.mayMissHolder(); o.endedNamed || o.sparesHolder() {
			return
		}
		if !r.released {
			r.released, r.changed, r.changedBy = true, o.process.stamp(), o.ticket
		}
		r.end(o)
		return
	case call.Extend:
		c.Counts.Extends++
		c.checkExtended(o, &a.Reservation)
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

func (r *reservation) end(o *op) {
	if r.ended == nil {
		r.ended, r.endedAt = o, o.at
		for _, other := range r.open {
			r.endedAt = min(r.endedAt, other.at)
		}
	} else if o.order < r.ended.order {
		r.ended = o
	}
}

// absent handles an answer that says the id is not live.
func (c *Checker) absent(o *op, r *reservation) {
	c.denied(o, r, "reads as ended")
	if r.claim != nil && r.claim.first < o.order {
		r.released = r.released || r.mayBe(call.Release, o.order)
		r.end(o)
	}
}

// denied is missing for an answer that speaks for earlier incarnations too.
func (c *Checker) denied(o *op, r *reservation, how string) {
	c.missing(o, r, how)
	if k := r.inherited(o); k != nil {
		c.Fail(Lost, "%s on n%d %s, though an earlier incarnation admitted it and it has %v to run", r.id, o.edge.id, how, k.expires.Sub(o.at))
	}
}

// missing fails if the id had to be live when o was decided.
func (c *Checker) missing(o *op, r *reservation, how string) {
	k := r.claim
	if k == nil || k.first > o.order || o.decided.Add(Allowance) >= k.expires {
		return
	}
	if r.mayBe(call.Release, o.order) || r.released && r.ended.order < o.order {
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
	known := r.claim != nil || r.in.number == 0 && !r.tornDown
	switch {
	case got.Unconfirmed && o.unsure:
		// It may come from an old disk, as the edge has said.
	case r.ended != nil && r.ended.order < o.order:
		c.Fail(Revived, "%s on n%d reads as live after request %.0f showed it ended", r.id, o.edge.id, r.ended.order)
	case r.releasedByName(o, got):
		c.Fail(Revived, "%s on n%d reads as live at revision %d after a Release that named it", r.id, o.edge.id, got.Revision)
	case !got.Unconfirmed && o.at.Sub(got.Expires) > Allowance+o.blind:
		c.Fail(Revived, "%s on n%d reads as live %v after its expiry", r.id, o.edge.id, o.at.Sub(got.Expires))
	case got.Unconfirmed && (!known || r.claim == nil && (r.reused || len(r.namesakes()) > 0 && !r.mayBe(call.Reserve, anyTurn))):
		c.checkRestored(o, r, got) // It may be one that was restored, which the record of its own incarnation counts.
		c.countLengthened(o, r, got)
	case r.claim != nil && r.claim.latest > o.order:
		return true // A later answer has overtaken it.
	case !known && (r.tornDown || len(r.namesakes()) > 0 && (r.renewed || r.in.kept)):
		c.takeOver(o, r, got)
	case !known && !r.mayBe(call.Reserve, o.order+1):
		c.Fail(StaleDisk, "n%d vouches for %s, which it knows only from an earlier incarnation", o.edge.id, r.id)
	case r.claim == nil && r.mayBe(call.Reserve, anyTurn) && !slices.ContainsFunc(r.open, (*op).mayAdmit):
		c.Fail(RepeatDiffers, "n%d admits %s after it has rejected a repeat", o.edge.id, r.id)
	default:
		c.restate(o, r, got)
		return true
	}
	return false
}

func (o *op) mayAdmit() bool { return o.Op == call.Reserve && !o.refused }

// takeOver records a reservation that an incarnation has made its own, on the terms that it states.
func (c *Checker) takeOver(o *op, r *reservation, got *call.Reservation) {
	switch {
	case o.Op == call.Extend && got.Expires < o.earliest():
		c.Fail(Shortened, "%s on n%d is renewed for %v too little", r.id, o.edge.id, o.earliest().Sub(got.Expires))
	case r.tornDown:
	case r.in.kept:
		c.Counts.Kept++
	default:
		c.Counts.Renewed++
	}
	c.record(o, r, c.linksShown(o, got, append(r.namesakes(), r)...), got)
	r.claim.carried = o.Op != call.Extend || got.Expires >= o.latest(c.world.Time())
}

// restate checks a reservation against the changes that may have been made, and records it.
func (c *Checker) restate(o *op, r *reservation, got *call.Reservation) {
	routes := slices.DeleteFunc(c.linksShown(o, got, r), func(route []unit.LinkID) bool {
		return !c.possible(o, r, &charge{route, got.Rate, got.Class, got.Group}, got)
	})
	earliest, latest := c.expiryRange(o, r)
	var elsewhere grants
	if got.Expires > latest {
		elsewhere = c.grantedElsewhere(o, r, got)
	}
	late := len(elsewhere) > 0
	switch {
	case got.Expires > latest && !late || len(routes) == 0:
		c.Fail(Altered, "%s on n%d reads as %+v, which no request made it", r.id, o.edge.id, *got)
		return
	case got.Expires < earliest:
		c.Fail(Shortened, "%s on n%d expires %v too soon", r.id, o.edge.id, earliest.Sub(got.Expires))
	}
	c.checkCuts(o, r, routes, got, late)
	c.checkRevision(o, r, got)
	if got.Unconfirmed && elsewhere.cover(sharedLinks(routes), got) { // It may have lapsed and been restored, and the other incarnation's record counts it.
		return
	}
	if k := r.claim; k != nil && !late && got.Expires != k.expires {
		k.carried = false
	}
	c.record(o, r, routes, got)
}

func (c *Checker) expiryRange(o *op, r *reservation) (earliest, latest unit.Time) {
	earliest = unit.Time(unit.Never)
	if k := r.claim; k != nil {
		earliest, latest = k.expires, k.expires
	}
	for _, change := range r.open {
		made := change.Op == call.Reserve && r.claim == nil
		if change.order > o.order {
			continue
		}
		if made {
			earliest = min(earliest, change.earliest())
		}
		if made || change.Op == call.Extend {
			latest = max(latest, change.latest(c.world.Time()))
		}
	}
	if o.Op == call.Extend {
		earliest = max(earliest, o.earliest())
	}
	return earliest, latest
}

// possible reports whether each of a reservation's terms is as it was last stated, or as some
// request may have made it. The answer to a Modify must also be one of its own choices.
func (c *Checker) possible(o *op, r *reservation, shown *charge, got *call.Reservation) bool {
	var rate, route, group, rest bool
	if k := r.claim; k != nil {
		rate, route, group = k.rate == shown.rate, choice{routes: k.routes}.allows(shown.route), k.group == shown.group
		rest = c.sameClass(k.class, shown.class) && k.owner == got.Owner
	}
	for _, change := range r.open {
		made := change.Op == call.Reserve && r.claim == nil
		if change.order > o.order || !made && change.Op != call.Modify {
			continue
		}
		rest = rest || made && c.sameClass(change.Class, shown.class) && change.Owner == got.Owner
		for _, ch := range change.choices {
			rate, route = rate || ch.rate == shown.rate, route || ch.allows(shown.route)
			group = group || ch.group == shown.group && (made || ch.group != "" || change.LeaveGroup)
		}
	}
	if !route && got.Path != "" {
		if route = (choice{routes: c.routesSince(r.in.edge, got.Path, r.planSince(o))}).allows(shown.route); route {
			c.Counts.Moves++
		}
	}
	granted := o.Op != call.Modify || slices.ContainsFunc(o.choices, func(ch choice) bool {
		return o.fits(ch, got) && (ch.routes == nil || ch.allows(shown.route) || c.mayStayOn(o, ch, got, shown.route))
	})
	return rate && route && group && rest && granted
}

// fits reports whether a choice of a Modify gives the rate and the group of an answer.
func (o *op) fits(ch choice, got *call.Reservation) bool {
	return (ch.rate == 0 || ch.rate == got.Rate) && (ch.group == got.Group || ch.group == "" && !o.LeaveGroup)
}

func (ch choice) allows(route []unit.LinkID) bool {
	return slices.ContainsFunc(ch.routes, func(allowed []unit.LinkID) bool { return sameLinks(allowed, route) })
}

// checkCuts fails if a request was given anything new on a link that the edge knew to be down. An expiry that a late copy brought is not new.
func (c *Checker) checkCuts(o *op, r *reservation, routes [][]unit.LinkID, got *call.Reservation, late bool) {
	firstDown := func(route []unit.LinkID) int {
		return slices.IndexFunc(route, func(l unit.LinkID) bool { return slices.Contains(o.down, l) })
	}
	up := func(route []unit.LinkID) bool { return firstDown(route) < 0 }
	if slices.ContainsFunc(routes, up) || o.Wait > 0 || len(r.open) != 1 || r.open[0] != o {
		return
	}
	if k := r.claim; k == nil || got.Expires > k.expires && !late || got.Rate > k.rate {
		c.Fail(AdmittedOnCut, "n%d knows that %s is down, but grants %s on it", o.edge.id, got.Links[firstDown(routes[0])], r.id)
	}
}

// sameClass allows for a reservation that was made without a class, which shows its plan's last one.
// An edge may show that name a step before the checker has seen the plan.
func (c *Checker) sameClass(a, b string) bool {
	notEarlier := func(name string) bool {
		place, known := c.plan.ClassNamed(name)
		return !known || place >= len(c.plan.Classes)-1
	}
	return a == b || a == "" && notEarlier(b) || b == "" && notEarlier(a)
}

func sameLinks(a, b []unit.LinkID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(l unit.LinkID) bool { return !slices.Contains(b, l) })
}

func (c *Checker) record(o *op, r *reservation, routes [][]unit.LinkID, got *call.Reservation) {
	route := sharedLinks(routes)
	if r.claim == nil {
		c.tallyAdmit(o, route, got)
		r.claim, r.touched, r.tornDown = &claim{first: o.order, crashes: o.edge.crashes}, true, false
		c.dropKept(r)
	}
	k := r.claim
	if got.Expires != k.expires || got.Rate != k.rate || got.Group != k.group {
		r.changed, r.changedBy = o.process.stamp(), o.ticket
	}
	if got.Expires != k.expires {
		c.world.After(got.Expires.Sub(c.world.Time()), func() { c.recount(r) })
	}
	k.charge, k.path, k.owner = charge{route, got.Rate, got.Class, got.Group}, got.Path, got.Owner
	k.routes, k.names, k.revision = routes, slices.Clone(got.Links), got.Revision
	k.expires, k.latest, k.ticket, k.plan = got.Expires, o.order, o.ticket, o.takenUnder
	k.noteGrant()
	if len(routes) > 1 && !slices.Contains(c.unclear, r) {
		c.unclear = append(c.unclear, r)
	}
	// The answer settles what came of every change before it, a Release that a crash lost too.
	r.open = slices.DeleteFunc(r.open, func(change *op) bool { return change.order < o.order && change.decided != 0 })
	c.recount(r)
}

func (c *Checker) tallyAdmit(o *op, route []unit.LinkID, got *call.Reservation) {
	c.Counts.Admits++
	if len(route) > 0 && len(c.links[route[0]].stake(o.edge.id).groups[got.Group].members) > 0 {
		c.Counts.Joins++
	}
	if o.Op == call.Reserve && len(o.choices) > 1 && o.choices[0].rate != got.Rate {
		c.Counts.Fallbacks++
	}
}
