package policy

import (
	"math"

	"headroom/internal/core/unit"
)

// This file is about streams that can start at a low rate, and be raised when their quota comes. Where slack is too scarce to
// put a whole request at every edge, a low rate at each prevents far more rejects. See journal/starting-low.md.

// Lowest counts the requests since an edge's last Signal that could have started at a lower rate.
type Lowest struct {
	Count uint8     `pb:"1" since:"8"`
	Rate  unit.Kbps `pb:"2" since:"8"` // the highest of their lowest rates
}

// MayStartAt notes that the next request could start at a lower rate than it asks for.
func (e *Estimator) MayStartAt(rate unit.Kbps) {
	e.lowest = Lowest{min(e.lowest.Count, math.MaxUint8-1) + 1, max(e.lowest.Rate, rate)}
}

// Scarce reports whether the link has too little free for whole requests at all of its edges.
func (e *Estimator) Scarce() bool { return e.advice.Scarce }

// KeptForLowStarts is the slack that a stream's better rate must leave, if it can have a low one meanwhile. The next stream of a clump
// would otherwise be rejected, where this one is only raised a refill later.
func (e *Estimator) KeptForLowStarts(low unit.Kbps) unit.Kbps {
	if !e.advice.Scarce || e.advice.Full {
		return 0
	}
	return min(e.advice.Keep, lowsKept*low) / low * low
}

// StartsLow notes a request that lacked slack on some link, and is about to be admitted at a lower rate. The rest is fetched for
// its raise. The three steps count as one request, or they would pass for a clump.
func (e *Estimator) StartsLow(now unit.Mono, r Request, low unit.Kbps, own Fit) {
	e.noteRejected(now, r)
	due := now.Add(e.RetryAfter())
	e.holds.add(hold{Request: r, due: due, until: due, low: low, raise: true})
	e.news = e.news || own != Fits && (!e.asking || len(e.holds.list) <= pipelined)
}

// lowStarts is what a steward has learnt of those from all of a link's edges.
type lowStarts struct {
	requests, low float64 // recent ones
	rate          float64
}

func (l *lowStarts) learn(sig *Signal) {
	if l.low == 0 && sig.Lowest.Count == 0 {
		return
	}
	low := float64(min(sig.Lowest.Count, mostGaps))
	all := max(float64(min(sig.Timing.AfterRequest.Count, mostGaps)), low)
	keep := 1 - all/lowMemory
	l.requests, l.low = keep*l.requests+all, keep*l.low+low
	if l.low < 0.5 {
		*l = lowStarts{}
		return
	}
	// It follows a higher rate quickly, since less than a request's lowest is of no use to it.
	if rate := float64(sane(sig.Lowest.Rate)); rate > l.rate {
		l.rate += (rate - l.rate) * min(lowRise*low/l.low, 1)
	} else {
		l.rate += (rate - l.rate) * low / l.low
	}
}

func (l *lowStarts) share() float64 { return l.low / max(l.requests, 1) }

// withLowStarts puts steps for the low rate below those for whole requests, which are then worth less.
func withLowStarts(hull []step, whole []step, d *demand) []step {
	during := d.requests * d.refill
	needed, more := d.lowShare, 1-(1-d.followed)*math.Exp(-during)
	for i := range lowSteps {
		hull = appendConcave(hull, step{d.low, needed * d.value(d.low)}, mostSegments)
		if needed *= more; i == 0 {
			more = 1 - (1-d.goesOn)*math.Exp(-during)
		}
	}
	covered := lowSteps * d.low
	for _, s := range whole {
		size := max(s.size-covered, s.size/4)
		covered -= s.size - size
		hull = appendConcave(hull, step{size, s.share * (1 - d.lowShare*(1-lowStartCost))}, mostSegments)
	}
	return hull
}
