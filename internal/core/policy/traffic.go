package policy

import (
	"time"

	"headroom/internal/core/unit"
)

// traffic is what a steward has learnt of a link's requests from all of its edges together.
type traffic struct {
	common    Sizes // what requests are like, for the edges that have seen few
	census    census
	clumps    clumping
	shortfall shortfall
	trip      time.Duration
}

// learn takes an edge's Signal.
func (a *Allocator) learn(sig *Signal) {
	z, refill := sig.Sizes, likelyRefill(sig.Refill.duration())
	if c := &a.common; z.Samples >= min(c.Samples, remembered) {
		c.Samples, c.Mean, c.Large = z.Samples, sane(z.Mean), sane(z.Large)
	}
	a.learnPeak(z)
	a.learnTrip(refill)
	a.census.take(sane(z.Sample))
	a.clumps.learn(&sig.Timing, float64(sig.Usual)/1000*a.shortfall.scale(), refill)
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

// shortfall is how far the rates that a link's edges report fall short of the requests that they then count.
//
// A quiet edge knows a link's part of its requests mostly from the reservations that were loaded in bulk.
// Where sessions are brief, that is far too little at every edge alike. Chance would then pass for
// clumps, and boosts would take the slack. The steward hears enough requests to see it in a moment.
type shortfall struct {
	counted, claimed float64 // recent requests
	at               unit.Mono
}

// learn takes the requests that one Signal counts, and the rate that all edges have claimed since the last.
func (f *shortfall) learn(now unit.Mono, counted uint8, perSecond float64) {
	passed := seconds(now.Sub(f.at))
	keep := 1 / (1 + passed/shortfallMemory.Seconds())
	f.counted, f.claimed, f.at = keep*(f.counted+float64(min(counted, mostGaps))), keep*(f.claimed+passed*perSecond), now
}

// scale is never under 1, since an edge within its band counts requests that it has yet to tell of.
func (f *shortfall) scale() float64 {
	return max((f.counted+shortfallPrior)/(f.claimed+shortfallPrior), 1)
}
