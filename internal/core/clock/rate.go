package clock

import (
	"time"

	"headroom/internal/core/unit"
)

// PPM is how many parts in a million a monotonic clock gains on the true time.
type PPM int64

const (
	// maxDrift is as much as Linux will correct in the wall clock, so any oscillator within it passes for sound.
	maxDrift PPM = 500
	// wander is how far a rate may move from its measurement, as when the machine warms up.
	wander PPM = 200
	// A wall clock that moves faster than this against the monotonic one has been set, or has shown a freeze.
	steepest PPM = 5000

	shortestSpan = 10 * time.Second
	longestSpan  = 8 * time.Hour
)

func (p PPM) of(period time.Duration) time.Duration {
	return period / time.Millisecond * time.Duration(p)
}

func ppmOf(part, period time.Duration) PPM { return PPM(part / (period / time.Millisecond)) }

// Least is the least true time that can have passed while a sound monotonic clock reached a reading. A
// stopwatch that runs on it never runs fast.
func Least(reading unit.Mono) time.Duration {
	return time.Duration(reading - reading/unit.Mono(1e6/maxDrift))
}

// Rate is a measurement of the monotonic clock. The zero Rate says that there is none yet.
type Rate struct {
	Gain PPM           `pb:"1"`
	Span time.Duration `pb:"2"`
}

// worst is the most that the clock may gain, or with a negative sign lose. Safety rests on it, so a
// measurement can only raise it: freezes too short to notice make a fast clock measure as a sound one.
func (r Rate) worst(sign PPM) PPM { return max(maxDrift, sign*r.Gain+wander) }

// followed is how much of a gain, or with a negative sign a loss, is put down to the oscillator and corrected
// by the wall clock alone. It narrows as the measurement lengthens, so that a faulty wall clock can do less.
func (r Rate) followed(sign PPM) PPM {
	likely := max(maxDrift, sign*r.Gain)
	if r.Span > 0 {
		likely = min(likely, max(0, sign*r.Gain+ppmOf(2*MaxLead, r.Span)))
	}
	return likely + wander
}

// comparison is where the wall clock and the peers put the origin, at a time when peers agreed with this node.
type comparison struct {
	at          unit.Mono
	wall, peers origin
}

// rateMeter measures the monotonic clock against the wall clock, which is the precise reference. Any one
// wall clock may be wrong, so a measurement counts only if the peers' times bear it out.
type rateMeter struct {
	rate        Rate
	running     bool
	first, last comparison
}

// interrupt keeps the rate, but starts the next measurement afresh.
func (m *rateMeter) interrupt() { m.running = false }

func (m *rateMeter) take(c comparison) {
	stepped := c.wall.Sub(m.last.wall).Abs() > time.Millisecond+steepest.of(min(c.at.Sub(m.last.at), calmPeriod*2))
	if stepped || !m.running {
		m.first, m.running = c, true
	}
	m.last = c
	span, gain := c.at.Sub(m.first.at), m.first.wall.Sub(c.wall)
	byPeers := m.first.peers.Sub(c.peers)
	if span < shortestSpan || (gain-byPeers).Abs() > gain.Abs()/4+wander.of(span)/2 {
		return
	}
	m.rate = Rate{Gain: ppmOf(gain, span), Span: span}
	if span > longestSpan { // Forgetting the older half lets the rate follow the seasons.
		m.first = comparison{m.first.at.Add(span / 2), m.first.wall.Add(-gain / 2), m.first.peers.Add(-byPeers / 2)}
	}
}
