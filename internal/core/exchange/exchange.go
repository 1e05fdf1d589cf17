// Package exchange keeps an edge and a steward's leader up to date with each other over a
// network that loses and reorders, with no message spent on acknowledgements alone.
//
// Each side sends only what has changed, and numbers its messages. An urgent message is
// answered, and repeated until it is. A quiet one is not: if it is lost, the next message
// shows a gap, and the receiver asks for everything again. Safety rests on none of this.
package exchange

import (
	"time"

	"headroom/internal/core/unit"
)

const (
	minPatience = 100 * time.Millisecond
	maxPatience = 500 * time.Millisecond

	// silence is how long an urgent message goes unanswered before the other side counts as unreachable.
	silence = time.Second
)

// Header leads every message.
type Header struct {
	Seq    uint64 `pb:"1"`
	Ack    uint64 `pb:"2"` // This is the highest Seq received.
	Full   bool   `pb:"3"` // The message says everything, and not only what has changed.
	Urgent bool   `pb:"4"` // The receiver must answer now.
	Resend bool   `pb:"5"` // The receiver must answer with a full message.

	// Deferred is for how long the sender chose to keep this message back. It does not count toward the
	// round trip, which should show how quickly the sender can answer when it must.
	Deferred time.Duration `pb:"6"`
}

// End is one side's state. The zero End has sent and heard nothing.
type End struct {
	sent, got    uint64
	acked, paged uint64 // The other side has had this message, and this one was the last further page.
	whole        bool   // No message is missing up to got.
	owed         bool   // An answer is due.
	full         bool   // The next message must be full.
	resend       bool   // The next message must ask for a full one.

	awaited  uint64    // This is the oldest urgent message not yet answered, or zero.
	latest   uint64    // This is the newest urgent message.
	since    unit.Mono // The awaited message was sent then. Zero means that the time is not known.
	deadline unit.Mono
	latestAt unit.Mono // The newest urgent message was sent then.
	askedAt  unit.Mono // See AskedAt.
	tries    int
	unheard  bool // The other side was silent before a Resync, and has not answered since.

	// One urgent message at a time is timed. Its answer is known by an Ack from before any repeat.
	timed, repeated uint64
	timedAt         unit.Mono
	trip, lastTrip  time.Duration
}

// Restart forgets the other side, which has been replaced, and begins a full exchange with the new one.
func (e *End) Restart() {
	*e = End{sent: e.sent, trip: e.trip, askedAt: e.askedAt, owed: true, full: true, resend: true}
}

// Resync is Restart on news that does not show that the other side can hear this one.
func (e *End) Resync(now unit.Mono) {
	silent := e.Silent(now)
	e.Restart()
	e.unheard = silent
}

// GiveUp counts the other side as silent until it answers.
func (e *End) GiveUp() { e.unheard = true }

// Receive notes a message, and reports whether it is newer than all before it, and
// whether it answers an urgent one.
func (e *End) Receive(now unit.Mono, h Header) (fresh, answer bool) {
	if h.Seq <= e.got {
		return false, false
	}
	e.whole = h.Full || e.whole && h.Seq == e.got+1
	e.got, e.acked = h.Seq, h.Ack
	e.owed = e.owed || h.Urgent || h.Resend
	e.full = e.full || h.Resend
	if e.latest != 0 && h.Ack >= e.latest {
		e.askedAt = e.latestAt
	}
	if e.timed != 0 && h.Ack >= e.timed {
		e.askedAt = max(e.askedAt, e.timedAt)
		if e.repeated == 0 || h.Ack < e.repeated {
			trip := now.Sub(e.timedAt)
			e.measure(trip - min(max(h.Deferred, 0), trip))
		}
		e.timed = 0
	}
	answer = e.awaited != 0 && h.Ack >= e.awaited
	if answer {
		e.answered(now, h.Ack)
	}
	e.resend = (!e.whole || e.unheard) && e.awaited == 0
	return true, answer
}

func (e *End) answered(now unit.Mono, ack uint64) {
	e.awaited, e.tries, e.unheard = 0, 0, false
	if ack < e.latest {
		// When the next oldest was sent is not known.
		e.awaited, e.since, e.deadline = e.latest, 0, now.Add(e.patience())
	}
}

// measure follows slow trips faster than quick ones: an answer that needed no commit is
// quicker than a refill. One very slow trip may be a hiccup, but two running are believed.
// So are two that are far quicker, since an edge may ask too seldom to forget a slow spell by degrees.
func (e *End) measure(trip time.Duration) {
	switch {
	case e.trip == 0:
		e.trip = trip
	case min(trip, e.lastTrip) > 2*e.trip:
		e.trip = min(trip, e.lastTrip)
	case max(trip, e.lastTrip) < e.trip/3:
		e.trip = max(trip, e.lastTrip) * 3 / 2
	case trip > e.trip:
		e.trip += (min(trip, 4*e.trip) - e.trip) / 4
	default:
		e.trip += (trip - e.trip) / 8
	}
	e.lastTrip = trip
}

// AskedAt is when the last urgent message was sent that the other side is known to have had, or zero.
func (e *End) AskedAt() unit.Mono { return e.askedAt }

// Trip is the usual time from an urgent message to its answer, or zero before the first.
func (e *End) Trip() time.Duration { return e.trip }

func (e *End) patience() time.Duration {
	return max(min(minPatience<<min(e.tries, 3), maxPatience), min(4*e.trip, 2*silence))
}

// Overdue reports whether an urgent message has gone unanswered for so long that it must be repeated.
func (e *End) Overdue(now unit.Mono) bool { return e.awaited != 0 && now >= e.deadline }

// Due reports whether a message must be sent even if nothing has changed.
func (e *End) Due(now unit.Mono) bool { return e.owed || e.resend || e.Overdue(now) }

// Tries counts the repeats since the last answer.
func (e *End) Tries() int { return e.tries }

// Silent reports whether the other side seems unreachable.
func (e *End) Silent(now unit.Mono) bool {
	return e.unheard || e.tries > 1 && now.Sub(e.since) >= silence
}

// PutOff notes a message that this side may not take yet. The other side is not silent, although the wait for its answer goes on.
func (e *End) PutOff(now unit.Mono, h Header) {
	if e.awaited != 0 && h.Ack >= e.awaited {
		e.since = now
	}
}

// Wake is when Overdue will next turn true.
func (e *End) Wake() unit.Mono {
	if e.awaited == 0 {
		return unit.Never
	}
	return e.deadline
}

// Next returns the header of a message that is about to be sent.
func (e *End) Next(now unit.Mono, urgent bool) Header {
	overdue := e.Overdue(now)
	e.sent++
	h := Header{Seq: e.sent, Ack: e.got, Full: e.full || overdue, Resend: e.resend || overdue}
	h.Urgent = urgent || h.Resend
	e.owed, e.full, e.resend = false, false, false
	if h.Urgent {
		e.latest, e.latestAt = e.sent, now
	}
	if h.Urgent && e.timed == 0 {
		e.timed, e.timedAt, e.repeated = e.sent, now, 0
	} else if overdue && e.repeated == 0 {
		e.repeated = e.sent
	}
	switch {
	case overdue:
		e.tries++
		if e.since == 0 {
			e.since = now
		}
		e.deadline = now.Add(e.patience())
	case h.Urgent && e.awaited == 0:
		e.awaited, e.since, e.deadline = e.sent, now, now.Add(e.patience())
	}
	return h
}

// Hurry makes a full message due now, as when the last went to the wrong node.
func (e *End) Hurry(now unit.Mono) {
	e.full, e.resend = true, true
	e.deadline = now
}
