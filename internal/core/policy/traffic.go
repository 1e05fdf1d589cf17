package policy

import (
	"time"

	"headroom/internal/core/unit"
)

// traffic is what a steward has learnt of a link's requests from all of its edges together.
type traffic struct {
	common Sizes // what requests are like, for the edges that have seen few
	census census
	clumps clumping
	bias   bias
	lows   lowStarts
	trip   time.Duration
	tripAt unit.Mono // it last had a sample then
}

// learn takes an edge's Signal.
func (a *Allocator) learn(now unit.Mono, sig *Signal) {
	z, refill := sig.Sizes, likelyRefill(sig.Refill.duration())
	if c := &a.common; z.Samples >= min(c.Samples, remembered) {
		c.Samples, c.Mean, c.Large = z.Samples, sane(z.Mean), sane(z.Large)
	}
	a.learnPeak(z)
	a.trip, a.tripAt = aged(a.trip, now.Sub(a.tripAt)), now
	a.learnTrip(likelyRefill(sig.Trip.duration()))
	a.lows.learn(sig)
	a.census.take(sane(z.Sample))
	a.clumps.learn(&sig.Timing, float64(sig.Requests)/1000*a.bias.scale(), refill)
}

// learnTrip leans toward the slower edges, but one that has stalled must not delay every retry.
func (t *traffic) learnTrip(refill time.Duration) {
	switch {
	case t.trip == 0:
		t.trip = refill
	case refill > t.trip:
		t.trip += (min(refill, 3*t.trip) - t.trip) / 4
	default:
		t.trip += (refill - t.trip) / 8
	}
}

// learnPeak leaves a peak that the edges could not all hold at once to the one that saw it.
func (a *Allocator) learnPeak(z Sizes) {
	if c := &a.common; z.Peak > c.Peak && z.Peak <= a.link.capacity/4/unit.Kbps(len(a.edges)) {
		c.Peak, c.PeakEvery = z.Peak, z.PeakEvery
	}
}

// bias is how far the rates that a link's edges report are from the requests that they then count.
//
// A quiet edge knows a link's rate mostly from the reservations that were loaded in bulk, and so errs
// as all the others do. With rates too low, chance passes for clumps and boosts take the slack. With
// rates too high, clumps pass for chance. The steward hears enough requests to see either in a moment.
type bias struct {
	counted, claimed float64 // recent requests
	at               unit.Mono
	prompt           bool // slack is so scarce that nearly every request is reported at once
}

// learn takes the requests that one Signal counts, and the rate that all edges have claimed since the last.
func (b *bias) learn(now unit.Mono, counted uint8, perSecond float64) {
	passed := seconds(now.Sub(b.at))
	keep := 1 / (1 + passed/biasMemory.Seconds())
	b.counted, b.claimed, b.at = keep*(b.counted+float64(min(counted, mostGaps))), keep*(b.claimed+passed*perSecond), now
}

// scale is what to multiply the reported rates by. An edge within its band has requests that it has yet
// to tell of, so too few prove nothing unless the bands are narrow.
func (b *bias) scale() float64 {
	least := 1.0
	if b.prompt {
		least = leastScale
	}
	return max((b.counted+biasPrior)/(b.claimed+biasPrior), least)
}
