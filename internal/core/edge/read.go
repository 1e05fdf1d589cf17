package edge

import (
	"cmp"
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/work"
)

// This file holds the handlers of the requests that change nothing.

var (
	notFound   = call.Answer{Outcome: call.NotFound, Cause: "no live reservation has this id"}
	untimed    = call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet: it is waiting for a peer to confirm its clock"}
	planBehind = call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet: it is waiting for the cluster's current plan"}
	maybeLost  = call.Answer{Outcome: call.MaybeLost, Cause: "this edge could not prove that its log is complete, and the id may have been lost; its bandwidth stays held until it would have expired"}
	tooOld     = call.Answer{Outcome: call.OutOfRange, Cause: "the edge no longer keeps the events after this cursor; List gives a cursor to start again from"}
	elsewhere  = call.Answer{Outcome: call.OutOfRange, Cause: "this cursor is another edge's, or follows events that this edge has lost; pass it to List as after, which gives a cursor to go on from"}
)

// find looks a key up as clients are to see it: an expired entry is dead, although its
// capacity is freed a little later.
func (e *Edge) find(k book.Key) (book.Entry, book.State) {
	entry, state := e.book.Find(k)
	if state == book.Live && e.expired(entry) {
		return entry, book.Dead
	}
	return entry, state
}

// expired reports whether an entry has ended. If so, it sees to it that a restart will agree.
func (e *Edge) expired(entry book.Entry) bool {
	if entry.Expires > e.clock.Now() {
		return false
	}
	if entry.Expires > e.watermark {
		e.log.Touch()
	}
	return true
}

// absent answers for an id that is not live, saying "not found" only if that is certain.
func (e *Edge) absent(r *call.Request, state book.State) *call.Answer {
	switch b := &e.state.Breaks; {
	case r.Revision != 0 && b.Gaps.Made(r.Revision):
		return &maybeLost
	case !b.InDoubt:
		return &notFound
	case state == book.Dead && b.Gaps.Precede(r.Revision): // Without the tombstone, it might be from a machine that ran on after it was replaced.
		return &notFound
	}
	return &maybeLost
}

func (e *Edge) get(r *call.Request) *call.Answer {
	k := book.KeyOf(r.ID)
	entry, state := e.find(k)
	if state != book.Live {
		return e.absent(r, state)
	}
	return e.describe(r.ID, k, &entry)
}

// describe answers with a live reservation.
func (e *Edge) describe(id string, k book.Key, entry *book.Entry) *call.Answer {
	switch {
	case entry.Expires <= e.clock.Latest():
		return &untimed
	case !e.routeOf(entry).named:
		return &planBehind
	}
	if entry.GroupLen|entry.OwnerLen != 0 {
		id = string(e.book.Text(k))
	}
	e.reply = call.Answer{Outcome: call.OK, Left: entry.Expires.Sub(e.clock.Latest())}
	e.present(&e.reply.Reservation, id, entry)
	e.reply.Reservation.Incarnation = e.shownIncarnation()
	return &e.reply
}

// present shows a live entry.
func (e *Edge) present(to *call.Reservation, text string, entry *book.Entry) {
	r := e.routeOf(entry)
	present(r.Names, to, text, entry)
	to.Stranded = r.astray
	to.Unconfirmed = !e.vouchesFor(entry)
}

// pageTexts lets the texts of a page share an allocation.
type pageTexts struct{ strings.Builder }

func (p *pageTexts) add(text []byte, expected int) string {
	if p.Len() == 0 {
		p.Grow(len(text) * expected)
	}
	p.Write(text)
	return p.String()[p.Len()-len(text):]
}

// list pages through the book. A cursor's upper half names the process, as the order changes at a restart.
func (e *Edge) list(r *call.Request) *call.Answer {
	const half = 1<<32 - 1
	if r.Cursor != 0 && r.Cursor&^half != e.listing&^half {
		return invalid("the page token is from before the edge restarted; list again from the start")
	}
	limit, latest := cmp.Or(r.Limit, call.MaxPageSize), e.clock.Latest()
	page := &call.Page{Incomplete: e.state.Breaks.InDoubt || !e.clock.Trusted()}
	if r.Cursor == 0 {
		page.After = e.history.resume(r.After)
	}
	var texts pageTexts
	visit := func(_ book.Key, text []byte, entry book.Entry) {
		switch on := e.routeOf(&entry); {
		case e.expired(entry), entry.Expires <= latest:
		case !on.named:
			page.Incomplete = true
		default:
			if on.astray && !entry.Stranded {
				e.records.markListed(on)
			}
			e.pacer.Spend(work.Lookup)
			page.Reservations = append(page.Reservations, call.Reservation{})
			e.present(&page.Reservations[len(page.Reservations)-1], texts.add(text, cap(page.Reservations)), &entry)
		}
	}
	if r.Owner == "" {
		page.Reservations = make([]call.Reservation, 0, min(limit, e.book.Live()))
		page.Next = e.book.Scan(r.Cursor&half, limit, visit)
	} else {
		page.Next = e.book.ScanOwner(r.Owner, r.Cursor&half, limit, visit)
	}
	if page.Next != 0 {
		page.Next |= e.listing &^ half
	}
	return &call.Answer{Outcome: call.OK, Page: page}
}

// listEvents answers with the events after a cursor. Like any answer it waits for the sync of all that
// it shows, so no reader sees an event that a restart would take back.
func (e *Edge) listEvents(r *call.Request) *call.Answer {
	h := &e.history
	from := cmp.Or(r.After, h.cursor(h.first))
	switch {
	case from.Next > h.endOf(from.Stream):
		return &elsewhere
	case from.Next < h.first:
		return &tooOld
	}
	page := &call.Page{Events: make([]call.Event, min(uint64(cmp.Or(r.Limit, call.MaxPageSize)), h.next-from.Next))}
	e.pacer.Spend(work.Change + work.Cost(len(page.Events))*work.Lookup)
	var texts pageTexts
	for i := range page.Events {
		v, names, text, entry := h.at(from.Next + uint64(i))
		to := &page.Events[i]
		present(names, &to.Reservation, texts.add(text, len(page.Events)), &entry)
		to.Sequence, to.Kind, to.At, to.Reservation.Stranded = h.sequence(from.Next+uint64(i)), v.kind, v.at, entry.Stranded
	}
	page.After = h.cursor(from.Next + uint64(len(page.Events)))
	return &call.Answer{Outcome: call.OK, Page: page}
}
