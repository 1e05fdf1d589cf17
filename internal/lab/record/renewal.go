package record

import (
	"time"

	"headroom/internal/core/call"
)

// renewalRetry is how soon a client repeats an Extend that failed.
const renewalRetry = 2 * time.Second

// Refusal is an Extend of a live reservation that did not succeed.
type Refusal struct {
	At      time.Duration // when it was answered, or given up
	Request uint32
	Outcome call.Outcome
}

// FirstRenewal is when a client first extends an admitted request, or Never. The standing
// ones were placed together, so their renewals are spread over one period.
func (r *Record) FirstRenewal(i uint32) time.Duration {
	q := &r.Requests[i]
	period := r.Terms.At(q.Terms).Renew
	switch {
	case period == 0 || q.Admitted == Never:
		return Never
	case q.Standing():
		const slots = 1009
		return r.renewalAt(q, max(0, q.Admitted+period)*time.Duration(i%slots)/slots)
	}
	return r.renewalAt(q, q.Admitted+period)
}

// Renew notes the reply to an Extend, and returns when the next one is due, or Never.
func (r *Record) Renew(i uint32, now time.Duration, a Reply) time.Duration {
	q := &r.Requests[i]
	if a.Outcome == call.OK {
		q.Expires, q.Notes = max(q.Owed(), min(a.Expires, now+q.TTL)), q.Notes|Renewed
		r.Parts[0].Renewals++
		return r.renewalAt(q, now+r.Terms.At(q.Terms).Renew)
	}
	if a.Outcome == Silent || a.Outcome == call.Unavailable {
		q.Notes |= RenewalUnsure
	}
	if now < q.ReleaseSent {
		r.Refusals = append(r.Refusals, Refusal{At: now, Request: i, Outcome: a.Outcome})
	}
	return r.renewalAt(q, now+renewalRetry)
}

// renewalAt gives Never in place of a time at which the reservation or the trace is over.
func (r *Record) renewalAt(q *Request, at time.Duration) time.Duration {
	if at >= min(q.LiveUntil(), q.HoldEnds(), r.Duration) {
		return Never
	}
	return at
}
