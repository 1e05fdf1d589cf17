// Package clock keeps a node's time. That time runs on the monotonic clock, which nothing steps or
// slews, and it is set by the wall clock only when peers agree with the wall clock. Failing that, it is borrowed from them.
//
// The package assumes that every wall clock but one is within Accuracy of the true time, and that a
// monotonic clock drifts no more than maxDrift, or than it has been measured to. It then keeps these invariants:
//
//  1. Now never goes back.
//  2. Once peers have agreed, Earliest is never after the true time. So capacity that is freed by
//     Earliest is never freed early, whether the clock is Trusted or not.
//  3. Without its peers, a wall clock moves Now no faster than the oscillator might drift,
//     however it is stepped or slewed.
//  4. Now may be far behind, after a start or a freeze. The clock is not Trusted while any reading
//     or reply gives reason to think so.
//
// Beyond that assumption, its Count says how much of the time only wall clocks have shown, so that no ttl need rest on them.
package clock

import (
	"math/rand/v2"
	"time"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Tolerance is how far two nodes' times may differ and still agree.
const Tolerance = 200 * time.Millisecond

// Accuracy is how close to the true time every wall clock but one is assumed to be.
const Accuracy = 50 * time.Millisecond

// MaxLead is the most by which a time that peers have just agreed with can be wrong.
const MaxLead = Tolerance + Accuracy

const (
	// A wall clock that gains more than jump on the monotonic one may have shown a freeze.
	jump = Tolerance / 2
	// A wall clock that is behind by no more than creep has drifted, rather than been set.
	creep = 10 * time.Millisecond
)

// origin is the calendar time at which the monotonic clock read zero. Each opinion of the
// time is kept as one, so that it stays comparable as time passes.
type origin = unit.Time

// agreement is the last occasion on which peers confirmed this node's time.
type agreement struct {
	at     unit.Mono
	origin origin
}

// Clock is one node's time.
type Clock struct {
	mono   unit.Mono
	now    unit.Time
	origin origin // Now runs from this one.
	wall   origin // This is the wall clock's, at the latest reading.
	lowest origin // This is the wall clock's earliest since a peer confirmed the time. A gain on it may be a freeze.
	told   origin // This is the latest that a trusted peer has stated since this clock was last trusted.
	agreed agreement

	adopted  bool // Peers have confirmed the origin.
	borrowed bool // It came from them or from the battery clock, and not from the wall clock.
	trusted  bool
	leapt    bool // Only a leap of the wall clock, on which no peer has spoken yet, withholds trust.

	wallDisputed bool

	alone   bool // The node is a cluster of one.
	samples []sample
	peers   int // So many of the samples are the peers', and the rest their stand-ins'.
	asked   int // So many are in use.
	count   Count
	counted origin // The count knows of every move of the time up to this one.
	memo    Memo
	meter   rateMeter
	battery batteryReading // This is the latest.
	pings
}

// New returns a clock that knows only that the time is at least floor.
func New(now unit.Instant, floor unit.Time, rng *rand.Rand) *Clock {
	c := &Clock{mono: now.Mono, now: floor, origin: floor - unit.Time(now.Mono), wall: now.Wall - unit.Time(now.Mono)}
	c.rand, c.lowest, c.counted = rng, c.wall, c.origin
	c.askAfresh()
	return c
}

// SetPeers names the nodes to compare with.
func (c *Clock) SetPeers(peers []unit.NodeID) {
	c.alone, c.samples = len(peers) == 0, make([]sample, len(peers))
	c.peers, c.asked = len(peers), len(peers)
	for i, p := range peers {
		c.samples[i].peer = p
	}
	c.askAfresh()
	c.decide()
	c.tick()
}

// Advance takes a new reading of the machine's clocks.
func (c *Clock) Advance(now unit.Instant) {
	elapsed := time.Duration(now.Mono).Truncate(time.Millisecond) - time.Duration(c.mono).Truncate(time.Millisecond)
	c.mono, c.wall = now.Mono, now.Wall-unit.Time(now.Mono)
	c.followDrift(c.meter.rate.followed(1).of(elapsed), c.meter.rate.followed(-1).of(elapsed))
	c.lowest = min(c.lowest, c.wall)
	c.dip = min(c.dip, c.wall)
	// An untrusted clock must not come to be trusted on replies from before a freeze.
	outdated := !c.trusted && c.wall.Sub(c.dip) > jump
	if gained := c.wall.Sub(c.lowest) > jump; gained && c.trusted || outdated || c.wall.Sub(c.settled).Abs() > jump {
		// A gain is a step, a slew, or a freeze that the monotonic clock missed. Only peers can tell which.
		// That holds too for a wall clock that was slow, and has leapt to this clock's time or short of it.
		// A leap that is taken back was none of them, as when the process stopped between its two readings.
		was, lead := c.trusted || c.leapt, c.wall.Sub(c.origin)
		c.trusted = !gained && (c.trusted && lead <= jump || c.leapt && lead.Abs() <= jump)
		c.leapt = was && !c.trusted
		c.askAfresh()
		c.decide()
	}
	c.tick()
}

// followDrift moves the time toward a wall clock that is close to it. A time daemon corrects the
// oscillator's drift in the wall clock alone, and a node that is cut off must keep up with that.
func (c *Clock) followDrift(back, forward time.Duration) {
	switch gap := c.wall.Sub(c.origin); {
	case gap < 0 && -gap <= creep+back:
		c.origin = c.origin.Add(-min(-gap, back))
	case gap > 0 && gap <= jump+forward && c.trusted:
		c.correctDrift(min(gap, forward))
	}
}

// tick follows every change of the origin, the readings or the trust.
func (c *Clock) tick() {
	c.now = max(c.now, c.origin+unit.Time(c.mono))
	invariant.Check(c.adopted || !c.trusted, "a clock is trusted only after peers have confirmed its origin")
	if !c.trusted {
		c.meter.interrupt()
	}
	if c.alone && c.trusted { // It may be given a peer at any time, and its error then counts from here.
		c.agreed = agreement{c.mono, c.origin}
	}
	c.recount()
	c.updateMemo()
}

// Now is the node's time. It never goes back.
func (c *Clock) Now() unit.Time { return c.now }

// Mono is the latest monotonic reading.
func (c *Clock) Mono() unit.Mono { return c.mono }

// At returns the monotonic reading at which Now will reach t.
func (c *Clock) At(t unit.Time) unit.Mono { return unit.Mono(t - c.origin) }

// Trusted reports whether Now is within Tolerance of the peers' time, as far as is known.
func (c *Clock) Trusted() bool { return c.trusted }

// Earliest is the earliest that the true time can be. It may go back a little as Lead changes.
func (c *Clock) Earliest() unit.Time { return c.now.Add(-c.Lead()) }

// Latest is the latest time that there is any reason to think it may be.
func (c *Clock) Latest() unit.Time {
	if c.trusted {
		return c.now
	}
	return max(c.now.Add(max(0, c.offset())), max(c.wall, c.told)+unit.Time(c.mono))
}

// Guess is Now if that is trusted, and otherwise the wall clock's time unless that is earlier. Unlike Latest, no single peer can move it.
func (c *Clock) Guess() unit.Time {
	if c.trusted {
		return c.now
	}
	return max(c.now, c.wall+unit.Time(c.mono))
}

// Lead bounds how far Now may be ahead of the true time. It exceeds MaxLead only as far as the
// time may have strayed since peers agreed with it.
func (c *Clock) Lead() time.Duration { return c.bound(1) }

// Lag bounds how far a trusted Now may be behind the true time, leaving aside freezes.
func (c *Clock) Lag() time.Duration { return c.bound(-1) }

// bound is the clock's greatest error in one direction. It is off by no more than it is off
// from a sound wall clock. Its peers' times count too, in case several wall clocks are wrong.
func (c *Clock) bound(sign unit.Time) time.Duration {
	own := c.now - unit.Time(c.mono)
	most := MaxLead
	if c.adopted && !c.alone {
		most += max(0, time.Duration(sign*(own-c.agreed.origin))+c.meter.rate.worst(PPM(sign)).of(c.mono.Sub(c.agreed.at)))
	}
	var off, first, second time.Duration // The last two are the greatest among trusted peers.
	heard := false
	for _, s := range c.samples {
		if !c.fresh(s) {
			continue
		}
		apart := time.Duration(sign*(own-s.origin)) + s.margin
		off, heard = max(off, apart), true
		if s.trusted && s.disputes(own) {
			first, second = max(first, apart), max(second, min(first, apart))
		}
	}
	if !heard {
		return most
	}
	// One peer may be wrong by any amount, but two that are sure of their time may be the right ones,
	// as when the time server of this node's whole region is wrong.
	return max(min(Accuracy+creep+max(off, c.offWalls(sign, most)), most), Accuracy+second)
}

// offWalls is how far the time is past a sound wall clock in one direction, up to most.
// One of any two is sound, so it goes by the second nearest.
func (c *Clock) offWalls(sign unit.Time, most time.Duration) time.Duration {
	own := c.now - unit.Time(c.mono)
	first, second := time.Duration(sign*(own-c.wall)), most
	for _, s := range c.samples {
		if c.fresh(s) && s.wall != 0 {
			apart := time.Duration(sign*(own-s.wall)) + s.margin
			first, second = min(first, apart), min(second, max(first, apart))
		}
	}
	return second
}

// View describes the clock.
func (c *Clock) View() view.Clock {
	return view.Clock{Now: c.now, Trusted: c.trusted, Disputed: c.Disputed(), Offset: c.offset(), Measured: c.meter.rate.Span > 0, GainPPM: int64(c.meter.rate.Gain)}
}

// Disputed reports whether the clock is untrusted although peers have answered.
func (c *Clock) Disputed() bool {
	_, against := c.votes(c.wall)
	return !c.trusted && (c.adopted || against > 0 || c.wallDisputed)
}

// SetWallDisputed stands in for the replies of peers that this node cannot talk to because of its time. It withholds no trust.
func (c *Clock) SetWallDisputed(disputed bool) { c.wallDisputed = disputed }
