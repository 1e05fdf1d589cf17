package edge

import (
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
)

var (
	notFound   = call.Answer{Outcome: call.NotFound, Cause: "no live reservation has this id"}
	planBehind = call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet: it is waiting for the cluster's current plan"}
	maybeLost  = call.Answer{Outcome: call.MaybeLost, Cause: "this edge lost its disk, and the id may have been lost with it; its bandwidth stays held until it would have expired"}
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
func (e *Edge) absent(k book.Key, state book.State) call.Answer {
	absence := e.rules().Absent
	if absence == recovery.CannotKnow {
		return e.catchingUp()
	}
	// A restored entry that has expired may have been extended in what was lost.
	if entry, _ := e.book.Find(k); absence == recovery.MaybeLost && (state == book.Unknown || entry.Restored || e.lapsed(k)) {
		return maybeLost
	}
	return notFound
}

func (e *Edge) catchingUp() call.Answer {
	return call.Answer{Outcome: call.Unavailable, Cause: e.unavailable()}
}

func (e *Edge) get(r *call.Request) call.Answer {
	k := book.KeyOf(r.ID)
	entry, state := e.find(k)
	if state != book.Live {
		return e.absent(k, state)
	}
	return e.describe(r.ID, entry)
}

// list pages through the book. A cursor's upper half names the run, as the order changes at a restart.
func (e *Edge) list(r *call.Request) call.Answer {
	const half = 1<<32 - 1
	run := uint64(e.recovery.Head().Run) &^ half
	switch {
	case r.Limit < 0 || r.Limit > call.MaxPageSize:
		return *invalid("page size must be at most %d", call.MaxPageSize)
	case r.Cursor != 0 && r.Cursor&^half != run:
		return *invalid("the page token is not from this run of the edge; list again from the start")
	case !e.rules().Show:
		return e.catchingUp()
	}
	limit := r.Limit
	if limit == 0 {
		limit = call.MaxPageSize
	}
	page := &call.Page{
		Reservations: make([]call.Reservation, 0, min(limit, e.book.Live())),
		Incomplete:   e.rules().Absent != recovery.NotFound || !e.clock.Trusted(),
	}
	latest := e.clock.Latest()
	var ids strings.Builder // the page's ids share an allocation
	next := e.book.Scan(r.Cursor&half, limit, func(_ book.Key, id []byte, entry book.Entry) {
		switch {
		case e.expired(entry), entry.Expires <= latest:
		case !e.named(entry):
			page.Incomplete = true
		default:
			if ids.Len() == 0 {
				ids.Grow(len(id) * cap(page.Reservations))
			}
			ids.Write(id)
			page.Reservations = append(page.Reservations, e.reservation(ids.String()[ids.Len()-len(id):], entry))
		}
	})
	if next != 0 {
		page.Next = run | next
	}
	return call.Answer{Outcome: call.OK, Page: page}
}
