package record

import (
	"math"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// Habits are what callers do to be rejected less often. With any of them, a run's false rejects are not the headline's.
type Habits struct {
	// Hint is how long before each first try they give a hint.
	Hint time.Duration `json:",omitempty"`
	// TopologyWait is the topology's wait, to which each first try leaves itself.
	TopologyWait time.Duration `json:",omitempty"`
	// Lowest is a last option for each timed request that has no terms and asks for more. It is sent as an Ensure,
	// which is repeated at once, with a wait, if it starts low.
	Lowest unit.Kbps `json:",omitempty"`
}

// RaiseWait is the wait of that repeat.
const RaiseWait = time.Second

// Adapts reports whether a request has Lowest as its last option.
func (h *Habits) Adapts(q *Request) bool {
	return h.Lowest > 0 && q.Rate > h.Lowest && q.Terms == 0 && !q.Standing()
}

// HintFor returns the hint for a request's best option.
func (h *Header) HintFor(q *Request, id string) call.Request {
	terms := h.Terms.At(q.Terms)
	return call.Request{Op: call.Hint, ID: id, Path: h.Network.Paths[q.Path].Name, Rate: q.Rate, Class: terms.Class, Group: terms.Group}
}

// WantsRaise reports whether a request has started low, and is to be kept.
func (r *Record) WantsRaise(i uint32, now time.Duration) bool {
	q := &r.Requests[i]
	return r.Adapts(q) && q.Option > 0 && q.ReleaseDue(now, r.Retries) > now
}

// Raise returns the call that repeats such a request. Until that is answered, the request may have either rate.
func (r *Record) Raise(i uint32, id string) call.Request {
	r.Requests[i].Notes |= RenewalUnsure
	c := r.Reserve(i, id)
	c.Wait, c.Selective = RaiseWait, false
	return c
}

// NoteRaise takes the reply to that call, which has also renewed the request.
func (r *Record) NoteRaise(i uint32, now time.Duration, a Reply) {
	q := &r.Requests[i]
	if a.Outcome != call.OK {
		return
	}
	q.Expires, q.Notes = max(q.Owed(), min(a.Expires, now+q.TTL)), q.Notes&^RenewalUnsure|Renewed
	if a.Misplaced {
		q.Notes |= Misplaced
	} else if a.Option == 0 {
		q.RaiseMicros = uint32(min((now-q.Admitted)/time.Microsecond+1, math.MaxUint32))
	}
}

// Raised is when the client heard that a request which started low had its full rate, or Never.
func (r *Request) Raised() time.Duration {
	if r.RaiseMicros == 0 {
		return Never
	}
	return r.Admitted + time.Duration(r.RaiseMicros)*time.Microsecond
}

// mayHold reports whether a read of an admitted request may show a rate.
func (h *Header) mayHold(q *Request, sent time.Duration, shown unit.Kbps) bool {
	_, admitted := h.Held(q)
	switch {
	case sent >= q.Raised():
		return shown == q.Rate
	case h.Adapts(q) && (q.RaiseMicros > 0 || q.Notes&RenewalUnsure != 0):
		return shown == q.Rate || shown == admitted
	}
	return shown == admitted
}
