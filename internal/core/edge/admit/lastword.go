package admit

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
)

// This file lets a batch rename a reservation's group as it releases it, even on an edge that takes no other change. An Rx gateway so tells
// the others why a call has ended. The reservation never stands under the new name, so that needs no quota, memory or trusted clock.

// decidePart decides the first of the parts that are left of a batch.
func (d *Desk) decidePart(parts []call.Request, patient bool) *call.Answer {
	r := &parts[0]
	a := d.decide(r, patient)
	if len(parts) == 1 || !isLastWord(r, &parts[1]) || !d.barsOnlyWhatStays(r, a) || d.Router.Outdated {
		return a
	}
	k := keyOf(r)
	old, state := d.find(k)
	if state != book.Live || old.Expires <= d.Clock.Latest() || d.screen(r) != nil {
		return a
	}
	c := d.choiceFrom(k, old)
	was := d.HoldingOf(d.Text(k), &old)
	_, _, owner := book.Split(d.Text(k), &old)
	if d.fillChoice(c, r, &call.Option{Group: r.Group}, &defaults{entry: old, route: was.Route, owner: string(owner)}, false) != nil ||
		d.sameTerms(k, c, &old) || slices.ContainsFunc(c.Route.Shares, func(s *quota.Share) bool { return c.More(s, &was) != 0 }) {
		return a
	}
	d.revise(r, k, c, &old)
	event := book.Event{Kind: call.Changed}
	d.Trial().Rename(k, &c.Change, was, old, &event)
	a = d.describe(r.ID, k, &c.Entry)
	event.Unconfirmed = a.Reservation.Unconfirmed // The covered use may not fit under the new name, although it did under the old.
	return a
}

// barsOnlyWhatStays reports whether an answer refuses a change for want of quota, a trusted clock or room.
func (d *Desk) barsOnlyWhatStays(r *call.Request, a *call.Answer) bool {
	if a.Outcome == call.Overloaded || a.Outcome == call.Unavailable {
		return d.crowded(r.Tenant)
	}
	return a.Reason == call.CatchingUp || a.Reason == call.ClockSuspect
}

// isLastWord reports whether a part changes only a group, and the next is sure to end that reservation.
func isLastWord(r, next *call.Request) bool {
	return r.Op == call.Modify && r.Group != "" && r.Rate == 0 && r.Path == "" && len(r.Links) == 0 && len(r.Options) == 0 && r.Revision == 0 &&
		next.Op == call.Release && next.ID == r.ID && next.Tenant == r.Tenant && next.Revision == 0
}
