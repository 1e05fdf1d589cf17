package admit

import (
	"slices"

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

func keyOf(r *call.Request) book.Key { return book.KeyIn(r.Tenant, r.ID) }

// expected is the requests that are about to be decided, with their keys. A listed tenant's key is dear.
type expected struct {
	requests []call.Request
	keys     []book.Key
	next     int
}

// Expect makes requests quicker if they are submitted next, in order. They must not change until then.
func (d *Desk) Expect(requests []call.Request) {
	e := &d.expected
	*e = expected{keys: e.keys[:0]}
	if len(requests) < 2 {
		return
	}
	e.requests = requests
	for i := range requests {
		e.keys = append(e.keys, keyOf(&requests[i]))
	}
	d.Book.Warm(e.keys)
}

// takeKey is keyOf for the request that is being decided.
func (e *expected) takeKey(r *call.Request) book.Key {
	if e.next == len(e.requests) || r != &e.requests[e.next] {
		return keyOf(r)
	}
	e.next++
	return e.keys[e.next-1]
}

// Submit decides a request. The answer follows once all that it rests on is synced. It reports whether the
// request has been kept instead, to wait for something other than the disk.
func (d *Desk) Submit(t call.Ticket, r *call.Request) (kept bool) {
	defer d.Pacer.Served(d.Pacer.Spent())
	if (r.Follows || d.waits.outrankedInStream(r)) && d.waits.keepBehind(t, r) {
		return true
	}
	d.waits.endBefore(r)
	switch a, waits := d.decideFirst(r); {
	case waits:
		d.waits.keep(t, r, a)
		return true
	case d.readers.Keep(d.Clock.Mono(), t, r, a):
		return true
	default:
		d.conclude(t, r, a)
		d.waits.endAfter(r, a.Outcome)
		return false
	}
}

// DismissWaiting gives every waiting request and reader its last answer.
func (d *Desk) DismissWaiting() {
	d.waits.dismiss()
	d.readers.Dismiss()
}

func (d *Desk) decide(r *call.Request, patient bool) *call.Answer {
	d.mode = d.Config.Mode()
	if r.Op == call.Atomic {
		d.batch.results, d.batch.failed = nil, -1
	}
	a := d.handle(r, patient)
	if a.Outcome != call.OK && takes(r.Op) {
		return d.withSubject(r, d.liveTerms(r), a)
	}
	return a
}

// takes reports whether an operation can ask for bandwidth.
func takes(op call.Op) bool { return op.Creates() || op == call.Extend || op == call.Modify }

func (d *Desk) handle(r *call.Request, patient bool) *call.Answer {
	k := d.expected.takeKey(r)
	if refusal := d.screen(r); refusal != nil {
		return refusal
	} else if namesID(r.Op) && d.Book.IsAnothers(k, r.Tenant, r.ID) {
		return call.Invalidf("the id has the hash of another that is live; use a different one")
	}
	switch r.Op {
	case call.Reserve:
		return d.reserve(r, k, patient)
	case call.Release:
		return d.release(r, k)
	case call.Extend:
		return d.extend(r, k)
	case call.Ensure:
		return d.ensure(r, k, patient)
	case call.Modify:
		return d.modify(r, patient)
	case call.Hint:
		return d.hint(r, k)
	case call.Get:
		return d.get(r)
	case call.List:
		return d.list(r)
	case call.ListEvents:
		return d.listEvents(r)
	case call.Atomic:
		return d.atomic(r, patient)
	}
	return call.Invalidf("unknown operation")
}

// conclude gives the answer to the request that was decided last.
func (d *Desk) conclude(t call.Ticket, r *call.Request, a *call.Answer) {
	if r.Op == call.Atomic {
		d.concludeAtomic(t, r, a)
	} else {
		d.send(t, r, d.note(r, a))
	}
}

// note takes account of an operation's last answer, and returns that as its caller is to get it.
func (d *Desk) note(r *call.Request, a *call.Answer) *call.Answer {
	switch refused := a.Outcome.Refuses(); {
	case r.Op == call.Release && a.Outcome == call.OK:
		d.NoteRelease()
	case r.Op == call.Ensure:
		d.noteRenewal(r, a)
	case r.Op == call.Extend && (refused || a.Outcome == call.OK && d.refusedExtends):
		d.refusedExtends = true
		d.Book.SetRefused(keyOf(r), refused)
	}
	if r.Op == call.Reserve && d.awaitsDate(r, a) {
		return a
	}
	if a.Outcome == call.Rejected && a.Reason != call.RejectedBefore {
		return d.countRejection(r, a)
	}
	return a
}

func (d *Desk) send(t call.Ticket, r *call.Request, a *call.Answer) {
	switch {
	case a.Outcome == call.Invalid, a.Outcome == call.Overloaded, a.Outcome == call.Unavailable, r.Op == call.Hint: // These claim nothing about any reservation.
		d.Env.Answer(t, a)
	case a.Outcome == call.Rejected && r.Op == call.Reserve && !d.Log.Mirrored(): // Nor does this, unless a standby may have admitted the id.
		d.Env.Answer(t, a)
	default:
		if a != &d.reply {
			d.reply = *a
		}
		d.reply.Plan = d.Router.Plan
		d.Log.AnswerSaved(d.Clock.Mono(), t, &d.reply)
	}
}

func (d *Desk) countRejection(r *call.Request, a *call.Answer) *call.Answer {
	unmet := a.Reason == call.LinkFull && !neverFits(a) || a.Reason == call.CutOff || a.Reason == call.LinkDown || a.Reason == call.Kept // The other reasons ask for a retry, and blame no link.
	if s := d.Quota.LinkNamed(a.Link); s != nil && unmet {
		s.Refused.Add(d.Clock.Mono(), d.asker, max(0, d.refused-d.replaced.RateOn(s)))
	}
	if r.Op.Creates() && d.Mode().InDoubt {
		d.reply = *a
		d.reply.InDoubt = true
		a = &d.reply
	}
	d.Rejects[a.Reason]++
	return a
}

// screen refuses what is malformed or too much, before anything is looked up.
func (d *Desk) screen(r *call.Request) *call.Answer {
	if refusal := Malformed(r); refusal != nil {
		return refusal
	}
	switch waiting := d.Log.Waiting(); {
	case r.Revoked:
		return &revoked
	case takes(r.Op) && d.Disk.Stalled(), r.Op == call.Release && d.Disk.CompactionFirst():
		return &commitlog.NotSaving
	case d.Mode().Refusal != nil:
		return d.Mode().Refusal
	case waiting >= maxWaitingReleases, d.Log.Pending() > maxUnwritten, waiting >= maxWaiting && r.Op != call.Release:
		return &overloaded
	case (d.Clock.Passed() < d.Clock.Now() || len(d.Clock.Count().Leaps()) > 0) && d.mayHaveExpired(*r):
		return d.showOverdue(r)
	}
	return nil
}

func namesID(op call.Op) bool {
	return takes(op) || op == call.Release || op == call.Get || op == call.Hint
}

// Malformed returns the error in a request that no state of the edge could excuse, or nil.
func Malformed(r *call.Request) *call.Answer {
	switch {
	case len(r.Parts) > call.MaxParts:
		return call.Invalidf("the batch has %d operations; the limit is %d", len(r.Parts), call.MaxParts)
	case len(r.Parts) > 0 && slices.ContainsFunc(r.Parts, func(part call.Request) bool { return part.Op == call.Hint }):
		return call.Invalidf("a hint cannot be part of an atomic batch")
	case len(r.Parts) > 0 && slices.ContainsFunc(r.Parts, func(part call.Request) bool { return !namesID(part.Op) }):
		return call.Invalidf("each operation of an atomic batch must be about one id")
	case len(r.Tenant) > call.MaxTenantBytes:
		return call.Invalidf("tenant has %d bytes, more than the limit of %d", len(r.Tenant), call.MaxTenantBytes)
	case r.ID == "" && namesID(r.Op):
		return call.Invalidf("id is missing")
	case len(r.ID) > call.MaxIDBytes:
		return call.Invalidf("id has %d bytes, more than the limit of %d", len(r.ID), call.MaxIDBytes)
	case len(r.Group) > call.MaxGroupBytes:
		return call.Invalidf("group has %d bytes, more than the limit of %d", len(r.Group), call.MaxGroupBytes)
	case len(r.Owner) > call.MaxOwnerBytes:
		return call.Invalidf("owner has %d bytes, more than the limit of %d", len(r.Owner), call.MaxOwnerBytes)
	case len(r.Options) > call.MaxOptions:
		return call.Invalidf("%d options are more than the limit of %d", len(r.Options), call.MaxOptions)
	case r.Rate < 0, r.Rate == 0 && r.Op.Creates() && len(r.Options) == 0:
		return call.Invalidf("kbps must be above zero")
	case r.Rate > call.MaxRate:
		return call.Invalidf("kbps is above the limit of %d", call.MaxRate)
	case r.TTL < 0, r.TTL == 0 && r.Op.Creates():
		return call.Invalidf("ttl must be above zero")
	case r.Wait < 0, r.Wait > call.MaxWait:
		return call.Invalidf("wait must be between 0s and %v", call.MaxWait)
	case r.Limit < 0, r.Limit > call.MaxPageSize:
		return call.Invalidf("page size must be at most %d", call.MaxPageSize)
	case r.Path != "" && len(r.Links) > 0:
		return call.Invalidf("give a path or links, not both")
	case r.Op == call.Ensure || r.Sequence != 0:
		return malformedSequenced(r)
	}
	return nil
}
