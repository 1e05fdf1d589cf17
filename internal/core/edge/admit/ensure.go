package admit

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
)

// An Ensure only picks among the steps of Reserve, Modify and Extend, which have all the rules. See journal/ensure.md.
// A decision that leaves it waiting changes nothing, so one that is then sent elsewhere or refused has had no effect.

var otherHolder = call.Answer{Outcome: call.Exists, Cause: "this id is live with another class or owner, which cannot be changed"}

func (d *Desk) ensure(r *call.Request, k book.Key, patient bool) *call.Answer {
	if refusal := d.unsequenced(); refusal != nil {
		return refusal
	}
	entry, state := d.find(k)
	known, wish := d.highest(k, &entry), wishOf(r)
	switch repeat := r.Sequence == known.Sequence; {
	case state == book.Live && known.Sequence == 0:
		return &madeByReserve
	case known.Released() && d.Closed(k):
		return d.create(r, k, book.Entry{}, book.Dead, patient) // It refuses.
	case bars(known, r):
		return d.withStanding(r, k, call.Answer{Outcome: call.Overtaken, Sequence: known.Sequence})
	case repeat && wish != known.Wish:
		return &otherWish
	case state != book.Live:
		return d.ensureAnew(r, k, &entry, state, patient)
	case repeat:
		return d.repeatWish(r, k, entry, patient)
	}
	return d.takeWish(r, k, entry, patient)
}

// ensureAnew is for an id that is not live. Its entry is zero unless it has expired, and has yet to be freed.
func (d *Desk) ensureAnew(r *call.Request, k book.Key, expired *book.Entry, state book.State, patient bool) (a *call.Answer) {
	known, now := d.highest(k, expired), d.Clock.Now()
	first := book.Entry{Began: now, Expires: now.Add(r.TTL), Sequence: r.Sequence, Terms: uint64(wishOf(r)), Revision: known.Last.FirstAfter(d.revisionTime())}
	switch {
	case known.Sequence == 0:
		a = d.create(r, k, first, state, patient)
	case expired.Rate == 0:
		a = d.create(r, k, first, book.Unknown, patient)
	case d.Trial() == nil:
		a = d.inOneStep(r, patient)
	default:
		return d.succeed(r, k, first, expired, patient)
	}
	switch {
	case a.Outcome != call.Rejected, d.Trial() != nil, r.Sequence == known.Sequence, willWait(patient, a):
	case expired.Rate != 0:
		d.Rewish(k, first.Sequence, first.Terms)
	default:
		if refusal := d.countUnknown(r.Tenant); refusal != nil {
			return refusal
		}
		d.Bury(k, r.Tenant)
		if known.Released() && known.Last == 0 { // The id has ended all the same.
			known.Last = call.Unrevised
		}
		d.Bar(k, r.Tenant, book.Bar{Sequence: r.Sequence, Last: known.Last, Wish: wishOf(r)})
	}
	return a
}

// succeed gives an expired entry's room to the id's next reservation, in a trial. By a true clock the entry may have a moment
// to run, so it is freed only if the next is admitted, and a mere repeat must hold all that it held.
func (d *Desk) succeed(r *call.Request, k book.Key, first book.Entry, expired *book.Entry, patient bool) *call.Answer {
	on, text := d.Router.RouteOf(expired), string(d.Text(k))
	d.Free(k, *expired, d.endOfExpired(expired), d.DeadUntil())
	a := d.create(r, k, first, book.Unknown, patient)
	if a.Outcome != call.OK || r.Sequence != expired.Sequence {
		return a
	}
	if next, _ := d.Find(k); next.Rate < expired.Rate || d.Router.RouteOf(&next) != on || string(d.Text(k)) != text {
		d.waits.lacking = nil
		return on.Shares[0].Rejection(call.QuotaOnItsWay, d.Allowance()+expiryGrain)
	}
	return a
}

// inOneStep decides a request as an atomic batch of one, so that all of its steps take effect or none does.
func (d *Desk) inOneStep(r *call.Request, patient bool) *call.Answer {
	others := d.expected
	d.expected = expected{}
	a := d.atomic(&call.Request{Op: call.Atomic, Tenant: r.Tenant, Parts: []call.Request{*r}}, patient)
	if d.expected = others; a.Outcome == call.OK {
		return &d.batch.results[0]
	}
	return a
}

// repeatWish renews a live entry, at a better rate if one fits where it lies. Its caller may never hear the answer, so it keeps all that it has.
func (d *Desk) repeatWish(r *call.Request, k book.Key, old book.Entry, patient bool) *call.Answer {
	met := old.Terms&book.Unmet == 0 || includes(d.listRepeated(r, k, &old), &old)
	var refusal *call.Answer
	if raises := d.listRaises(r, k, &old); len(raises) > 0 {
		markOptional(raises, met)
		if refusal = d.changeAndRenew(r, k, raises, old, patient); refusal.Outcome == call.OK || willWait(patient, refusal) {
			return refusal
		}
	}
	switch {
	case met:
		return d.renewWish(r, k)
	case refusal == nil || refusal.Outcome != call.Rejected:
		refusal = d.Router.RouteOf(&old).Shares[0].Rejection(call.RejectedBefore, 0)
	}
	return d.keepTerms(r, k, *refusal)
}

func markOptional(choices []choice, optional bool) {
	for i := range choices {
		choices[i].optional = optional
	}
}

// listRepeated is listWished for a repeat. It leaves out the options that the plan no longer has, which were valid when it was first sent.
func (d *Desk) listRepeated(r *call.Request, k book.Key, old *book.Entry) []choice {
	choices, refusal := d.listWished(r, wishOf(r), k, old)
	if refusal == nil {
		return choices
	}
	valid := *r
	valid.Options = slices.DeleteFunc(slices.Clone(r.Options), func(o call.Option) bool {
		valid.Options = []call.Option{o}
		_, refusal := d.listWished(&valid, 0, k, old)
		return refusal != nil
	})
	if len(valid.Options) > 0 {
		choices, _ = d.listWished(&valid, wishOf(r), k, old)
	}
	return choices
}

// includes reports whether one of the choices from listWished leaves the terms of its entry as they are.
func includes(choices []choice, old *book.Entry) bool {
	return slices.ContainsFunc(choices, func(c choice) bool { return c.Entry.Revision == old.Revision })
}

// renewWish renews an entry that has what was asked for.
func (d *Desk) renewWish(r *call.Request, k book.Key) *call.Answer {
	a := d.extend(r, k)
	if a.Outcome == call.Rejected {
		return d.withStanding(r, k, *a)
	}
	return a
}

// listRaises returns the options that are better than a live entry's own, on its links and in its group.
func (d *Desk) listRaises(r *call.Request, k book.Key, old *book.Entry) []choice {
	if r.Rate <= old.Rate && !slices.ContainsFunc(r.Options, func(o call.Option) bool { return o.Rate > old.Rate }) {
		return nil
	}
	choices, kept := d.listRepeated(r, k, old), 0
	for i := range choices {
		c := &choices[i]
		if c.Route != d.Router.RouteOf(old) || string(c.Text) != string(d.Text(k)) || c.Rate < old.Rate {
			continue
		}
		if c.Rate == old.Rate {
			break
		}
		c.lowest = old.Rate
		choices[kept], choices[i] = choices[i], choices[kept] // Each keeps buffers of its own.
		kept++
	}
	return choices[:kept]
}

// takeWish gives a live entry the first option of a higher sequence that fits.
func (d *Desk) takeWish(r *call.Request, k book.Key, old book.Entry, patient bool) *call.Answer {
	p, on := d.Router.Plan, d.Router.RouteOf(&old)
	_, _, owner := book.Split(d.Text(k), &old)
	switch _, known := p.ClassNamed(r.Class); {
	case string(owner) != r.Owner, r.Class != on.Class && (!known || p.CountsAs(r.Class) != p.CountsAs(on.Class)):
		return &otherHolder
	case r.TTL > p.MaxTTL:
		return d.outsidePlan("ttl %v is above max_ttl, %v", r.TTL, p.MaxTTL)
	}
	choices, refusal := d.listWished(r, wishOf(r), k, &old)
	if refusal != nil {
		return refusal
	}
	d.endHint(k, choices)
	terms, met := choices[0].Entry.Terms, includes(choices, &old)
	markOptional(choices, met)
	a := d.changeAndRenew(r, k, choices, old, patient)
	switch {
	case a.Outcome != call.Rejected, willWait(patient, a):
	case met:
		a = d.renewWish(r, k)
	default:
		a, terms = d.keepTerms(r, k, *a), terms|book.Unmet
	}
	if a.Outcome == call.OK || a.Outcome == call.Rejected && !willWait(patient, a) {
		d.Rewish(k, r.Sequence, terms) // Even an admit may have left the terms and the expiry as they were.
	}
	return a
}

// listWished returns a request's options as changes of a live entry. Those that differ from it move its revision.
func (d *Desk) listWished(r *call.Request, wish book.Wish, k book.Key, old *book.Entry) ([]choice, *call.Answer) {
	on := d.Router.RouteOf(old)
	given := defaults{entry: *old, route: on, class: on.Class, owner: r.Owner}
	given.entry.Sequence, given.entry.Terms = r.Sequence, uint64(wish)
	choices, refusal := d.listChoices(r, &given)
	if refusal != nil {
		return nil, refusal
	}
	for i := range choices {
		c := &choices[i]
		if c.gives, c.wished = allFields, true; d.changedBy(k, c, old) != 0 {
			c.Entry.Revision, c.Entry.Asked = old.Revised().Next(d.revisionTime()), 0
		}
	}
	return choices, nil
}

// changeAndRenew is a Modify and an Extend, of which both take effect or neither does.
func (d *Desk) changeAndRenew(r *call.Request, k book.Key, choices []choice, old book.Entry, patient bool) *call.Answer {
	until, held := d.Clock.Now().Add(r.TTL), d.HoldingOf(d.Text(k), &old)
	switch {
	case !d.Clock.Trusted(), r.TTL > d.Router.Plan.MaxTTL:
		return d.extend(r, k) // It refuses.
	case until <= old.Expires:
		return d.change(r, k, choices, old, patient)
	case d.Quota.GiveWay(held.Route.Shares, held.Giver(k), held.Rate) == nil: // Then it all takes one record.
		for i := range choices {
			choices[i].Entry.Expires, choices[i].Entry.Hold = until, d.HoldOfRenewal(d.Router.Plan, &old)
		}
		a := d.change(r, k, choices, old, patient)
		if entry, _ := d.Find(k); a.Outcome == call.OK {
			d.noteRenewed(d.Text(k), &entry, r.TTL)
		}
		return a
	case d.Trial() == nil:
		return d.inOneStep(r, patient)
	}
	if a := d.change(r, k, choices, old, patient); a.Outcome != call.OK {
		return a
	}
	a := d.extend(r, k) // The change may have taken it off the link that it must leave. If not, a later option may.
	d.batch.yields = a.Outcome == call.Rejected
	return a
}

// keepTerms renews a live entry whose change has been rejected for good, and returns that rejection.
func (d *Desk) keepTerms(r *call.Request, k book.Key, refusal call.Answer) *call.Answer {
	if d.Trial() != nil { // The batch has failed.
		return &refusal
	}
	refused, asker, replaced := d.refused, d.asker, d.replaced
	d.extend(r, k) // The standing expiry shows whether that was refused.
	d.refused, d.asker, d.replaced = refused, asker, replaced
	return d.withStanding(r, k, refusal)
}

// withStanding adds the reservation as it is to an answer, if the id is live.
func (d *Desk) withStanding(r *call.Request, k book.Key, a call.Answer) *call.Answer {
	entry, state := d.find(k)
	if state != book.Live {
		return &a
	}
	shown := d.describe(r, k, &entry)
	if shown.Outcome != call.OK {
		return shown
	}
	a.Standing, a.Left = new(shown.Reservation), shown.Left
	return &a
}

// noteRenewal takes account of the last answer to an Ensure, which may have refused to renew a live id.
func (d *Desk) noteRenewal(r *call.Request, a *call.Answer) {
	refused := a.Outcome == call.Rejected && a.Standing != nil && a.Standing.Expires < d.Clock.Now().Add(r.TTL)
	if refused || d.refusedExtends && (a.Outcome == call.OK || a.Outcome == call.Rejected) {
		d.refusedExtends = true
		d.Book.SetRefused(keyOf(r), refused)
	}
}
