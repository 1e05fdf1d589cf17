// Package clock keeps a node's time. It runs on the monotonic clock, so a large step of the
// wall clock does not move it, and it takes the wall clock's word only when peers agree.
//
// Now is always safe for ending reservations: it is never ahead of the true time by more than
// Lead. It may be far behind, after a start or a suspension, and then it is not Trusted.
package clock

import (
	"math/rand/v2"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Tolerance is how far two nodes' times may differ and still agree.
const Tolerance = 200 * time.Millisecond

// Accuracy is how close to the true time every clock but one is assumed to be.
const Accuracy = 50 * time.Millisecond

// MaxLead is the most that Lead and Lag return.
const MaxLead = Tolerance + Accuracy

const (
	jump        = Tolerance / 2         // a leap of the wall clock that may mean the node was suspended
	creep       = 10 * time.Millisecond // a gain on the wall clock that is taken for drift, not for a step
	slewShare   = 2000                  // it is given up at one part in this many, or a wall clock that runs slow would drag the time along
	sampleLife  = 10 * time.Second
	sampleDrift = 2 * time.Millisecond // how far two sound clocks can part in that time
	calmPeriod  = time.Second          // between pings, to one peer at a time
	firstPeriod = 50 * time.Millisecond
	slowPeriod  = 400 * time.Millisecond // between pings to all peers, while not trusted
)

// maxSlip is how far suspensions can leave a trusted clock behind a sound wall clock: it was just
// within Tolerance of a peer whose wall clock errs the other way, and has since missed less than a jump.
const maxSlip = Tolerance + 2*Accuracy + jump

// origin is the calendar time at which the monotonic clock read zero. Each opinion of the
// time is kept as one, so that it stays comparable as time passes.
type origin = unit.Time

// sample is what one peer said.
type sample struct {
	peer    unit.NodeID
	taken   bool
	at      unit.Mono
	origin  origin
	least   origin        // by the time that it stated, or that it first stated if it has only repeated itself
	margin  time.Duration // half the round trip
	trusted bool
	doubted bool // this node may have been frozen since, so it supports nothing
}

// Clock is one node's time.
type Clock struct {
	rand    *rand.Rand
	mono    unit.Mono
	now     unit.Time
	origin  origin
	wall    origin
	settled origin // the wall clock's origin when peers were last asked afresh
	lowest  origin // the wall clock's earliest since a peer last confirmed the time; a gain on it may be a suspension
	told    origin // the latest that a sure peer has stated since this clock was last trusted
	adopted bool   // origin came from a wall clock that peers confirmed
	trusted bool
	leapt   bool // only a leap of the wall clock, on which no peer has spoken yet, keeps it from being trusted

	samples []sample
	nonce   uint64
	turn    int
	period  time.Duration
	pingAt  unit.Mono
	pingAll bool
	pinged  unit.Instant // the clocks at the latest ping
}

// New returns a clock that knows only that the time is at least floor.
func New(now unit.Instant, floor unit.Time, rng *rand.Rand) *Clock {
	c := &Clock{rand: rng, mono: now.Mono, now: floor, origin: floor - unit.Time(now.Mono), wall: now.Wall - unit.Time(now.Mono)}
	c.lowest = c.wall
	c.askAfresh()
	return c
}

// SetPeers names the nodes to compare with.
func (c *Clock) SetPeers(peers []unit.NodeID) {
	c.samples = make([]sample, len(peers))
	for i, p := range peers {
		c.samples[i].peer = p
	}
	c.askAfresh()
	c.decide()
	c.tick()
}

// Advance takes a new reading of the machine's clocks.
func (c *Clock) Advance(now unit.Instant) {
	drift := (now.Mono.Sub(c.mono) + slewShare - 1) / slewShare
	c.mono, c.wall = now.Mono, now.Wall-unit.Time(now.Mono)
	if lead := c.origin.Sub(c.wall); lead > 0 && lead <= creep {
		c.origin = c.origin.Add(-min(lead, drift)) // being late is safe, so that needs no peer
	}
	c.lowest = min(c.lowest, c.wall)
	if gained := c.wall.Sub(c.lowest) > jump; gained && c.trusted || c.wall.Sub(c.settled).Abs() > jump {
		// A leap ahead is either a step or a suspension that the monotonic clock missed. Only peers can tell.
		// That holds too for a wall clock that was slow, and has leapt to this clock's time or short of it.
		// One that is taken back was neither, as when the process stopped between reading its two clocks.
		was, lead := c.trusted || c.leapt, c.wall.Sub(c.origin)
		c.trusted = !gained && (c.trusted && lead <= jump || c.leapt && lead.Abs() <= jump)
		c.leapt = was && !c.trusted
		c.askAfresh()
		c.decide()
	}
	c.tick()
}

func (c *Clock) tick() { c.now = max(c.now, c.origin+unit.Time(c.mono)) }

// Now is the node's time. It never goes back.
func (c *Clock) Now() unit.Time { return c.now }

// Mono is the latest monotonic reading.
func (c *Clock) Mono() unit.Mono { return c.mono }

// At returns the monotonic reading at which Now will reach t.
func (c *Clock) At(t unit.Time) unit.Mono { return unit.Mono(t - c.origin) }

// Trusted reports whether Now is within Tolerance of the peers' time, as far as is known.
func (c *Clock) Trusted() bool { return c.trusted }

// Latest is the latest time that there is any reason to think it may be.
func (c *Clock) Latest() unit.Time {
	if c.trusted {
		return c.now
	}
	return max(c.now.Add(max(0, c.offset())), max(c.wall, c.told)+unit.Time(c.mono))
}

// Lead bounds how far Now may be ahead of the true time.
func (c *Clock) Lead() time.Duration { return c.bound(1) }

// Lag bounds how far a trusted Now may be behind the true time, leaving aside suspensions.
func (c *Clock) Lag() time.Duration { return c.bound(-1) }

// bound is the clock's greatest error in one direction. Either this clock is accurate, or its
// peers' are, and then it is off by no more than it is off from them.
func (c *Clock) bound(sign unit.Time) time.Duration {
	var off time.Duration
	heard := false
	for _, s := range c.samples {
		if c.fresh(s) {
			off, heard = max(off, time.Duration(sign*(c.now-s.origin-unit.Time(c.mono)))+s.margin), true
		}
	}
	if !heard {
		return MaxLead
	}
	return min(Accuracy+creep+off, MaxLead)
}

// View describes the clock.
func (c *Clock) View() view.Clock {
	return view.Clock{Now: c.now, Trusted: c.trusted, Offset: c.offset()}
}

// Disputed reports whether the clock is untrusted although peers have answered.
func (c *Clock) Disputed() bool {
	_, against := c.votes(c.wall)
	return !c.trusted && (c.adopted || against > 0)
}

// Poll sends the pings that are due, and returns when the next one is.
func (c *Clock) Poll(send func(unit.NodeID, *wire.Ping)) unit.Mono {
	if len(c.samples) == 0 {
		return unit.Never
	}
	if c.mono < c.pingAt {
		return c.pingAt
	}
	c.turn, c.pinged = (c.turn+1)%len(c.samples), unit.Instant{Wall: c.wall + unit.Time(c.mono), Mono: c.mono}
	for i, s := range c.samples {
		if c.pingAll || !c.trusted || i == c.turn {
			send(s.peer, &wire.Ping{Nonce: c.nonce, Sent: c.mono})
		}
	}
	c.pingAll, c.pingAt = false, c.mono.Add(calmPeriod)
	if !c.trusted {
		c.pingAt, c.period = c.mono.Add(c.period), min(2*c.period, slowPeriod)
	}
	return c.pingAt
}

// Retry asks again at once if the clock is waiting for its peers, and this is one of them.
func (c *Clock) Retry(peer unit.NodeID) {
	if !c.trusted && slices.ContainsFunc(c.samples, func(s sample) bool { return s.peer == peer }) {
		c.pingAt = c.mono
	}
}

// Answer returns the reply to a ping. A node that is unsure offers its wall clock, or a
// cluster in which every node has just started could never agree. So does one whose wall clock is a
// little ahead, or nodes that were suspended together would talk each other into staying behind.
func (c *Clock) Answer(p *wire.Ping) *wire.Pong {
	pong := &wire.Pong{Nonce: p.Nonce, Sent: p.Sent, Time: c.now, Trusted: c.trusted}
	if lead := c.wall.Sub(c.origin); !c.trusted || lead > 0 && lead <= maxSlip {
		pong.Time = c.wall + unit.Time(c.mono)
	}
	return pong
}

// Hear takes a peer's reply.
func (c *Clock) Hear(from unit.NodeID, p *wire.Pong) {
	i := slices.IndexFunc(c.samples, func(s sample) bool { return s.peer == from })
	if i < 0 || p.Time <= 0 {
		return
	}
	s := sample{peer: from, taken: true, at: c.mono, origin: p.Time - unit.Time(c.mono), trusted: p.Trusted}
	s.least = s.origin
	was := c.trusted
	if was {
		c.told = 0
	}
	if p.Trusted {
		c.told = max(c.told, s.origin)
	}
	timed := p.Nonce == c.nonce && p.Sent >= 0 && p.Sent <= c.mono
	switch {
	case timed:
		s.margin = c.mono.Sub(p.Sent) / 2
		s.origin = s.origin.Add(s.margin)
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
	switch c.decide(); {
	case !s.confirms(c.origin):
		c.trusted = c.trusted && was // any support is older than this reply, and a freeze may lie between
	case p.Nonce == c.nonce:
		c.forgiveGain(p.Sent)
	}
	c.tick()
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

func (c *Clock) askAfresh() {
	for i := range c.samples {
		c.samples[i].taken = false
	}
	c.pingAfresh()
}

func (c *Clock) pingAfresh() {
	c.settled, c.nonce = c.wall, c.rand.Uint64()
	c.pingAt, c.pingAll, c.period = c.mono, true, firstPeriod
}

func (c *Clock) fresh(s sample) bool { return s.taken && c.mono.Sub(s.at) < sampleLife }

func (s sample) confirms(o origin) bool {
	return !s.doubted && s.origin.Sub(o).Abs() <= Tolerance-s.margin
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

func (c *Clock) decide() {
	if len(c.samples) == 0 { // a cluster of one has only its wall clock to go by, at start and for drift
		if !c.adopted && c.plausible(c.wall) || c.adopted && c.wall.Sub(c.origin).Abs() <= Tolerance {
			c.origin, c.adopted = c.wall, true
		}
		c.trusted, c.lowest = c.adopted, c.wall
		return
	}
	with, against := c.votes(c.origin)
	if w, a := c.votes(c.wall); w > 0 && w >= a && (!c.adopted || w > with || w == with && c.wallWinsTie()) {
		c.origin, c.adopted, with, against = c.wall, true, w, a
	}
	switch {
	case with > 0 && with >= against:
		c.trusted = c.adopted && c.plausible(c.origin)
	case against > max(with, 1), with == 0 && c.overtaken():
		c.trusted = false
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
