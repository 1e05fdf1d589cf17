package admit

import (
	"time"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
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

func (d *Desk) reserve(r *call.Request, k book.Key, patient bool) *call.Answer {
	asked, now := fingerprint(r), d.Clock.Now()
	entry, state := d.find(k)
	if state == book.Live && repeatsReserve(r, asked, &entry) {
		if late := d.mayBeLate(r, d.Router.RouteOf(&entry)); late != nil && !d.admittedSinceBreak(&entry) {
			return late
		}
		return d.reaffirm(r, k, &entry)
	}
	if state == book.Dead && r.Revision != 0 && d.DeadByName(k) && d.MayRegain(k, r.Tenant, r.Revision, d.Router.Plan) {
		state = book.Unknown
	}
	first := book.Entry{Began: now, Expires: now.Add(r.TTL), Terms: asked, Revision: admittedAs(r, d.revisionTime())}
	return d.create(r, k, first, state, patient)
}

// create admits a new reservation, whose entry has the request's first option that fits, if the state of its id allows.
func (d *Desk) create(r *call.Request, k book.Key, first book.Entry, state book.State, patient bool) *call.Answer {
	r = d.withoutRemovedPath(r, "")
	if _, known := d.Router.Plan.ClassNamed(r.Class); !known {
		return d.outsidePlan("the topology has no class %.130q", r.Class)
	}
	choices, refusal := d.listChoices(r, &defaults{entry: first, class: r.Class, owner: r.Owner})
	switch {
	case refusal != nil:
		return refusal
	case r.TTL > d.Router.Plan.MaxTTL:
		return d.outsidePlan("ttl %v is above max_ttl, %v", r.TTL, d.Router.Plan.MaxTTL)
	case state == book.Live:
		return &exists
	case r.Revision != 0 && (state == book.Dead || !d.MayRegain(k, r.Tenant, r.Revision, d.Router.Plan)):
		return d.absent(r, state) // The log has had this reservation, so it has ended.
	case state == book.Dead && d.Mode().InDoubt:
		return &maybeLost // It may have expired only for want of an extension that was lost.
	case state == book.Dead:
		return &ended
	case d.crowded(r.Tenant):
		return d.outOfMemory()
	}
	if late := d.mayBeLate(r, choices[0].Route); late != nil {
		return late
	}
	if late := d.outlastsTombstones(r); late && d.Mode().InDoubt {
		return &maybeLost // A tail may have admitted it.
	} else if late {
		return &tooLate
	}
	d.endHint(k, choices)
	if r.Op == call.Ensure && len(choices) > 1 {
		noteLowOptions(choices)
	}
	d.replaced = charge.Holding{}
	c, refusal := d.choose(k, choices, &d.replaced, book.Entry{}, patient)
	if refusal != nil {
		return refusal
	}
	d.admits++
	d.admitted += c.Rate
	d.Admit(k, &c.Change, &d.replaced, book.Entry{}, call.Admitted)
	return d.describe(r, k, &c.Entry)
}

// end is a Release whatever the sequences are.
func (d *Desk) end(r *call.Request, k book.Key, entry *book.Entry, state book.State) *call.Answer {
	sparesLost := r.Revision != 0 && len(d.Mode().Gaps) > 0 &&
		(state == book.Unknown || d.DeadByName(k) || state == book.Live && means(r, entry) && !d.admittedSinceBreak(entry))
	switch {
	case state != book.Live:
		if refusal := d.countUnknown(r.Tenant); refusal != nil {
			return refusal
		}
		d.Bury(k, r.Tenant) // Even an id that is dead already stays so for a minute from this answer.
		d.ReleaseLost(k, r.Tenant, r.Revision, state)
	case !means(r, entry): // The reservation that it names is not live, and another has the id.
		d.ReleaseLost(k, r.Tenant, r.Revision, state)
	case d.expired(*entry): // Clients have seen it end already, although its bandwidth was not yet freed.
		d.countLapse(k)
		d.Free(k, *entry, d.endOfExpired(entry), d.DeadUntil())
	default:
		d.countLapse(k)
		d.Release(k, *entry, r.Note, d.DeadUntil())
	}
	if sparesLost {
		d.EndByName(k, r.Tenant)
	}
	return &done
}

func (d *Desk) extend(r *call.Request, k book.Key) *call.Answer {
	now := d.Clock.Now()
	switch {
	case (r.TTL == 0) == (r.Until == 0):
		return call.Invalidf("give a ttl or a time to expire at, but not both")
	case r.TTL > d.Router.Plan.MaxTTL:
		return d.outsidePlan("ttl %v is above max_ttl, %v", r.TTL, d.Router.Plan.MaxTTL)
	case d.Clock.Trusted() && r.Until > now.Add(d.Router.Plan.MaxTTL):
		return d.outsidePlan("the time to expire at is more than max_ttl, %v, from now", d.Router.Plan.MaxTTL)
	}
	old, state := d.find(k)
	if state != book.Live {
		return d.absent(r, state)
	}
	if refusal := d.mistaken(r, k, &old); refusal != nil {
		return refusal
	}
	c, until := d.choiceFrom(k, old), r.Until
	if r.TTL > 0 {
		if refusal := d.untimely(c); refusal != nil {
			return refusal // There is no telling whether it already has that long to run.
		}
		until = now.Add(r.TTL)
	}
	c.Entry.Expires = max(old.Expires, until)
	if !c.outlasts(old) {
		return d.change(r, k, d.choices[:1], old, false)
	}
	c.Entry.Hold = d.HoldOfRenewal(d.Router.Plan, &old)
	if refusal := d.Quota.GiveWay(c.Route.Shares, c.Giver(k), c.Rate); refusal != nil {
		d.Quota.MarkRefusal(c.Route.Shares, c.Giver(k), quota.Tenure{Key: k, Expires: old.Expires})
		d.refused, d.replaced = 0, charge.Holding{} // It asks for no more of the link.
		return refusal
	}
	c.stays = c.Route.AwaitsRoom(c.Giver(k), c.Rate)
	lies := c.Route
	if trial := d.Trial(); trial != nil {
		d.batch.found[trial.Part].extends = lies
	}
	a := d.change(r, k, d.choices[:1], old, true) // With no lesser choice, it is told if its quota is on its way.
	if a.Outcome == call.OK {
		d.Usage.Renewed(usage.Member{Group: c.Group.Key, Span: c.Route.Span, Rate: c.Rate, TTL: until.Sub(now)}, until)
	}
	return d.unlessRoomMayCome(a, lies)
}

// unlessRoomMayCome returns the answer to an extension, except that a link is not called full while lesser classes may yet give way there.
func (d *Desk) unlessRoomMayCome(a *call.Answer, lies *routes.Route) *call.Answer {
	if a.Reason == call.LinkFull && !neverFits(a) && d.Router.MayGetRoom(d.Clock.Mono(), lies) {
		return &call.Answer{Outcome: call.Rejected, Reason: call.QuotaOnItsWay, Link: a.Link, Class: a.Class, RetryAfter: retryCatchingUp}
	}
	return a
}

// recallRenewal takes one from the log. A reservation that had been renewed would otherwise pass for a longer one that never is,
// and a steward would pick others to give way in its place.
func (d *Desk) recallRenewal(text []byte, renewed book.Entry, at unit.Time) {
	k := book.KeyOfEntry(text, &renewed)
	if entry, state := d.Book.Find(k); state == book.Live && entry.Expires == renewed.Expires {
		d.noteRenewed(d.Text(k), &entry, entry.Expires.Sub(at))
	}
}

func (d *Desk) noteRenewed(text []byte, entry *book.Entry, ttl time.Duration) {
	h := d.HoldingOf(text, entry)
	d.Usage.Renewed(usage.Member{Group: h.Group.Key, Span: h.Route.Span, Rate: h.Rate, TTL: ttl}, entry.Expires)
}

// RecallRefusals has whatever an earlier process refused go on giving way, unless it has been renewed since.
func (d *Desk) RecallRefusals(boot disk.Boot) {
	for l, marked := range quota.MarkedRefusals(boot) {
		if entry, state := d.Book.Find(l.Key); state == book.Live && entry.Expires == l.Expires {
			h := d.HoldingOf(d.Text(l.Key), &entry)
			d.Quota.RefuseAgain(h.Route.Shares, h.Giver(l.Key), h.Rate, l, marked)
		}
	}
}

func (d *Desk) modify(r *call.Request, patient bool) *call.Answer {
	switch {
	case r.Class != "" || r.Owner != "":
		return call.Invalidf("a reservation's class and owner cannot be changed")
	case r.LeaveGroup && r.Group != "":
		return call.Invalidf("give a group or leave the group, not both")
	case r.Rate == 0 && r.Path == "" && len(r.Links) == 0 && r.Group == "" && !r.LeaveGroup && len(r.Options) == 0:
		return call.Invalidf("give a rate above zero, a path, links, a group or options")
	}
	k := keyOf(r)
	old, state := d.find(k)
	given := defaults{entry: book.Entry{Rate: 1}, route: &routes.Route{Names: &record.Names{}}} // These let the request be checked even if the id is not live.
	if state == book.Live {
		_, group, owner := book.Split(d.Text(k), &old)
		given = defaults{entry: old, route: d.Router.RouteOf(&old), owner: string(owner)}
		given.class = given.route.Class
		if !r.LeaveGroup {
			given.group = string(group)
		}
	}
	r = d.withoutRemovedPath(r, given.route.Path)
	choices, refusal := d.listChoices(r, &given)
	switch {
	case refusal != nil:
		return refusal
	case state != book.Live:
		return d.absent(r, state)
	}
	if choices, refusal = d.order(r, k, choices, old); refusal != nil {
		return refusal
	}
	d.endHint(k, choices)
	return d.change(r, k, choices, old, patient)
}

// change replaces a live reservation with the first choice that fits, or leaves it as it is.
func (d *Desk) change(r *call.Request, k book.Key, choices []choice, old book.Entry, patient bool) *call.Answer {
	if d.Router.Outdated && !d.Router.RouteOf(&old).Named {
		return &planBehind // A new route would have the older plan's names.
	}
	d.replaced = d.HoldingOf(d.Text(k), &old)
	for i := range choices {
		choices[i].followPath(&d.replaced, old)
	}
	if d.Router.RouteOf(&old).Astray {
		putStrandedLast(choices)
	}
	c, refusal := d.choose(k, choices, &d.replaced, old, patient)
	switch {
	case refusal != nil:
		return refusal
	case d.changesNothing(k, c, old):
		return d.describe(r, k, &old)
	}
	movesFirst := c.SentHome && c.holdsAllOf(d.Text(k), &old)
	if movesFirst {
		d.announceMove(k, c, old)
	}
	if r.Op == call.Modify {
		d.revise(r, k, c, &old)
	}
	d.Admit(k, &c.Change, &d.replaced, old, call.Changed)
	if c.SentHome && !movesFirst {
		d.announceMove(k, c, c.Entry)
	}
	return d.describe(r, k, &c.Entry)
}
