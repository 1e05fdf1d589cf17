package edge

import (
	"github.com/zeebo/xxh3"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
)

// This file holds the handlers of the requests that change reservations.

var (
	done   = call.Answer{Outcome: call.OK}
	ended  = call.Answer{Outcome: call.Ended, Cause: "this id has been released or has expired; use a new id"}
	exists = call.Answer{Outcome: call.Exists, Cause: "this id is reserved with other terms"}
)

// fingerprint identifies what a Reserve asked for, so that its repeats can be told from other
// requests. Logs hold fingerprints, so that of any given request must never change.
func fingerprint(r *call.Request) uint64 {
	const odd = 0x9e3779b97f4a7c15
	sum := (hashRoute(r.Path, r.Links)^uint64(r.Rate))*odd + uint64(r.TTL)
	if r.Class == "" && r.Group == "" && r.Owner == "" && len(r.Options) == 0 {
		return sum
	}
	for _, text := range [...]string{r.Class, r.Group, r.Owner} {
		sum = xxh3.HashStringSeed(text, sum)
	}
	for _, o := range r.Options {
		sum = xxh3.HashStringSeed(o.Group, (sum^hashRoute(o.Path, o.Links))*odd+uint64(o.Rate))
	}
	return sum
}

// hashRoute gives the same hash whatever the order of the links.
func hashRoute(path string, links []string) uint64 {
	sum := xxh3.HashString(path)
	for _, l := range links {
		sum += xxh3.HashString(l)
	}
	return sum
}

func (e *Edge) reserve(r *call.Request, patient bool) *call.Answer {
	k, asked := book.KeyOf(r.ID), fingerprint(r)
	entry, state := e.find(k)
	if state == book.Live && repeatsReserve(r, asked, &entry) {
		if e.blindTo(r) && e.predatesLoss(&entry) {
			return &mayBeReleased
		}
		return e.describe(r.ID, k, &entry)
	}
	r, refusal := e.onLastTerms(r, k)
	if refusal != nil {
		return refusal
	}
	r = e.withoutRemovedPath(r, "")
	if _, known := e.plan.ClassNamed(r.Class); !known {
		return e.outsidePlan("the topology has no class %.130q", r.Class)
	}
	choices, refusal := e.listChoices(r, &defaults{
		entry: book.Entry{Expires: e.clock.Now().Add(r.TTL), Terms: asked, Revision: admittedAs(r, e.clock.Now())}, class: r.Class, owner: r.Owner,
		regains: r.Revision != 0,
	})
	switch may := e.rules(); {
	case refusal != nil:
		return refusal
	case r.TTL > e.plan.MaxTTL:
		return e.outsidePlan("ttl %v is above max_ttl, %v", r.TTL, e.plan.MaxTTL)
	case !may.Reserve, state == book.Live && !may.Show, may.Absent == recovery.CannotKnow && !e.surelyEnded(k, state) && (state == book.Dead || state != book.Live && e.lapsed(k)):
		return e.catchingUp() // The disk may be from before the admit, a release or an extension.
	case state == book.Live && outlived(r, &entry):
		if e.endings.holderEnded(k, r.Revision) {
			return &reused
		}
	case state == book.Live:
		return &exists
	case r.Revision != 0:
		if refusal := e.unregainable(r, k, state); refusal != nil {
			return refusal
		}
	case may.Absent == recovery.MaybeLost && (e.hasRestoredExpiry(k, &entry) || e.lapsed(k)):
		return &maybeLost // It has expired as far as a backup knew, but may have been extended.
	case state == book.Dead, e.lapsed(k):
		return &ended
	case e.blindTo(r):
		return e.blindRejection(choices[0].route)
	case e.crowded():
		return e.outOfMemory()
	case e.endsFull(k, admitsStop):
		return e.outOfEndings()
	}
	if s := e.unaskedOption(choices); s != nil {
		return s.rejection(call.CatchingUp, retryCatchingUp)
	}
	e.replaced = holding{}
	c, refusal := e.choose(k, choices, &e.replaced, book.Entry{}, patient)
	if refusal != nil {
		return refusal
	}
	if state == book.Live {
		e.evict(k, entry)
	}
	delete(e.lastTerms, holderIDOf(k, r.Revision))
	e.admits++
	e.admitted += c.rate
	e.put(k, c, &e.replaced, book.Entry{}, call.Admitted)
	return e.describe(r.ID, k, &c.entry)
}

// unaskedOption returns a share of some option whose steward may know of another run from this log, or nil.
// That run may have admitted the same request by that option.
func (e *Edge) unaskedOption(choices []choice) *share {
	if len(choices) == 1 || e.recovery.Confirmed() {
		return nil
	}
	for i := range choices {
		for _, s := range choices[i].route.shares {
			if !s.checkedIn() {
				return s
			}
		}
	}
	return nil
}

func (e *Edge) release(r *call.Request) *call.Answer {
	k := book.KeyOf(r.ID)
	switch entry, state := e.book.Find(k); {
	case !e.recovery.Known():
		return e.catchingUp()
	case state == book.Unknown && e.rules().Absent == recovery.CannotKnow && !e.fullyBacked():
		return e.catchingUp() // Another start from this log could admit the id through a steward that has not heard of this one.
	case state == book.Live && !means(r, &entry) && !outlived(r, &entry):
		if !e.recovery.Confirms(entry.Stamp) {
			return e.catchingUp()
		}
		return e.releaseAnother(r, k)
	case state == book.Live && entry.Restored && e.namesOneHolder(r):
		e.endRestoredHolder(r, k, entry)
		return &done
	case state == book.Live:
		kind := call.Released
		if !entry.Restored && e.expired(entry) {
			kind = call.Expired // Clients have seen it end already, although its bandwidth was not yet freed.
		}
		e.recordEnd(k, &entry)
		e.end(k, entry, kind, e.deadUntil())
		return &done
	}
	if refusal := e.refuseUnknownEnd(k); refusal != nil {
		return refusal
	}
	if e.mayHaveAnotherHolder(r, k) {
		e.endHolder(r, k)
		return &done
	}
	e.recordEnd(k, &book.Entry{})
	e.endID(k) // Even an id that is dead already stays so for a minute from this answer.
	return &done
}

// refuseUnknownEnd refuses the Release of something that the book lacks, if there is no room to remember it.
func (e *Edge) refuseUnknownEnd(k book.Key) *call.Answer {
	if e.endsFull(k, allStops) {
		return e.outOfEndings()
	}
	return e.countUnknown()
}

// endID leaves a tombstone for an id that is not live.
func (e *Edge) endID(k book.Key) {
	until := e.deadUntil()
	e.End(k, until)
	e.log.Append(book.AppendEnd(e.log.Spare(), k, until))
}

// deadUntil is how long an id that ends now must stay dead.
func (e *Edge) deadUntil() unit.Time {
	if !e.clock.Trusted() {
		return undated
	}
	return e.clock.Now().Add(call.DeadTime)
}

// dateTombstone gives a time to one that was made while the clock was not trusted.
func (e *Edge) dateTombstone() (done bool) {
	k := e.undated[0]
	if _, state := e.book.Find(k); state == book.Dead {
		e.endID(k)
	}
	e.undated = e.undated[1:]
	if len(e.undated) == 0 {
		e.undated = nil
	}
	return e.undated == nil
}

func (e *Edge) extend(r *call.Request) *call.Answer {
	now := e.clock.Now()
	switch {
	case (r.TTL == 0) == (r.Until == 0):
		return invalid("give a ttl or a time to expire at, but not both")
	case r.TTL > e.plan.MaxTTL:
		return e.outsidePlan("ttl %v is above max_ttl, %v", r.TTL, e.plan.MaxTTL)
	case e.clock.Trusted() && r.Until > now.Add(e.plan.MaxTTL):
		return e.outsidePlan("the time to expire at is more than max_ttl, %v, from now", e.plan.MaxTTL)
	}
	k := book.KeyOf(r.ID)
	old, state := e.find(k)
	if state != book.Live || !e.rules().Show {
		return e.absent(k, state)
	}
	if !means(r, &old) {
		return e.another(r, &old)
	}
	if e.renewsForgottenTerms(r, &old) {
		return e.routeOf(&old).shares[0].rejection(call.CatchingUp, retryCatchingUp)
	}
	e.noteLostChange(r, k, &old)
	c, until := e.choiceFrom(k, old), r.Until
	if r.TTL > 0 {
		if refusal := e.untimely(c); refusal != nil {
			return refusal // There is no telling whether it already has that long to run.
		}
		until = now.Add(r.TTL)
	}
	c.entry.Expires = max(old.Expires, until)
	return e.change(r, k, e.choices[:1], old, false)
}

func (e *Edge) modify(r *call.Request, patient bool) *call.Answer {
	switch {
	case r.Class != "" || r.Owner != "":
		return invalid("a reservation's class and owner cannot be changed")
	case r.LeaveGroup && r.Group != "":
		return invalid("give a group or leave the group, not both")
	case r.Rate == 0 && r.Path == "" && len(r.Links) == 0 && r.Group == "" && !r.LeaveGroup && len(r.Options) == 0:
		return invalid("give a rate above zero, a path, links, a group or options")
	}
	k := book.KeyOf(r.ID)
	old, state := e.find(k)
	d := defaults{entry: book.Entry{Rate: 1}, route: &route{routeNames: &routeNames{}}} // These let the request be checked even if the id is not live.
	if state == book.Live {
		_, group, owner := book.Split(e.book.Text(k), &old)
		d = defaults{entry: old, route: e.routeOf(&old), owner: string(owner)}
		d.class = d.route.class
		if !r.LeaveGroup {
			d.group = string(group)
		}
	}
	r = e.withoutRemovedPath(r, d.route.path)
	choices, refusal := e.listChoices(r, &d)
	switch {
	case refusal != nil:
		return refusal
	case state != book.Live || !e.rules().Show:
		return e.absent(k, state)
	}
	if choices, refusal = e.order(r, k, choices, old); refusal != nil {
		return refusal
	}
	return e.change(r, k, choices, old, patient)
}

// change replaces a live reservation with the first choice that fits, or leaves it as it is.
// A restored reservation's bandwidth is behind a fence, so changing it is charged as a new admit.
func (e *Edge) change(r *call.Request, k book.Key, choices []choice, old book.Entry, patient bool) *call.Answer {
	if !e.recovery.Confirms(old.Stamp) {
		return e.catchingUp() // Another run may have released it.
	}
	if e.router.outdated && !e.routeOf(&old).named {
		return &planBehind // A new route would have the older plan's names.
	}
	e.replaced = e.holdingOf(e.book.Text(k), &old)
	for i := range choices {
		choices[i].followPath(&e.replaced, old)
	}
	if e.routeOf(&old).astray {
		putStrandedLast(choices)
	}
	c, refusal := e.choose(k, choices, &e.replaced, old, patient)
	switch {
	case refusal != nil:
		return refusal
	case e.changesNothing(k, c, old):
		return e.describe(r.ID, k, &old)
	}
	movesFirst := c.sentHome && c.holdsAllOf(e.book.Text(k), &old)
	if movesFirst {
		e.announceMove(k, c, old)
	}
	if r.Op == call.Modify {
		e.revise(r, k, c, &old)
	}
	e.put(k, c, &e.replaced, old, call.Changed)
	if c.sentHome && !movesFirst {
		e.announceMove(k, c, c.entry)
	}
	return e.describe(r.ID, k, &c.entry)
}
