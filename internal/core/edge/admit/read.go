package admit

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/events"
	"headroom/internal/core/work"
)

// This file holds the handlers of the requests that change nothing.

var (
	notFound   = call.Answer{Outcome: call.NotFound, Cause: "no live reservation has this id"}
	untimed    = call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet: it is waiting for a peer to confirm its clock"}
	maybeOver  = call.Answer{Outcome: call.Unavailable, Overdue: true, Cause: "the edge cannot know yet: its wall clock has passed the expiry, but its stopwatch has not run out the ttl; Release ends it now"}
	planBehind = call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet: it is waiting for the cluster's current plan"}
	maybeLost  = call.Answer{Outcome: call.MaybeLost, Cause: "this edge could not prove that its log is complete, and the id may have been lost; its bandwidth stays held until it would have expired"}
	tooOld     = call.Answer{Outcome: call.OutOfRange, Cause: "the edge no longer keeps the events after this cursor; List gives a cursor to start again from"}
	elsewhere  = call.Answer{Outcome: call.OutOfRange, Cause: "this cursor is another edge's, or follows events that this edge has lost; pass it to List as after, which gives a cursor to go on from"}
)

// find looks a key up as clients are to see it: an expired entry is dead, although its
// capacity is freed a little later.
func (d *Desk) find(k book.Key) (book.Entry, book.State) {
	entry, state := d.Find(k)
	if state == book.Live && d.expired(entry) {
		return entry, book.Dead
	}
	return entry, state
}

// expired reports whether an entry has ended. If so, it sees to it that a restart will agree.
func (d *Desk) expired(entry book.Entry) bool {
	due := d.due(entry.Term())
	if due > d.Clock.Passed() {
		return false
	}
	if due > d.Watermark {
		d.Log.Touch()
	}
	return true
}

// absent answers for an id that is not live, saying "not found" only if that is certain.
func (d *Desk) absent(r *call.Request, state book.State) *call.Answer {
	switch m := d.Mode(); {
	case r.Revision != 0 && m.Gaps.Made(r.Revision):
		return &maybeLost
	case !m.InDoubt:
		return &notFound
	case state == book.Dead && d.BeganSinceBreak(keyOf(r), r.Revision): // Without the tombstone, it might be from a machine that ran on after it was replaced.
		return &notFound
	}
	return &maybeLost
}

func (d *Desk) get(r *call.Request) *call.Answer {
	k := keyOf(r)
	entry, state := d.find(k)
	if state != book.Live {
		return d.absent(r, state)
	}
	return d.describe(r, k, &entry)
}

// describe answers with a live reservation.
func (d *Desk) describe(r *call.Request, k book.Key, entry *book.Entry) *call.Answer {
	switch {
	case entry.Expires <= d.Clock.Latest():
		return &untimed
	case !d.Router.RouteOf(entry).Named:
		return &planBehind
	}
	d.reply = call.Answer{Outcome: call.OK, Left: entry.Expires.Sub(d.Clock.Latest())}
	to := &d.reply.Reservation
	if to.ID = r.ID; entry.GroupLen|entry.OwnerLen|entry.TenantLen != 0 {
		text := d.Text(k)
		id, group, owner := book.Split(text, entry)
		to.ID, to.Group, to.Owner, to.Tenant = spelled(id, r.ID), spelled(group, r.Group), spelled(owner, r.Owner), spelled(book.TenantOf(text, entry), r.Tenant)
	}
	d.presentTerms(to, k, entry)
	to.Incarnation = d.Mode().Incarnation
	return &d.reply
}

// spelled returns a text of the book as a string, which is the request's own if that is the same.
func spelled[T ~string](text []byte, asked T) T {
	if string(text) == string(asked) {
		return asked
	}
	return T(text)
}

// present shows a live entry.
func (d *Desk) present(to *call.Reservation, k book.Key, text string, entry *book.Entry) {
	events.PresentText(to, text, entry)
	d.presentTerms(to, k, entry)
}

func (d *Desk) presentTerms(to *call.Reservation, k book.Key, entry *book.Entry) {
	r := d.Router.RouteOf(entry)
	events.PresentTerms(r.Names, to, entry)
	to.Stranded = r.Astray
	to.Unconfirmed = !d.vouchesFor(k, entry, charge.Shown)
}

// list pages through the book. A cursor's upper half names the process, as the order changes at a restart.
func (d *Desk) list(r *call.Request) *call.Answer {
	const half = 1<<32 - 1
	if r.Cursor != 0 && r.Cursor&^half != d.Listing&^half {
		return call.Invalidf("the page token is from before the edge restarted; list again from the start")
	}
	limit, latest := cmp.Or(r.Limit, call.MaxPageSize), d.Clock.Latest()
	page := &call.Page{Incomplete: d.Mode().InDoubt || !d.Clock.Trusted()}
	if r.Cursor == 0 {
		page.After = d.Archive.Resume(r.After)
	}
	var texts events.PageTexts
	visit := func(k book.Key, text []byte, entry book.Entry) {
		switch on := d.Router.RouteOf(&entry); {
		case r.Stranded && !on.Astray, d.expired(entry):
		case entry.Expires <= latest, !on.Named:
			page.Incomplete = true
		default:
			if on.Astray && !entry.Stranded {
				d.MarkListed(on)
			}
			d.Pacer.Spend(work.Lookup)
			page.Reservations = append(page.Reservations, call.Reservation{})
			d.present(&page.Reservations[len(page.Reservations)-1], k, texts.Keep(text, cap(page.Reservations)), &entry)
			if page.Reservations[len(page.Reservations)-1].Unconfirmed {
				d.noteDoubt(k, &entry)
			}
		}
	}
	if r.Owner == "" && !r.Stranded {
		page.Reservations = r.Room.ForReservations(min(limit, d.Book.Live()))
	}
	filter := book.Filter{Tenant: r.Tenant, AllTenants: r.AllTenants, Owner: r.Owner}
	switch {
	case !r.Stranded:
		page.Next = d.Book.Search(filter, r.Cursor&half, limit, visit)
	case d.Router.MayHaveStranded():
		// Few of the entries may be stranded, so a page goes on for about half a millisecond.
		const patience = 10_000 * work.Glance
		began := d.Pacer.Spent()
		for page.Next = r.Cursor & half; ; {
			page.Next = d.Book.Search(filter, page.Next, limit-len(page.Reservations), visit)
			if page.Next == 0 || len(page.Reservations) == limit || d.Pacer.Spent()-began > patience {
				break
			}
		}
	}
	if page.Next != 0 {
		page.Next |= d.Listing &^ half
	}
	return &call.Answer{Outcome: call.OK, Page: page}
}
