package edge

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
)

// Limits that keep memory bounded. Releases get more room than the rest, since they relieve the edge.
const (
	maxWaiting         = 1 << 13
	maxWaitingReleases = 1 << 16
	maxUnwritten       = 8 << 20
	maxEntries         = 25_000_000 // live reservations and tombstones together
)

var (
	overloaded = call.Answer{Outcome: call.Overloaded, Cause: "the edge is past its limit; try again shortly"}
	ended      = call.Answer{Outcome: call.Ended, Cause: "this id has been released or has expired; use a new id"}
	exists     = call.Answer{Outcome: call.Exists, Cause: "this id is reserved with other terms"}
)

func invalid(format string, args ...any) *call.Answer {
	return &call.Answer{Outcome: call.Invalid, Cause: fmt.Sprintf(format, args...)}
}

// Expect makes requests that are about to be submitted quicker. It changes nothing.
func (e *Edge) Expect(requests []call.Request) {
	if len(requests) < 2 {
		return
	}
	keys := make([]book.Key, 0, 128)
	for i := range requests {
		keys = append(keys, book.KeyOf(requests[i].ID))
	}
	e.book.Warm(keys)
}

// Submit decides a request. The answer follows once all that it rests on is synced.
func (e *Edge) Submit(t call.Ticket, r *call.Request) {
	if refusal := e.screen(r); refusal != nil {
		e.env.Answer(t, refusal)
		return
	}
	var a call.Answer
	switch r.Op {
	case call.Reserve:
		a = e.reserve(r)
	case call.Release:
		a = e.release(r)
	case call.Extend:
		a = e.extend(r)
	case call.Modify:
		a = e.modify(r)
	case call.Get:
		a = e.get(r)
	case call.List:
		a = e.list(r)
	default:
		a = *invalid("unknown operation")
	}
	switch a.Outcome {
	case call.Invalid, call.Overloaded, call.Unavailable:
		e.answer(t, a)
	case call.Rejected:
		if r.Op == call.Reserve && e.rules().Absent != recovery.NotFound && a.Reason != call.ClockSuspect {
			a.Reason = call.CatchingUp // Any other reason would say that the id holds nothing.
		}
		e.rejects[a.Reason]++
		if r.Op == call.Reserve {
			e.answer(t, a) // it claims nothing about any reservation
			return
		}
		fallthrough
	default:
		e.log.AnswerSaved(e.clock.Mono(), t, a)
	}
}

// screen refuses what is malformed or too much, before anything is looked up.
func (e *Edge) screen(r *call.Request) *call.Answer {
	waiting := e.log.Waiting()
	switch {
	case r.Op != call.List && r.ID == "":
		return invalid("id is missing")
	case len(r.ID) > call.MaxIDBytes:
		return invalid("id has %d bytes, more than the limit of %d", len(r.ID), call.MaxIDBytes)
	case r.Rate < 0, r.Rate == 0 && r.Op == call.Reserve:
		return invalid("kbps must be above zero")
	case r.Rate > call.MaxRate:
		return invalid("kbps is above the limit of %d", call.MaxRate)
	case r.TTL < 0, r.TTL == 0 && r.Op == call.Reserve:
		return invalid("ttl must be above zero")
	case r.Op != call.Release && r.Op != call.Get && r.Op != call.List && e.Stalled():
		return &commitlog.NotSaving
	case e.rules() == recovery.Rules{}:
		refusal := e.catchingUp()
		return &refusal
	case waiting >= maxWaitingReleases, e.log.Pending() > maxUnwritten, waiting >= maxWaiting && r.Op != call.Release:
		return &overloaded
	}
	return nil
}

func (e *Edge) crowded() bool { return e.book.Live()+e.book.Dead() >= maxEntries }

// termsOf identifies what a Reserve asked for, so that its repeats can be told from other requests.
func termsOf(r *call.Request) uint64 {
	route := xxh3.HashString(r.Path)
	for _, l := range r.Links {
		route += xxh3.HashString(l) // in any order
	}
	const odd = 0x9e3779b97f4a7c15
	return (route^uint64(r.Rate))*odd + uint64(r.TTL)
}

func (e *Edge) reserve(r *call.Request) call.Answer {
	k, terms := book.KeyOf(r.ID), termsOf(r)
	entry, state := e.find(k)
	if state == book.Live && entry.Terms == terms {
		return e.describe(r.ID, entry)
	}
	route, refusal := e.resolve(r)
	switch may := e.rules(); {
	case refusal != nil:
		return *refusal
	case r.TTL > e.plan.MaxTTL:
		return *invalid("ttl %v is above max_ttl, %v", r.TTL, e.plan.MaxTTL)
	case !may.Reserve, state == book.Live && !may.Show, may.Absent == recovery.CannotKnow && (state == book.Dead || state != book.Live && e.lapsed(k)):
		return e.catchingUp() // the disk may be from before the admit, a release or an extension
	case state == book.Live:
		return exists
	case may.Absent == recovery.MaybeLost && (entry.Restored || e.lapsed(k)):
		return maybeLost // it has expired as far as a backup knew, but may have been extended
	case state == book.Dead, e.lapsed(k):
		return ended
	case e.crowded():
		return overloaded
	}
	entry = book.Entry{Rate: r.Rate, Route: route.number, Expires: e.clock.Now().Add(r.TTL), Terms: terms}
	if a, ok := e.fit(k, entry, book.Entry{}); !ok {
		return a
	}
	e.admits++
	e.admitted += r.Rate
	return e.put(k, r.ID, entry, book.Entry{})
}

func (e *Edge) release(r *call.Request) call.Answer {
	k := book.KeyOf(r.ID)
	switch entry, state := e.book.Find(k); {
	case !e.rules().Release:
		return e.catchingUp()
	case state == book.Live:
		e.free(entry)
	case state == book.Dead && e.rules().Absent != recovery.CannotKnow:
		return call.Answer{Outcome: call.OK}
	case e.crowded():
		return overloaded
	}
	e.end(k)
	return call.Answer{Outcome: call.OK}
}

// end leaves a tombstone for an id whose bandwidth has been freed.
func (e *Edge) end(k book.Key) {
	until := e.deadUntil()
	e.End(k, until)
	e.log.Append(book.AppendEnd(e.log.Spare(), k, until))
}

func (e *Edge) extend(r *call.Request) call.Answer {
	now := e.clock.Now()
	switch {
	case (r.TTL == 0) == (r.Until == 0):
		return *invalid("give a ttl or a time to expire at, but not both")
	case r.TTL > e.plan.MaxTTL:
		return *invalid("ttl %v is above max_ttl, %v", r.TTL, e.plan.MaxTTL)
	case e.clock.Trusted() && r.Until > now.Add(e.plan.MaxTTL):
		return *invalid("the time to expire at is more than max_ttl, %v, from now", e.plan.MaxTTL)
	}
	return e.change(r.ID, func(entry *book.Entry) {
		switch {
		case r.TTL == 0:
			entry.Expires = max(entry.Expires, r.Until)
		case e.clock.Trusted():
			entry.Expires = max(entry.Expires, now.Add(r.TTL))
		default:
			entry.Expires++ // there is no telling whether it has that long to run, so fit must refuse it
		}
	})
}

func (e *Edge) modify(r *call.Request) call.Answer {
	var route *route
	if r.Path != "" || len(r.Links) > 0 {
		var refusal *call.Answer
		if route, refusal = e.resolve(r); refusal != nil {
			return *refusal
		}
	} else if r.Rate == 0 {
		return *invalid("give a rate above zero, a path or links")
	}
	return e.change(r.ID, func(entry *book.Entry) {
		if r.Rate != 0 {
			entry.Rate = r.Rate
		}
		if route != nil {
			entry.Route = route.number
		}
	})
}

// change replaces a live reservation with an edited one, or leaves it as it is.
func (e *Edge) change(id string, edit func(*book.Entry)) call.Answer {
	k := book.KeyOf(id)
	old, state := e.find(k)
	if state != book.Live || !e.rules().Show {
		return e.absent(k, state)
	}
	entry := old
	edit(&entry)
	if entry.Restored = false; entry == old {
		return e.describe(id, old)
	}
	// A restored reservation's bandwidth is behind a fence, so changing it is charged as a new admit.
	charged := old
	if old.Restored {
		charged = book.Entry{}
	}
	if a, ok := e.fit(k, entry, charged); !ok {
		return a
	}
	if old.Restored {
		e.free(old)
	}
	return e.put(k, id, entry, charged)
}

// put admits an entry in place of old, which is zero for a new reservation.
func (e *Edge) put(k book.Key, id string, entry, old book.Entry) call.Answer {
	e.take(k, entry, old)
	e.book.Put(k, id, entry)
	e.log.Append(book.AppendPut(e.log.Spare(), id, entry))
	return e.describe(id, entry)
}

// reservation presents an entry.
func (e *Edge) reservation(id string, entry book.Entry) call.Reservation {
	r := e.routes.byNumber[entry.Route]
	return call.Reservation{
		ID: id, Path: r.path, Links: r.names, Rate: entry.Rate, Expires: entry.Expires,
		Unconfirmed: entry.Restored || !e.clock.Trusted() || e.rules().Absent == recovery.CannotKnow && !r.checkedIn(),
	}
}

func (e *Edge) describe(id string, entry book.Entry) call.Answer {
	if entry.Expires <= e.clock.Latest() || !e.rules().Show {
		return e.catchingUp()
	}
	if !e.named(entry) {
		return planBehind
	}
	return call.Answer{Outcome: call.OK, Reservation: e.reservation(id, entry)}
}

// deadUntil is how long an id that ends now must stay dead.
func (e *Edge) deadUntil() unit.Time {
	if !e.clock.Trusted() {
		return undated
	}
	until := e.clock.Now().Add(call.DeadTime)
	if _, unheard := e.shipper.Cleared(); unheard > 0 {
		until = max(until, e.recovery.MergeUntil()) // or a backup that comes back late would revive it
	}
	return until
}
