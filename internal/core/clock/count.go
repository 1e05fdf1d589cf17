package clock

import (
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps a Count informed of what the clock does and hears.

// Count says how much of the time no stopwatch has counted.
func (c *Clock) Count() *Count { return &c.count }

// SetStopwatch names the monotonic clock. One without a name gets a random one, and so measures no time before this process.
func (c *Clock) SetStopwatch(id unit.StopwatchID) {
	if c.count.own = id; id == 0 {
		c.count.own = unit.StopwatchID(c.rand.Uint64() | 1)
	}
}

// TakeLog counts on from where a log ends, which must not be after Now. The time since then is a gap, unless the clock has just
// been resumed from a Memo and the boot mark shows that the log is the one for which that was left.
func (c *Clock) TakeLog(log Account, marked bool) {
	if c.recount(); marked && c.adopted {
		c.count.goOn(log, c.moment())
	} else {
		c.count.reopen(log, c.moment())
	}
	for _, s := range c.samples {
		c.count.read(s.reading, c.moment())
	}
	c.recount()
}

// Sightings are what a log must have, beside the leaps, for the gap after its end to be measured.
func (c *Clock) Sightings() []Sighting { return c.count.sightings(c.moment()) }

// Reading is that of this node's stopwatch.
func (c *Clock) Reading() Reading { return Reading{c.count.own, c.mono} }

func (c *Clock) moment() moment { return moment{c.now, c.mono} }

// recount follows every change of the time or the trust.
func (c *Clock) recount() {
	if own := c.now - unit.Time(c.mono); own != c.counted {
		c.count.gain(own.Sub(c.counted), c.moment())
		c.counted = own
	}
	if c.trusted {
		c.count.trust(c.moment())
	}
}

// correctDrift moves the time ahead by what the stopwatch is taken to have lost. That is no gap.
func (c *Clock) correctDrift(by time.Duration) {
	c.origin, c.lowest, c.counted = c.origin.Add(by), c.lowest.Add(by), c.counted.Add(by)
}

// sight notes the stopwatch in a timed reply. It was read no earlier than the ping left, unless this node was frozen in between.
func (c *Clock) sight(s sample, p *wire.Pong) {
	if s.reading.Stopwatch != 0 && c.trusted && !s.disputes(c.origin) {
		c.count.sight(s.reading, c.origin+unit.Time(p.Sent))
	}
}

// Question is a ping whose reply HearStopwatch can date.
func (c *Clock) Question() *wire.Ping { return &wire.Ping{Nonce: c.nonce, Sent: c.mono} }

// HearStopwatch takes only the stopwatch's reading from a reply, which may be that of a node with no say in the time.
func (c *Clock) HearStopwatch(p *wire.Pong) {
	s := sample{reading: Reading{p.Stopwatch, p.Shows}, margin: c.mono.Sub(p.Sent) / 2}
	s.origin = (p.Time - unit.Time(c.mono)).Add(s.margin)
	if c.count.read(s.reading, c.moment()); c.timed(p) {
		c.sight(s, p)
	}
}

// timed reports whether a reply is to a question that still counts.
func (c *Clock) timed(p *wire.Pong) bool {
	return p.Nonce == c.nonce && p.Sent >= 0 && p.Sent <= c.mono
}
