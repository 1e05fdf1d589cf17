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
	trip   time.Duration
}

// learn takes an edge's Signal.
func (a *Allocator) learn(s *edgeState, sig *Signal) {
	z, refill := sig.Sizes, likelyRefill(sig.Refill.duration())
	if c := &a.common; z.Samples >= min(c.Samples, remembered) {
		c.Samples, c.Mean, c.Large = z.Samples, sane(z.Mean), sane(z.Large)
	}
	a.learnPeak(z)
	a.learnTrip(refill)
	a.census.take(&s.sizes, sane(z.Sample))
	a.clumps.learn(&sig.Timing, float64(sig.Usual)/1000, refill)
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
