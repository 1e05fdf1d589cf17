package record

import (
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// Silent is the outcome of a call that got no answer. The edge may have applied it.
const Silent call.Outcome = 0

// RetryMode is what clients do after a rejection that says quota is on its way.
type RetryMode uint8

// The retry modes.
const (
	// RetryProbe tries once more at retryAfter and releases an admit at once. The retry's
	// success is measured, while links carry what first answers admitted, as under the
	// ideal broker, which gets no second try.
	RetryProbe RetryMode = iota
	// RetryKeep holds what the retry admits, as a real caller would.
	RetryKeep
	// RetryNone never tries again.
	RetryNone
)

var retryModes = []string{"probe", "keep", "none"}

func (m RetryMode) String() string { return retryModes[m] }

// Set reads a mode's name. With Type, it makes a mode a command-line flag.
func (m *RetryMode) Set(name string) error {
	i := slices.Index(retryModes, strings.ToLower(name))
	if i < 0 {
		return errors.New("want probe, keep or none")
	}
	*m = RetryMode(i)
	return nil
}

// Type names the flag's value in help.
func (RetryMode) Type() string { return "MODE" }

// Request is one row of the trace and all that became of it. Make one with NewRequest.
type Request struct {
	Due  time.Duration // negative for a standing reservation
	TTL  time.Duration
	Hold time.Duration // from Due, or from zero if standing; Never if it is not released
	Rate unit.Kbps     // of its first option

	Sent     time.Duration // the first Reserve
	Answered time.Duration // its answer, or when the client gave up
	Admitted time.Duration // the acknowledgement, of whichever try got it
	Expires  time.Duration // as stated in that acknowledgement, or in the last renewal

	ReleaseSent  time.Duration // the first Release
	ReleaseAcked time.Duration

	Path        PathID // of its first option
	Terms       workload.TermsID
	RetryMicros uint32      // from the first answer until the retry's
	RaiseMicros uint32      // from the admit until it was raised to its first option; zero if it never was
	Link        unit.LinkID // that the first answer's rejection named
	First       call.Outcome
	Reason      call.Reason  // of the first answer
	Retried     bool         // Reserve was sent again
	Last        call.Outcome // of the latest try

	Placement // where it was admitted
	Notes     Notes
}

// Placement says which of a request's options it holds, and on which of that path's two routes.
type Placement struct {
	Option    uint8
	Protected bool
}

// Notes is a set of things that a client learned of a request after its admit.
type Notes uint8

// The notes. Those that begin with Heard come from its edge's events.
const (
	Renewed       Notes = 1 << iota
	RenewalUnsure       // an Extend got no definite answer, so it may outlast Expires
	Misplaced           // an answer or event showed it on none of the options that it asked for
	HeardAdmitted
	HeardEnded
	HeardOutOfOrder // an event came twice, before the admit, or after the end
)

// NewRequest returns a request that has not been sent.
func NewRequest(due time.Duration, path PathID, rate unit.Kbps, ttl, hold time.Duration) Request {
	return Request{
		Due: due, TTL: ttl, Hold: hold, Rate: rate, Path: path, Link: NoLink,
		Sent: Never, Answered: Never, Admitted: Never, Expires: Never, ReleaseSent: Never, ReleaseAcked: Never,
	}
}

// Reply is the answer to one Reserve.
type Reply struct {
	Outcome call.Outcome
	Reason  call.Reason
	Link    unit.LinkID
	Expires time.Duration
	Placement
	Misplaced bool
}

// Send notes that a Reserve was sent, for the first time or again.
func (r *Request) Send(now time.Duration) {
	if r.Sent == Never {
		r.Sent = now
		return
	}
	r.Retried, r.Last = true, Silent
}

// Answer notes the reply to the latest Reserve, or with the zero Reply that none will come.
func (r *Request) Answer(now time.Duration, a Reply) {
	if r.Answered == Never {
		r.Answered, r.First = now, a.Outcome
		if a.Outcome == call.Rejected {
			r.Reason, r.Link = a.Reason, a.Link
		}
	} else {
		// Rounding up keeps the retry's answer after whatever was answered along with it.
		r.RetryMicros = uint32(min((now-r.Answered+time.Microsecond-1)/time.Microsecond, math.MaxUint32))
	}
	r.Last = a.Outcome
	if a.Outcome == call.OK && r.Admitted == Never {
		r.Admitted, r.Expires, r.Placement = now, a.Expires, a.Placement
	}
	if a.Misplaced {
		r.Notes |= Misplaced
	}
}

// LastAnswered is when the latest try was answered.
func (r *Request) LastAnswered() time.Duration {
	return r.Answered + time.Duration(r.RetryMicros)*time.Microsecond
}

// Standing reports whether the request was placed before the clock started.
func (r *Request) Standing() bool { return r.Due < 0 }

// WantsRetry reports whether a request of the run proper is now owed its one retry.
func (r *Request) WantsRetry(m RetryMode) bool {
	return m != RetryNone && !r.Retried && r.First == call.Rejected && r.Reason == call.QuotaOnItsWay
}

// HoldEnds is when the trace releases the request, or Never.
func (r *Request) HoldEnds() time.Duration {
	if r.Hold == Never {
		return Never
	}
	return max(r.Due, 0) + r.Hold
}

// ReleaseDue is when a client that has had its last answer sends the Release, or Never.
// What may or may not have been applied is released at once, so that it strands nothing.
func (r *Request) ReleaseDue(now time.Duration, m RetryMode) time.Duration {
	switch {
	case r.Last == call.Rejected || r.Last == call.Invalid:
		return Never
	case r.Last != call.OK, r.Retried && !r.Standing() && m == RetryProbe:
		return now
	}
	return max(now, r.HoldEnds())
}

// Owed is when an admitted request expires. An edge whose clock runs ahead states a late expiry,
// but the ttl is all that it owes.
func (r *Request) Owed() time.Duration {
	if r.Notes&Renewed != 0 {
		return r.Expires
	}
	return min(r.Expires, r.Admitted+r.TTL)
}

// LiveUntil is when an admitted request stops being live.
func (r *Request) LiveUntil() time.Duration { return min(r.ReleaseSent, r.Owed()) }

// Read is one Get of a request's id. A client that repeats a Get after an error records
// only the last try.
type Read struct {
	Sent, Answered time.Duration
	Request        uint32       // an index into the record's requests
	Outcome        call.Outcome // OK, NotFound, MaybeLost, another error, or Silent
	Unconfirmed    bool
	Altered        bool // it came back with another rate, class, group or owner than was admitted
}
