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
	// While far more is asked for than ends, callers are loading the link in bulk, as after their
	// own restart. That looks like endless clumps, and says little of the traffic to come.
	steady := min(max(3*float64(a.turnover)/float64(a.asked+1), 0.002), 1)
	a.clumps.learn(sig.Gaps, float64(sig.Requests)/1000, refill, steady)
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
