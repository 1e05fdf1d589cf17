package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// memory is how long demand is remembered.
const memory = time.Second

// Gauge watches one edge's demand on one link. The zero Gauge is ready to use.
//
// Tell it of every event, then call Review before the next message could leave. Several events
// may share one Review. Call Review too when quota changes, and at the time it last named.
type Gauge struct {
	advice    Advice
	refill    time.Duration
	rate      float64 // Kbps a second, as of at
	at        unit.Mono
	size      unit.Kbps // the largest recent request
	need      unit.Kbps
	needUntil unit.Mono
	askAfter  unit.Mono
}

// Allows reports whether a request that fits in slack may be admitted. Treat a refusal as Short.
func (g *Gauge) Allows(_ unit.Mono, rate, slack unit.Kbps) bool { return rate <= slack }

// Admitted notes that rate was taken from slack.
func (g *Gauge) Admitted(now unit.Mono, rate unit.Kbps) { g.note(now, rate) }

// Rejected notes a rejected request; call it for every link of the path. short says that this
// link lacked the slack. hopeless says that some link which lacked it, this or another, is Full.
func (g *Gauge) Rejected(now unit.Mono, rate unit.Kbps, short, hopeless bool) {
	if hopeless && !short {
		return
	}
	g.note(now, rate)
	if short && (!hopeless || g.advice.Full) {
		g.need, g.needUntil = rate, now.Add(4*g.RetryAfter())
	}
}

// Freed notes that rate went back into slack, by a release or an expiry.
func (g *Gauge) Freed(unit.Mono, unit.Kbps) {}

// Advised takes the Advice of a line from the steward. Pass lines in order, dropping stale ones.
// refill is the time from an urgent report to this answer, or zero if this is no such answer.
func (g *Gauge) Advised(now unit.Mono, a Advice, refill time.Duration) {
	g.advice = Advice{Low: sane(a.Low), High: sane(a.High), Full: a.Full}
	if refill > 0 {
		g.refill = g.refillTime() + (min(refill, time.Second)-g.refillTime())/4
		g.askAfter = now.Add(g.refill)
	}
}

// Review says what to do, given the link's figures. slack is quota less used.
func (g *Gauge) Review(now unit.Mono, _, slack unit.Kbps) Move {
	m := Move{Next: unit.Never}
	if now >= g.needUntil {
		g.need = 0
	} else {
		m.Next = g.needUntil
	}
	switch {
	case slack > max(g.advice.High, g.need):
		m.Return, m.Send = slack-max((g.advice.Low+g.advice.High)/2, g.need), Quiet
	case slack >= max(g.advice.Low, g.need):
	case now >= g.askAfter:
		m.Send = Urgent
		g.askAfter = now.Add(4 * g.refillTime())
	default:
		m.Next = min(m.Next, g.askAfter)
	}
	return m
}

// Signal is what to put in the link's line. Call it whenever a line is sent, for any reason,
// with the figures that the line carries, so after any return.
func (g *Gauge) Signal(now unit.Mono, _, _ unit.Kbps) Signal {
	g.decay(now)
	return Signal{
		Rate: unit.Kbps(g.rate),
		Base: 2*g.size + unit.Kbps(2*g.rate*g.refillTime().Seconds()),
		Need: g.need,
	}
}

// Full reports whether the link is full, as far as this edge knows.
func (g *Gauge) Full() bool { return g.advice.Full }

// RetryAfter is when a request that has just been Rejected as short here is worth repeating.
// Answer with the longest over the short links.
func (g *Gauge) RetryAfter() time.Duration { return 4 * g.refillTime() }

func (g *Gauge) refillTime() time.Duration {
	if g.refill == 0 {
		return firstRefill
	}
	return g.refill
}

func (g *Gauge) note(now unit.Mono, rate unit.Kbps) {
	g.decay(now)
	g.rate += float64(rate) / memory.Seconds()
	g.size = max(rate, g.size-g.size/64)
}

func (g *Gauge) decay(now unit.Mono) {
	g.rate *= math.Exp(-float64(now.Sub(g.at)) / float64(memory))
	g.at = now
}
