package clock

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file weighs the peers' replies. Its rule is that nothing which a peer said before a possible
// freeze of this node may support the time after it.

const (
	sampleLife  = 10 * time.Second
	sampleDrift = sampleLife * time.Duration(maxDrift) / 1e6
	// driftRoom is how far a time can stray in a sample's life, by its oscillator and by following a faulty wall clock.
	// A peer confirms a time only with this to spare, so that it is within MaxLead for that long.
	driftRoom = sampleLife*time.Duration(2*maxDrift+wander)/1e6 + time.Millisecond
)

// sample is what one peer said.
type sample struct {
	peer    unit.NodeID
	taken   bool
	at      unit.Mono
	origin  origin
	least   origin        // This is the origin as stated, or as first stated if the peer has only repeated itself.
	wall    origin        // This is its wall clock's, or zero if the reply may be of any age.
	margin  time.Duration // This is half the round trip.
	reading Reading
	trusted bool
	doubted bool // This node may have been frozen since, so the sample supports nothing.
}

// Hear takes a peer's reply.
func (c *Clock) Hear(from unit.NodeID, p *wire.Pong) {
	i := slices.IndexFunc(c.samples[:c.asked], func(s sample) bool { return s.peer == from })
	if i < 0 || p.Time <= 0 {
		return
	}
	s := sample{peer: from, taken: true, at: c.mono, origin: c.Stated(p) - unit.Time(c.mono), reading: Reading{p.Stopwatch, p.Shows}, trusted: p.Trusted}
	c.count.read(s.reading, c.moment())
	s.least = s.origin
	was := c.trusted
	if was {
		c.told = 0
	}
	if p.Trusted {
		c.told = max(c.told, s.origin)
	}
	timed := c.timed(p)
	switch {
	case timed:
		s.margin = c.mono.Sub(p.Sent) / 2
		s.origin, s.wall = s.origin.Add(s.margin), (p.Wall - unit.Time(c.mono)).Add(s.margin)
	case !was || s.origin.Sub(c.origin) <= Tolerance:
		return // the reply to an earlier question may be of any age, so it can show only that this clock is behind
	}
	switch old := c.samples[i]; {
	case !s.disputes(c.origin), !was && !s.disputes(c.wall):
	case c.repeats(s, old, timed):
		s.least = old.least
	default:
		c.forgetSupport()
	}
	c.samples[i], c.leapt = s, false
	if !s.disputes(c.wall) { // The other replies may be from before a freeze, so they cannot overrule this one.
		c.weighWall()
	}
	if timed {
		c.borrow()
	}
	switch c.decide(); {
	case !s.confirms(c.origin):
		c.trusted = c.trusted && was // any support is older than this reply, and a freeze may lie between
	case p.Nonce == c.nonce:
		c.forgiveGain(p.Sent)
		c.meter.take(comparison{c.mono, c.wall, c.now.Add(c.offset()) - unit.Time(c.mono)})
	}
	c.followWalls()
	if c.tick(); timed {
		c.sight(s, p)
	}
}

// Stated is the time that a reply counts for. That is the peer's wall clock if it is a little ahead, or nodes that were suspended
// together would talk each other into staying behind. One that has leapt counts only if this node's has too, as it may just be wrong.
func (c *Clock) Stated(p *wire.Pong) unit.Time {
	margin := max(0, c.mono.Sub(p.Sent)/2)
	wall := sample{origin: (p.Wall - unit.Time(c.mono)).Add(margin), margin: margin}
	if lead := p.Wall.Sub(p.Time); lead > 0 && (lead <= jump || lead <= maxSlip && wall.confirms(c.wall)) {
		return p.Wall
	}
	return p.Time
}

// forgiveGain accepts what the wall clock had gained when a ping was sent, now that its reply
// has agreed. A suspension after that may have held the reply up too.
func (c *Clock) forgiveGain(sent unit.Mono) {
	then := c.settled
	if sent == c.pinged.Mono {
		then = c.pinged.Wall - unit.Time(sent)
	}
	c.lowest = max(c.lowest, min(then, c.wall))
}

// repeats reports whether a peer only says again what it has already held against this clock.
// If it has gained on this clock since, this node may have been frozen. If it has surely lost, its own
// clock has been set, which could hide a freeze.
func (c *Clock) repeats(s, old sample, timed bool) bool {
	gained := s.least.Sub(old.least) > sampleDrift
	lost := timed && old.least.Sub(s.origin) > s.margin+sampleDrift
	return c.fresh(old) && old.disputes(c.origin) && !old.disputes(s.origin) && !gained && !lost
}

// forgetSupport asks again those who agreed: if this node was frozen since, their word is wrong too.
// Those who disagreed still count, or each of them would wipe out the last one's vote.
func (c *Clock) forgetSupport() {
	for i, s := range c.samples {
		c.samples[i].taken, c.samples[i].doubted = s.taken && s.disputes(c.origin), true
	}
	c.pingAfresh()
}

func (c *Clock) fresh(s sample) bool { return s.taken && c.mono.Sub(s.at) < sampleLife }

func (s sample) confirms(o origin) bool {
	return !s.doubted && s.origin.Sub(o).Abs() <= Tolerance-driftRoom-s.margin
}

func (s sample) disputes(o origin) bool { return s.origin.Sub(o).Abs() > Tolerance+s.margin }

func (c *Clock) votes(o origin) (with, against int) {
	for _, s := range c.samples {
		switch {
		case !c.fresh(s):
		case s.confirms(o):
			with++
		case s.disputes(o):
			against++
		}
	}
	return with, against
}

// weighWall adopts the wall clock if peers prefer it.
func (c *Clock) weighWall() {
	with, _ := c.votes(c.origin)
	if w, a := c.votes(c.wall); w > 0 && w >= a && (!c.adopted || w > with || w == with && (c.borrowed || c.wallWinsTie())) && !c.leapInDoubt() {
		c.adoptWall()
	}
}

// adoptWall sets the time by the wall clock.
func (c *Clock) adoptWall() { c.origin, c.adopted, c.borrowed = c.wall, true, false }

// decide judges whether the time is trusted.
func (c *Clock) decide() {
	if c.alone { // a cluster of one has only its wall clock to go by, at start and for drift
		if !c.adopted && c.plausible(c.wall) || c.adopted && c.wall.Sub(c.origin).Abs() <= Tolerance {
			c.adoptWall()
		}
		c.trusted, c.lowest = c.adopted, c.wall
		return
	}
	switch with, against := c.votes(c.origin); {
	case c.leapInDoubt():
		c.trusted = false
	case with > 0 && with >= against:
		c.trusted = c.adopted && c.plausible(c.origin)
		c.noteAgreement()
	case against > max(with, 1), with == 0 && c.overtaken():
		c.trusted = false
	}
}

// noteAgreement dates the agreement by the newest reply that confirms the time.
func (c *Clock) noteAgreement() {
	for _, s := range c.samples {
		if c.fresh(s) && s.confirms(c.origin) {
			c.agreed = agreement{max(c.agreed.at, s.at), c.origin}
		}
	}
}

// wallWinsTie follows the wall clock's drift, or nodes whose monotonic clocks drift alike would
// confirm each other for ever. It follows a step only toward the peers.
func (c *Clock) wallWinsTie() bool {
	peers := c.now.Add(c.offset()) - unit.Time(c.mono)
	return c.wall.Sub(c.origin).Abs() <= creep || c.wall.Sub(peers).Abs() <= c.origin.Sub(peers).Abs()
}

// plausible reports whether an opinion is not behind what this node has already lived through.
// If peers confirm one that is, Now stands still until it has caught up.
func (c *Clock) plausible(o origin) bool { return (o + unit.Time(c.mono)).Add(Tolerance) >= c.now }

// overtaken reports whether a trusted peer is ahead. A trusted time has been confirmed, so one such peer is enough.
func (c *Clock) overtaken() bool {
	return slices.ContainsFunc(c.samples, func(s sample) bool {
		return c.fresh(s) && s.trusted && s.origin > c.origin && s.disputes(c.origin)
	})
}

func (c *Clock) offset() time.Duration {
	var offsets []time.Duration
	for _, s := range c.samples {
		if c.fresh(s) {
			offsets = append(offsets, (s.origin + unit.Time(c.mono)).Sub(c.now))
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}
