package clock

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// An expiry or a lease is stated in the time as it then was. This file remembers how wrong that may have been, for as long as any can last.

// past has two ages. Each is at least as long as anything that was stated in it, so what is older has ended.
type past struct {
	lead, olderLead time.Duration // The time may have been so far ahead in each, when an expiry was stated.
	present         time.Duration // It may have been so far ahead before the last frame.
	stated          bool          // An expiry has been stated since.

	battery   Sighting      // This is the latest. Its Deducted is what the time has lost against that clock, as in a freeze.
	olderLoss time.Duration // So much of that is from before this age.

	ageEnds unit.Mono
	known   knownLead
}

// knownLead is a bound on the lead at some agreement. It lasts through the moments in which no peer's reply is at hand.
type knownLead struct {
	agreement
	lead time.Duration
}

// closestLead is the lesser of Lead, and what the last known lead can have grown to, unless a reply shows that to be too little.
func (c *Clock) closestLead() time.Duration {
	k, own, lead := &c.count.past.known, c.now-unit.Time(c.mono), c.Lead()
	grown := k.lead + max(0, own.Sub(k.origin)) + maxDrift.of(c.mono.Sub(k.at))
	belies := func(s sample) bool { return c.fresh(s) && s.wall != 0 && own.Sub(s.wall)-s.margin+Accuracy > grown }
	if k.lead != 0 && grown < lead && !slices.ContainsFunc(c.samples, belies) {
		return grown
	}
	*k = knownLead{agreement{c.mono, own}, lead}
	return lead
}

// Remember comes before each frame. Its function says how long an expiry or a lease can last.
// It returns the lead that a log must have, which allows for any expiry that is stated before the next call.
func (c *Clock) Remember(longest func() time.Duration) time.Duration {
	p := &c.count.past
	if c.mono >= p.ageEnds {
		p.battery.Deducted -= p.olderLoss
		p.olderLead, p.lead, p.olderLoss, p.ageEnds = p.lead, 0, p.battery.Deducted, c.mono.Add(longest())
	}
	if p.present = 0; c.trusted {
		p.present = min(c.closestLead(), MaxLead)
	}
	if p.stated {
		p.lead, p.stated = max(p.lead, p.present), false
	}
	return max(c.PastLead(), p.present)
}

// NoteExpiry takes the news that one has been stated.
func (c *Clock) NoteExpiry() {
	p := &c.count.past
	p.lead, p.stated = max(p.lead, p.present), true
}

// PastLead bounds how far the time was ahead when an expiry that still stands was stated.
// Lead goes by the peers' wall clocks, and so no longer shows that once those have been set ahead too.
func (c *Clock) PastLead() time.Duration {
	return max(c.count.past.lead, c.count.past.olderLead)
}

// takeUp begins with a log, and with those of its sightings that no gap has followed.
func (k *Count) takeUp(log Account, since tape) {
	p := &k.past
	*p = past{lead: cmp.Or(log.Lead, MaxLead)}
	for _, s := range log.Sightings {
		if s.Reading.Stopwatch == k.own {
			p.known = knownLead{agreement{s.Reading.Shows, s.At - unit.Time(s.Reading.Shows)}, log.Lead}
		}
	}
	if i := since.find(battery); i >= 0 {
		p.battery = since.sightings[i]
	}
}

// sightBattery finds how far the time is behind what the battery clock has counted.
// A loss that is too small for a freeze may be drift, and wears off.
func (p *past) sightBattery(next Sighting) {
	last := p.battery
	counted := next.Reading.Shows.Sub(last.Reading.Shows)
	if last.Deducted <= jump {
		counted = Least(unit.Mono(counted))
	}
	if last.Reading.Stopwatch == battery && !hadLostItsTime(last) && counted >= 0 {
		next.Deducted = max(0, last.At.Add(last.Deducted+counted).Sub(next.At))
	}
	p.battery, p.olderLoss = next, min(p.olderLoss, next.Deducted)
}
