package edge

import (
	"github.com/zeebo/xxh3"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/record"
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
	k, asked, now := book.KeyOf(r.ID), fingerprint(r), e.clock.Now()
	entry, state := e.find(k)
	if state == book.Live && repeatsReserve(r, asked, &entry) {
		return e.reaffirm(r.ID, k, &entry)
	}
	r = e.withoutRemovedPath(r, "")
	if _, known := e.plan.ClassNamed(r.Class); !known {
		return e.outsidePlan("the topology has no class %.130q", r.Class)
	}
	choices, refusal := e.listChoices(r, &defaults{
		entry: book.Entry{Began: now, Expires: now.Add(r.TTL), Terms: asked, Revision: admittedAs(r, e.revisionTime())}, class: r.Class, owner: r.Owner,
	})
	switch {
	case refusal != nil:
		return refusal
	case r.TTL > e.plan.MaxTTL:
		return e.outsidePlan("ttl %v is above max_ttl, %v", r.TTL, e.plan.MaxTTL)
	case state == book.Live:
		return &exists
	case r.Revision != 0 && (state == book.Dead || !e.state.Breaks.Gaps.Admitted(r.Revision)):
		return e.absent(r, state) // The log has had this reservation, so it has ended.
	case state == book.Dead:
		return &ended
	case e.crowded():
		return e.outOfMemory()
	}
	e.replaced = holding{}
	c, refusal := e.choose(k, choices, &e.replaced, book.Entry{}, patient)
	if refusal != nil {
		return refusal
	}
	e.admits++
	e.admitted += c.rate
	e.put(k, c, &e.replaced, book.Entry{}, call.Admitted)
	return e.describe(r.ID, k, &c.entry)
}

func (e *Edge) release(r *call.Request) *call.Answer {
	k := book.KeyOf(r.ID)
	switch entry, state := e.book.Find(k); {
	case state != book.Live:
		if refusal := e.countUnknown(); refusal != nil {
			return refusal
		}
		e.endID(k) // Even an id that is dead already stays so for a minute from this answer.
	case !means(r, &entry): // The reservation that it names is not live, and another has the id.
	case e.expired(entry): // Clients have seen it end already, although its bandwidth was not yet freed.
		e.end(k, entry, call.Expired, e.deadUntil())
	default:
		e.end(k, entry, call.Released, e.deadUntil())
	}
	return &done
}

// endID leaves a tombstone for an id that is not live.
func (e *Edge) endID(k book.Key) {
	until := e.deadUntil()
	e.End(k, until)
	e.records.Encoder.End(k, until)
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
	if state != book.Live {
		return e.absent(r, state)
	}
	if refusal := e.mistaken(r, &old); refusal != nil {
		return refusal
	}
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
	d := defaults{entry: book.Entry{Rate: 1}, route: &route{Names: &record.Names{}}} // These let the request be checked even if the id is not live.
	if state == book.Live {
		_, group, owner := book.Split(e.book.Text(k), &old)
		d = defaults{entry: old, route: e.routeOf(&old), owner: string(owner)}
		d.class = d.route.Class
		if !r.LeaveGroup {
			d.group = string(group)
		}
	}
	r = e.withoutRemovedPath(r, d.route.Path)
	choices, refusal := e.listChoices(r, &d)
	switch {
	case refusal != nil:
		return refusal
	case state != book.Live:
		return e.absent(r, state)
	}
	if choices, refusal = e.order(r, k, choices, old); refusal != nil {
		return refusal
	}
	return e.change(r, k, choices, old, patient)
}

// change replaces a live reservation with the first choice that fits, or leaves it as it is.
func (e *Edge) change(r *call.Request, k book.Key, choices []choice, old book.Entry, patient bool) *call.Answer {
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
