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
	c.checkOvertaken(o, a)
	c.checkAdvice(o, a)
	// Unavailable is also what an edge says of a change that is waiting on a stalled disk.
	o.saved, o.void = o.process.savedBy(), a.Outcome != call.OK && a.Outcome != call.Unavailable
	if a.Outcome == call.OK || a.Outcome == call.NotFound || a.Outcome == call.Ended {
		o.process.answered = max(o.process.answered, o.order)
		c.checkRegistered(o)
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
	settled := a.Outcome != call.Unavailable
	if o.Op == call.Ensure {
		settled = c.ensured(o, a)
	} else {
		c.weigh(o, a)
	}
	c.checkTail(o, a)
	if settled && !o.endedNamed {
		r.open = slices.DeleteFunc(r.open, func(other *op) bool { return other == o })
	}
	c.recount(r)
	for _, twin := range r.keptTwins() {
		c.recount(twin)
	}
	if !claimsNothing(a) {
		r.keepVersion(o.process)
	}
}

// weigh holds the answer to any other request than an Ensure against its id's record.
func (c *Checker) weigh(o *op, a *call.Answer) {
	r := o.about
	switch a.Outcome {
	case call.OK:
		c.succeeded(o, a)
	case call.NotFound, call.Ended:
		if a.Outcome == call.Ended || !o.namesAnother() {
			c.absent(o, r)
		}
	case call.Exists:
		if r.terms != nil && r.terms.order < o.order && sameTerms(r.terms, o) {
			c.Fail(RepeatDiffers, "n%d calls a repeat of %s other terms", o.edge.id, r.id)
		}
	case call.Rejected:
		c.rejected(o, a)
	case call.MaybeLost:
		if c.Counts.Doubts++; !o.namesUnknown() {
			c.missing(o, r, "is in doubt")
		}
	case call.Frozen:
		if !slices.ContainsFunc(o.decidedUnder(), r.onFormerLink) {
			c.Fail(EndedEarly, "%s on n%d cannot be changed, though its links are on the edge's paths", r.id, o.edge.id)
		}
	}
}

// rejected checks that a rejected Reserve holds nothing. Only a rejection that says so leaves earlier
// attempts open, and a live id gets that only from an edge that cannot confirm it.
func (c *Checker) rejected(o *op, a *call.Answer) {
	c.Counts.Rejects++
	c.checkGaveWay(o, a)
	switch {
	case o.Op != call.Reserve:
	case !a.EarlierMayBeLive():
		c.denied(o, o.about, "is rejected when repeated")
		for _, earlier := range o.about.open {
			earlier.refused = earlier.refused || earlier.ticket < o.ticket && earlier.process == o.process
		}
	case a.EdgeTime != 0:
		c.checkBlind(o, a)
	case o.in.broke && (o.mayDoubt() || o.overdrawn):
	case o.ready && !o.catchingUp() && !o.edge.forfeited:
		c.missing(o, o.about, "is rejected when repeated")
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
	return r.claim != nil && (slices.ContainsFunc(r.claim.routes, former) || slices.ContainsFunc(r.in.edge.everyRoute(r.claim.path), former))
}

func sameTerms(a, b *op) bool {
	x, y := a.Request, b.Request
	for _, r := range []*call.Request{&x, &y} {
		r.Wait, r.Selective, r.Made = 0, false, 0
	}
	return reflect.DeepEqual(x, y)
}

func (c *Checker) succeeded(o *op, a *call.Answer) {
	r := o.about
	switch o.Op {
	case call.Release:
		c.Counts.Releases++
		if o.Sequence != 0 && !r.releasedInOrder(o) {
			return
		}
		c.releaseLost(o)
		if o.endedNamed = o.mayMissHolder(); o.endedNamed || o.sparesHolder() {
			return
		}
		r.released = true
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
	if admits(o) && a.Reservation.Unconfirmed {
		c.Fail(Overdrawn, "n%d admits %s, and does not confirm it", o.edge.id, r.id)
	}
	if c.present(o, r, &a.Reservation); o.Op == call.Reserve && o.Revision == 0 {
		if c.checkLateCopy(o); r.terms == nil {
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
	c.gone(o, r)
	c.checkDenial(o, r, "reads as ended")
}

// gone handles an answer that says the id is not live in the edge's own log.
func (c *Checker) gone(o *op, r *reservation) {
	c.missing(o, r, "reads as ended")
	if r.claim != nil && r.claim.first < o.order {
		r.released = r.released || r.mayBe(call.Release, o.order)
		r.end(o)
	}
}

// denied is missing for an answer that speaks for earlier incarnations too.
func (c *Checker) denied(o *op, r *reservation, how string) {
	c.missing(o, r, how)
	c.checkDenial(o, r, how)
}

// missing fails if the id had to be live when o was decided.
func (c *Checker) missing(o *op, r *reservation, how string) {
	k := r.claim
	if k == nil || k.first > o.order || o.decided.Add(Allowance) >= k.expires {
		return
	}
	if r.mayBe(call.Release, o.order) || r.released && r.ended.order < o.order || r.mayBeForfeit() {
		return
	}
	name := EndedEarly
	if o.edge.crashes > k.crashes || r.unvouched {
		name = Lost
	}
	c.Fail(name, "%s on n%d %s with %v to run", r.id, o.edge.id, how, k.expires.Sub(o.at))
}

// present handles an answer that shows the id as live.
func (c *Checker) present(o *op, r *reservation, got *call.Reservation) {
	if r.wishes.top != 0 {
		c.followWishes(o, r, got)
	}
	switch {
	case r.ended != nil && r.ended.order < o.order:
		c.Fail(Revived, "%s on n%d reads as live after request %.0f showed it ended", r.id, o.edge.id, r.ended.order)
	case r.releasedByName(o, got):
		c.Fail(Revived, "%s on n%d reads as live at revision %d after a Release that named it", r.id, o.edge.id, got.Revision)
	case o.Revision != 0 && r.isOver(got.Revision):
		c.Fail(Revived, "%s on n%d is live at revision %d, although its log has had that reservation's end", r.id, o.edge.id, got.Revision)
	case (o.knewTime || !got.Unconfirmed) && o.at.Sub(got.Expires) > Allowance+o.blind:
		c.Fail(Revived, "%s on n%d reads as live %v after its expiry", r.id, o.edge.id, o.at.Sub(got.Expires))
	case r.claim != nil && r.claim.latest > o.order: // A later answer has overtaken it.
	case r.claim == nil && r.mayBe(call.Reserve, anyTurn) && !slices.ContainsFunc(r.open, (*op).mayAdmit):
		c.Fail(RepeatDiffers, "n%d admits %s after it has rejected a repeat", o.edge.id, r.id)
	default:
		c.restate(o, r, got)
	}
}

func (o *op) mayAdmit() bool { return o.mayAct(call.Reserve) && !o.refused }

// restate checks a reservation against the changes that may have been made, and records it.
func (c *Checker) restate(o *op, r *reservation, got *call.Reservation) {
	routes := slices.DeleteFunc(c.linksShown(o, got, r), func(route []unit.LinkID) bool {
		return !c.possible(o, r, &charge{route, got.Rate, got.Class, got.Group}, got)
	})
	switch earliest, latest := c.expiryRange(o, r); {
	case got.Expires > latest || len(routes) == 0:
		c.Fail(Altered, "%s on n%d reads as %+v, which no request in its log made it", r.id, o.edge.id, *got)
		return
	case got.Expires < earliest:
		c.Fail(Shortened, "%s on n%d expires %v too soon", r.id, o.edge.id, earliest.Sub(got.Expires))
	}
	c.checkCuts(o, r, routes, got)
	c.checkRevision(o, r, got)
	if c.record(o, r, routes, got); !got.Unconfirmed {
		c.checkConfirmed(o, r)
	}
}

func (c *Checker) expiryRange(o *op, r *reservation) (earliest, latest unit.Time) {
	earliest = unit.Time(unit.Never)
	if k := r.claim; k != nil {
		earliest, latest = k.expires, k.expires
	}
	for _, change := range r.open {
		made := change.mayAct(call.Reserve) && r.claim == nil
		if change.order > o.order {
			continue
		}
		if made {
			earliest = min(earliest, change.earliest())
		}
		if made || change.mayAct(call.Extend) {
			latest = max(latest, change.latest(c.world.Time()))
		}
	}
	if o.Op == call.Extend || o.renews {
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
		made := change.mayAct(call.Reserve) && r.claim == nil
		if change.order > o.order || !made && !change.mayAct(call.Modify) {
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

// checkCuts fails if a request was given anything new on a link that the edge knew to be down.
func (c *Checker) checkCuts(o *op, r *reservation, routes [][]unit.LinkID, got *call.Reservation) {
	firstDown := func(route []unit.LinkID) int {
		return slices.IndexFunc(route, func(l unit.LinkID) bool { return slices.Contains(o.down, l) })
	}
	up := func(route []unit.LinkID) bool { return firstDown(route) < 0 }
	if slices.ContainsFunc(routes, up) || o.Wait > 0 || len(r.open) != 1 || r.open[0] != o {
		return
	}
	if k := r.claim; k == nil || got.Expires > k.expires && !c.mayWait(o, r, got) || got.Rate > k.rate {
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
	c.noteOrigin(r, got.Revision)
	made := r.claim == nil
	if made {
		c.tallyAdmit(o, route, got)
		r.claim, r.touched = &claim{first: o.order, crashes: o.edge.crashes}, true
	}
	k := r.claim
	if !got.Unconfirmed {
		r.unvouched, r.ordered, r.keptFrom, r.changedBy, k.confirmedBy = false, false, nil, nil, o.ticket
	}
	if got.Expires != k.expires {
		c.recountAt(r, got.Expires)
	}
	shown := charge{route, got.Rate, got.Class, got.Group}
	if r.in.broke && (shown.rate > k.rate || !sameLinks(route, k.route)) {
		c.mayTake(r.in, &shown)
	}
	k.charge, k.path, k.owner = shown, got.Path, got.Owner
	k.routes, k.names, k.revision = routes, slices.Clone(got.Links), got.Revision
	k.expires, k.latest, k.ticket, k.plan = got.Expires, o.order, o.ticket, o.takenUnder
	if len(routes) > 1 && !slices.Contains(c.unclear, r) {
		c.unclear = append(c.unclear, r)
	}
	// The answer settles what came of every change before it, a Release that a crash lost too.
	r.open = slices.DeleteFunc(r.open, func(change *op) bool { return change.order < o.order && change.decided != 0 })
	if c.recount(r); made {
		c.checkTraffic(o, r)
	}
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
