package edge

import (
	"cmp"
	"fmt"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
)

// A handler returns an answer that is valid until the next request, and that its caller must not modify.

// Limits on the work that waits for the disk. Releases get more room than the rest, since they relieve the edge.
// The API has the limits that callers meet, and these lie beyond all that it lets in.
const (
	maxWaiting         = call.MaxUnanswered
	maxWaitingReleases = 2 * call.MaxUnanswered
	maxUnwritten       = 32 << 20
)

var overloaded = call.Answer{Outcome: call.Overloaded, Cause: "the edge is past its limit; try again shortly"}

func invalid(format string, args ...any) *call.Answer {
	return &call.Answer{Outcome: call.Invalid, Cause: fmt.Sprintf(format, args...)}
}

func (e *Edge) expect(requests []call.Request) {
	if len(requests) < 2 {
		return
	}
	keys := make([]book.Key, 0, 128)
	for i := range requests {
		keys = append(keys, book.KeyOf(requests[i].ID))
	}
	e.book.Warm(keys)
}

// submit decides a request. The answer follows once all that it rests on is synced. It reports whether the
// request has been kept instead, to wait for something other than the disk.
func (e *Edge) submit(t call.Ticket, r *call.Request) (kept bool) {
	defer e.pacer.Served(e.pacer.Spent())
	if r.Follows && e.waits.keepBehind(t, r) {
		return true
	}
	if e.waits.endsWaitsFirst(r) {
		e.waits.endWaits(r.ID)
	}
	patient := r.Wait > 0 && len(e.waits.kept) < maxKept
	switch a := e.decide(r, patient); {
	case patient && worthWaiting(a):
		e.waits.keep(t, r, a)
		return true
	case e.readers.keep(e.clock.Mono(), t, r, a):
		return true
	default:
		e.conclude(t, r, a)
	}
	if r.Op == call.Release {
		e.waits.endWaits(r.ID) // Coming second, they find the id ended and take nothing.
	}
	return false
}

// dismissWaiting gives every waiting request and reader its last answer.
func (e *Edge) dismissWaiting() {
	e.waits.dismiss()
	e.readers.dismiss()
}

func (e *Edge) decide(r *call.Request, patient bool) *call.Answer {
	if refusal := e.screen(r); refusal != nil {
		return refusal
	}
	switch r.Op {
	case call.Reserve:
		return e.reserve(r, patient)
	case call.Release:
		return e.release(r)
	case call.Extend:
		return e.extend(r)
	case call.Modify:
		return e.modify(r, patient)
	case call.Get:
		return e.get(r)
	case call.List:
		return e.list(r)
	case call.ListEvents:
		return e.listEvents(r)
	}
	return invalid("unknown operation")
}

// conclude gives the answer to the request that was decided last.
func (e *Edge) conclude(t call.Ticket, r *call.Request, a *call.Answer) {
	switch a.Outcome {
	case call.Invalid, call.Overloaded, call.Unavailable:
		e.env.Answer(t, a)
		return
	case call.Rejected:
		a = e.countRejection(r, a)
		if r.Op == call.Reserve {
			e.env.Answer(t, a) // It claims nothing about any reservation.
			return
		}
	}
	if r.Op == call.Release && a.Outcome == call.OK {
		e.noteRelease()
	}
	saved := *a
	saved.Plan = e.plan
	e.log.AnswerSaved(e.clock.Mono(), t, saved)
}

func (e *Edge) countRejection(r *call.Request, a *call.Answer) *call.Answer {
	unmet := a.Reason == call.LinkFull && !neverFits(a) || a.Reason == call.CutOff || a.Reason == call.LinkDown // The other reasons ask for a retry, and blame no link.
	if link, ok := e.linkIDs[a.Link]; ok && unmet {
		s := e.quota.shares[link]
		s.refused.Add(e.clock.Mono(), max(0, e.refused-e.replaced.rateOn(s)))
	}
	if r.Op == call.Reserve && e.state.Breaks.InDoubt {
		e.reply = *a
		e.reply.Reason = call.CatchingUp // Any other reason would say that the id holds nothing.
		e.reply.RetryAfter = cmp.Or(a.RetryAfter, retryCatchingUp)
		a = &e.reply
	}
	e.rejects[a.Reason]++
	return a
}

// screen refuses what is malformed or too much, before anything is looked up.
func (e *Edge) screen(r *call.Request) *call.Answer {
	if refusal := malformed(r); refusal != nil {
		return refusal
	}
	switch waiting := e.log.Waiting(); {
	case (r.Op == call.Reserve || r.Op == call.Extend || r.Op == call.Modify) && e.stalled(), r.Op == call.Release && e.compactionFirst():
		return &commitlog.NotSaving
	case e.dismissal != nil:
		return e.dismissal
	case waiting >= maxWaitingReleases, e.log.Pending() > maxUnwritten, waiting >= maxWaiting && r.Op != call.Release:
		return &overloaded
	}
	return nil
}

// malformed returns the error in a request that no state of the edge could excuse, or nil.
func malformed(r *call.Request) *call.Answer {
	switch {
	case r.ID == "" && r.Op != call.List && r.Op != call.ListEvents:
		return invalid("id is missing")
	case len(r.ID) > call.MaxIDBytes:
		return invalid("id has %d bytes, more than the limit of %d", len(r.ID), call.MaxIDBytes)
	case len(r.Group) > call.MaxGroupBytes:
		return invalid("group has %d bytes, more than the limit of %d", len(r.Group), call.MaxGroupBytes)
	case len(r.Owner) > call.MaxOwnerBytes:
		return invalid("owner has %d bytes, more than the limit of %d", len(r.Owner), call.MaxOwnerBytes)
	case len(r.Options) > call.MaxOptions:
		return invalid("%d options are more than the limit of %d", len(r.Options), call.MaxOptions)
	case r.Rate < 0, r.Rate == 0 && r.Op == call.Reserve && len(r.Options) == 0:
		return invalid("kbps must be above zero")
	case r.Rate > call.MaxRate:
		return invalid("kbps is above the limit of %d", call.MaxRate)
	case r.TTL < 0, r.TTL == 0 && r.Op == call.Reserve:
		return invalid("ttl must be above zero")
	case r.Wait < 0, r.Wait > call.MaxWait:
		return invalid("wait must be between 0s and %v", call.MaxWait)
	case r.Limit < 0, r.Limit > call.MaxPageSize:
		return invalid("page size must be at most %d", call.MaxPageSize)
	case r.Path != "" && len(r.Links) > 0:
		return invalid("give a path or links, not both")
	}
	return nil
}
