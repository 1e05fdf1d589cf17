package client

import "time"

// driftPart bounds how far two machines' stopwatches drift apart: by one part in so many.
const driftPart = 1000

// clocksApart is more than an edge's time and a sound wall clock differ by.
const clocksApart = 300 * time.Millisecond

// edgeClock relates an edge's time to this machine's stopwatch, so that a stated expiry needs no wall clock.
// When the edge's clock showed reading, the stopwatch was between earliest and latest.
type edgeClock struct{ reading, earliest, latest time.Time }

// when bounds the moment at which the edge's clock shows a time.
func (c *edgeClock) when(t time.Time) (earliest, latest time.Time) {
	d := t.Sub(c.reading)
	drift := d.Abs() / driftPart
	return c.earliest.Add(d - drift), c.latest.Add(d + drift)
}

// observe takes a reading that the edge made between two moments. One that falls behind the earlier ones is left out:
// the edge's machine was frozen, and its clock will leap forward as soon as it hears from a peer.
func (c *edgeClock) observe(reading, sent, answered time.Time) {
	if c.reading.IsZero() {
		*c = edgeClock{reading, sent, answered}
		return
	}
	earliest, latest := c.when(reading)
	if sent.After(latest) {
		return
	}
	// Otherwise the reading may be too late: somebody else has extended further, and the expiry stays where that put it.
	if answered.After(earliest) && !reading.Equal(c.reading) {
		latest = earlier(latest, answered)
	}
	if sent.After(earliest) {
		earliest = sent
	}
	*c = edgeClock{reading, earliest, latest}
}

// peersAnswerWithin is long enough for an edge that was frozen to hear the time from any peer that is in reach.
const peersAnswerWithin = 2 * time.Second

// steadyClock is an edge's clock since it last stood or leapt.
type steadyClock struct {
	edgeClock
	since time.Time
}

// follow takes a reading as observe does, except that it starts afresh from one that disagrees with the earlier ones.
func (c *steadyClock) follow(reading, sent, answered time.Time) {
	if earliest, latest := c.when(reading); c.reading.IsZero() || sent.After(latest) || answered.Before(earliest) {
		*c = steadyClock{since: answered}
	}
	c.observe(reading, sent, answered)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
