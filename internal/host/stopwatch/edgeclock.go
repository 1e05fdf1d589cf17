package stopwatch

import "time"

// driftPart bounds how far two machines' stopwatches drift apart: by one part in so many.
const driftPart = 1000

// EdgeClock relates an edge's time to this machine's stopwatch, so that a stated expiry needs no wall clock.
// When the edge's clock showed reading, the stopwatch was between earliest and latest.
type EdgeClock struct{ reading, earliest, latest time.Time }

// When bounds the moment at which the edge's clock shows a time.
func (c *EdgeClock) When(t time.Time) (earliest, latest time.Time) {
	d := t.Sub(c.reading)
	drift := d.Abs() / driftPart
	return c.earliest.Add(d - drift), c.latest.Add(d + drift)
}

// Observe takes a reading that the edge made between two moments. One that falls behind the earlier ones is left out:
// the edge's machine was frozen, and its clock will leap forward as soon as it hears from a peer.
func (c *EdgeClock) Observe(reading, sent, answered time.Time) {
	if c.reading.IsZero() {
		*c = EdgeClock{reading, sent, answered}
		return
	}
	earliest, latest := c.When(reading)
	if sent.After(latest) {
		return
	}
	// Otherwise the reading may be too late: somebody else has extended further, and the expiry stays where that put it.
	if answered.After(earliest) && answered.Before(latest) && !reading.Equal(c.reading) {
		latest = answered
	}
	if sent.After(earliest) {
		earliest = sent
	}
	*c = EdgeClock{reading, earliest, latest}
}

// SteadyClock is an edge's clock since it last stood or leapt.
type SteadyClock struct {
	EdgeClock
	Since time.Time
}

// Follow takes a reading as Observe does, except that it starts afresh from one that disagrees with the earlier ones.
func (c *SteadyClock) Follow(reading, sent, answered time.Time) {
	if earliest, latest := c.When(reading); c.reading.IsZero() || sent.After(latest) || answered.Before(earliest) {
		*c = SteadyClock{Since: answered}
	}
	c.Observe(reading, sent, answered)
}
