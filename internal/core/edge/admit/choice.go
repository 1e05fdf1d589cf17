package admit

import (
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// When to try again after a rejection that no refill will cure.
const (
	retryCatchingUp               = quota.RetrySoon
	retryNever      time.Duration = 0 // The rate is above a whole capacity or limit.
)

// choice is one way in which a reservation could stand. A request without options has one.
type choice struct {
	charge.Change
	gives fields // Its option has these. The rest are the reservation's.
	stays bool   // It is stranded, and is extended where it lies so that it outlives those that give way for it.

	wished   bool      // It is an Ensure's change of a live id, which is renewed if this is rejected.
	optional bool      // If all are refused, its request renews the reservation as it is.
	raisable bool      // It is a new id's, and a repeat of its Ensure can raise it to the first choice.
	lowest   unit.Kbps // Unless this is zero, its request can do with so much until a repeat raises it.

	// These say how it was weighed.
	refusal       *call.Answer // Set if something other than quota bars it.
	overAllowance bool         // That is a long allowance, and it has all of its quota.
	quota.Weighing
}

// choiceFrom returns the first choice, set to leave a live entry as it is.
func (d *Desk) choiceFrom(k book.Key, entry book.Entry) *choice {
	c := &d.choices[0]
	c.Entry, c.Text = entry, append(c.Text[:0], d.Text(k)...)
	c.Holding, c.SentHome, c.stays, c.gives = d.HoldingOf(c.Text, &entry), false, false, 0
	c.wished, c.optional, c.raisable, c.lowest = false, false, false, 0
	return c
}

// defaults are what a request's choices have unless they say otherwise.
type defaults struct {
	entry        book.Entry
	route        *routes.Route // Nil for a Reserve.
	class        string
	group, owner string
}

// listChoices returns the choices that a request gives, best first, or else the error to answer with.
func (d *Desk) listChoices(r *call.Request, given *defaults) ([]choice, *call.Answer) {
	links, refusal := d.linksMeant(r)
	if refusal != nil {
		return nil, refusal
	}
	own := call.Option{Path: r.Path, Links: links, Rate: r.Rate, Group: r.Group}
	if len(r.Options) == 0 {
		return d.choices[:1], d.fillChoice(&d.choices[0], r, &own, given, true)
	}
	ways := given.waysOut(r)
	for i, o := range r.Options {
		d.choices[i].gives = givenBy(r, o)
		if !namesRoute(o) {
			o.Path, o.Links = own.Path, own.Links
		}
		if o.Rate == 0 {
			o.Rate = own.Rate
		}
		if o.Group == "" {
			o.Group = own.Group
		}
		if refusal := d.fillChoice(&d.choices[i], r, &o, given, i >= ways); refusal != nil {
			refusal.Cause = fmt.Sprintf("option %d: %s", i+1, refusal.Cause)
			return nil, refusal
		}
	}
	return d.choices[:len(r.Options)], nil
}

// waysOut counts a stranded reservation's options up to the last that names a route other than its path. Otherwise it is zero.
// Staying always fits, so among these its own path must not stand for that.
func (given *defaults) waysOut(r *call.Request) int {
	if given.route == nil || !given.route.Astray {
		return 0
	}
	for i, o := range slices.Backward(r.Options) {
		if !namesRoute(o) {
			o.Path, o.Links = r.Path, r.Links
		}
		if namesRoute(o) && (o.Path != given.route.Path || len(o.Links) > 0) {
			return i + 1
		}
	}
	return 0
}

// putStrandedLast has a change prefer any option on which the reservation can be renewed. One that leaves it stranded
// usually fits, since it takes nothing new of a link that is down.
func putStrandedLast(choices []choice) {
	rank := func(c *choice) int {
		if c.Route.Astray {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(choices, func(a, b choice) int { return rank(&a) - rank(&b) })
}

func (d *Desk) fillChoice(c *choice, r *call.Request, o *call.Option, given *defaults, mayStay bool) (refusal *call.Answer) {
	c.wished, c.optional, c.raisable, c.lowest = false, false, false, 0
	c.Entry, c.Holding, c.SentHome, c.stays = given.entry, charge.Holding{Route: given.route, Rate: given.entry.Rate}, false, false
	if o.Rate != 0 {
		c.Rate = o.Rate
	}
	switch {
	case c.Rate <= 0:
		return call.Invalidf("kbps must be above zero")
	case c.Rate > call.MaxRate:
		return call.Invalidf("kbps is above the limit of %d", call.MaxRate)
	case len(o.Group) > call.MaxGroupBytes:
		return call.Invalidf("group has %d bytes, more than the limit of %d", len(o.Group), call.MaxGroupBytes)
	case mayStay && c.Route.MeantBy(o, given.entry.Rate): // Naming its own path asks for no move.
	case c.Route == nil || o.Path != "" || len(o.Links) > 0:
		c.Route, refusal = d.Router.Resolve(o, given.class, d.outsidePlan)
		if refusal == nil {
			refusal = d.deniedMove(r, given.route, c.Route)
		}
		if refusal != nil {
			return refusal
		}
	}
	group := given.group
	if o.Group != "" {
		group = o.Group
	}
	if c.Route != given.route { // A caller is given a route that is down only if the mover would have none better.
		c.Entry.Stranded = c.Route.Down
	}
	c.Text = book.AppendTenant(book.AppendText(c.Text[:0], &c.Entry, r.ID, group, given.owner), &c.Entry, r.Tenant)
	c.Group = d.GroupOf(c.Text, &c.Entry)
	return nil
}

// choose returns the first choice that fits in place of old, or else the answer that refuses them all.
// A patient caller is refused rather than given a worse choice while quota for a better one is on its way.
func (d *Desk) choose(k book.Key, choices []choice, was *charge.Holding, old book.Entry, patient bool) (*choice, *call.Answer) {
	var coming *choice // The best that lacks only quota which the links have room for.
	asker, weighs, only := k, true, len(choices) == 1 && !choices[0].optional
	if trial := d.Trial(); trial != nil {
		asker, weighs = trial.Asker, !only // A batch is weighed as a whole, and a part only to pick its option.
		if refusal := d.batch.offer(trial.Part, choices); refusal != nil {
			return nil, refusal
		}
	}
	for i := range choices {
		c := &choices[i]
		if c.overAllowance = false; old.Rate != 0 && d.changesNothing(k, c, old) {
			c.Verdict, c.refusal = policy.Fits, d.unconfirmable(k, &old)
		} else if c.refusal = d.barred(k, c, was, old); c.refusal == nil {
			if c.Route.OffPath {
				d.Quota.NoteOffPath(c.Route.Shares)
			}
			if c.listNeeds(was); c.lowest > 0 {
				c.LeaveLowStarts(c.lowest)
			}
			c.refusal = c.BehindMoves(c.Route.Rank)
			c.Verdict = policy.Fits
			if c.refusal == nil && weighs {
				d.weigh(asker, c, was)
			}
			if c.refusal == nil {
				c.refusal = d.overAllowance(k, c, was, only)
			}
		}
		switch {
		case c.refusal != nil && c.refusal.Reason == call.CatchingUp && patient:
			if wait := c.AwaitCover(d.Clock.Mono(), c.Route.Shares); wait != nil {
				d.waits.lacking = c.Needs
				return nil, wait
			}
		case c.refusal != nil && c.refusal.Reason == call.QuotaOnItsWay && patient:
			return nil, d.rejectChoice(asker, c)
		case c.refusal != nil:
		case c.Verdict == policy.Fits:
			if coming != nil && c.raisable && coming.raisable && d.Trial() == nil {
				coming.StartLow(d.Clock.Mono(), asker, &c.Weighing, d.Quota.Touch)
			} else if coming != nil {
				coming.Miss(d.Clock.Mono(), asker, d.Quota.Touch)
			}
			return c, nil
		case c.Verdict == policy.Short && coming == nil && !c.CutOff(d.Clock.Mono()):
			coming = c
			if patient {
				return d.turnDown(asker, c, true)
			}
		}
	}
	if coming != nil {
		return d.turnDown(asker, toFetch(coming, choices), false)
	}
	// A choice that waits for the edge may yet fit, and its reason leaves open whether an earlier attempt holds anything.
	for i := range choices {
		if a := choices[i].refusal; a != nil && a.Reason == call.CatchingUp {
			return nil, a
		}
	}
	last := len(choices) - 1 // If any choice could ever fit, the caller must hear when to try again.
	for i := last; i >= 0; i-- {
		if !neverFits(choices[i].refusal) {
			return d.turnDown(asker, &choices[i], false)
		}
	}
	return nil, choices[last].refusal
}

func neverFits(a *call.Answer) bool {
	return a != nil && (a.Reason == call.LinkFull || a.Reason == call.OverLimit) && a.RetryAfter == retryNever
}

func (d *Desk) changesNothing(k book.Key, c *choice, old book.Entry) bool {
	return c.Entry.Expires == old.Expires && c.Entry.Revision == old.Revision && d.sameTerms(k, c, &old)
}

func (d *Desk) sameTerms(k book.Key, c *choice, old *book.Entry) bool {
	return c.Rate == old.Rate && c.Route == d.Routes.ByNumber[old.Route] && c.Entry.GroupLen == old.GroupLen && string(c.Text) == string(d.Text(k))
}

// barred returns the answer to a choice that no amount of slack would let in, or nil. On every link a
// reservation must use quota of the current epoch, and expire by the horizon.
func (d *Desk) barred(k book.Key, c *choice, was *charge.Holding, old book.Entry) *call.Answer {
	d.batch.weighed += len(c.Route.Shares)
	if !d.Clock.Trusted() {
		return d.untimely(c)
	}
	if c.Entry.TenantLen > 0 {
		if refusal := d.denied(c, was, &old); refusal != nil {
			return refusal
		}
	}
	later := c.outlasts(old) && !c.stays
	for _, s := range c.Route.Shares {
		if c.Rate > s.Capacity && !s.Leaving && s.Spendable() && c.More(s, was) > 0 {
			return s.Rejection(call.LinkFull, retryNever)
		}
	}
	for _, s := range c.Route.Shares {
		if refusal := s.Bars(d.Clock.Mono(), c.Entry.Expires, func() bool { return later || c.raises(s, was) }); refusal != nil {
			return refusal
		}
	}
	if was.Route != nil && was.Route != c.Route { // A forfeit ends only what lies on its steward's links when the edge hears of it.
		if i := slices.IndexFunc(was.Route.Shares, (*quota.Share).MayBeForfeit); i >= 0 {
			return was.Route.Shares[i].Rejection(call.CatchingUp, retryCatchingUp)
		}
	}
	if c.Entry.TenantLen > 0 || d.Router.Plan.OwnerLimit != 0 {
		if refusal := d.overLimit(c, was); refusal != nil {
			return refusal
		}
	}
	for _, s := range c.Route.Shares {
		if d.Overdraws(k, s, &c.Holding, was) { // The policy weighs only what a choice adds.
			d.Ask(k, &c.Holding, was)
			return s.Rejection(call.CatchingUp, retryCatchingUp)
		}
	}
	if refusal := d.undoesRelief(k, c, was); refusal != nil {
		return refusal
	}
	if old.Rate != 0 && !d.affords(c, &old) {
		return d.unaffordable(c)
	}
	return d.leaveRoomForTheForgotten(c, was)
}

// outlasts reports whether the choice would hold quota for longer than the entry that it replaces does.
func (c *choice) outlasts(old book.Entry) bool { return c.Entry.Expires > old.Expires }

// raises reports whether the choice would have a higher rate on a share, or add to its use as one that leaves a group does.
func (c *choice) raises(s *quota.Share, was *charge.Holding) bool {
	return c.Rate > was.RateOn(s) || c.More(s, was) > 0
}

// untimely returns the rejection of a choice while the clock is not trusted, or nil.
func (d *Desk) untimely(c *choice) *call.Answer {
	switch {
	case d.Clock.Trusted():
		return nil
	case d.Clock.Disputed():
		return c.Route.Shares[0].Rejection(call.ClockSuspect, quota.RetryLater)
	}
	return c.Route.Shares[0].Rejection(call.CatchingUp, retryCatchingUp)
}

// listNeeds says what the choice would take of each share, and how much slack it may use there.
func (c *choice) listNeeds(was *charge.Holding) {
	c.Needs = c.Needs[:0]
	ahead := c.Ahead(was)
	for _, s := range c.Route.Shares {
		c.AddNeed(s, c.More(s, was), c.Route.Rank, ahead)
	}
}

// rejectChoice answers with the reason why a choice does not fit, and fetches quota for its retry.
func (d *Desk) rejectChoice(k book.Key, c *choice) *call.Answer {
	d.refused, d.asker = c.Rate, view.Asker{ID: k[0], Group: book.GroupOf(c.Text, &c.Entry)[0]}
	if c.refusal != nil {
		if d.waits.lacking = nil; c.overAllowance {
			d.Quota.AwaitAllowance(&c.Weighing, k, c.refusal)
		}
		return c.refusal
	}
	d.waits.lacking = c.Needs
	return c.Refuse(d.Clock.Mono(), k, d.Quota.Touch)
}

// leaveRoomForTheForgotten has an edge that only renews reject any choice but one that carries a reservation on, in its group, at no higher rate on any link.
// A caller that still renews one has not released it, in any history.
func (d *Desk) leaveRoomForTheForgotten(c *choice, was *charge.Holding) *call.Answer {
	if !d.Mode().OnlyRenews {
		return nil
	}
	for _, s := range c.Route.Shares {
		if !c.CarriesOn(s, was) {
			return s.Rejection(call.CatchingUp, quota.RetryLater)
		}
	}
	return nil
}
