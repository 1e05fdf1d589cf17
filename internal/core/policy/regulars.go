package policy

import (
	"math"
	"math/bits"
	"time"

	"headroom/internal/core/unit"
)

// regulars is the requests that keep coming back to one link of an edge, by powers of two in size. They are its ordinary requests.
type regulars []regular

type regular struct {
	size        unit.Kbps // the largest that has come back
	away        int32     // So many have ended and not come back.
	several     bool      // Two have been away at once.
	count       int32     // So many have come back, from first to last.
	first, last unit.Mono
	until       unit.Mono // They count as ordinary until then.
}

func (rs *regulars) of(rate unit.Kbps) *regular {
	class := bits.Len64(uint64(rate))
	for len(*rs) <= class {
		*rs = append(*rs, regular{})
	}
	return &(*rs)[class]
}

func (rs *regulars) end(rate unit.Kbps) {
	r := rs.of(rate)
	r.away = min(r.away, math.MaxInt32-1) + 1
	r.several = r.several || r.away > 1
}

// ask notes a first try. One that comes back only now and then must have done so several times, or two peaks would pass for a habit.
func (rs *regulars) ask(now unit.Mono, rate unit.Kbps) {
	r := rs.of(rate)
	if r.away == 0 {
		return
	}
	gap := now.Sub(r.last)
	if r.count == 0 || gap > peakLife/2 {
		*r = regular{away: r.away, several: r.away > 1, first: now}
	}
	if r.count > 2*habit && now.Sub(r.first) > 2*steadyGap {
		r.count, r.first = r.count/2, r.first.Add(now.Sub(r.first)/2)
	}
	r.size, r.away, r.count, r.last = max(r.size, rate), r.away-1, r.count+1, now
	switch {
	case r.count >= habit:
		r.until = now.Add(min(max(2*steadyGap, gapsMissed*now.Sub(r.first)/time.Duration(r.count-1)), peakLife/2))
	case r.count > 1 && gap < 2*steadyGap:
		r.until = now.Add(2 * steadyGap)
	}
}

// ready is the slack that the next ones need: room for the largest, for one more if they come and go side by side, and for what
// chance brings within a refill. That is at most one more than have ever stood together.
// It also returns when the first of them will have stayed away for too long.
func (rs regulars) ready(now unit.Mono, refill time.Duration) (slack unit.Kbps, falls unit.Mono) {
	falls = unit.Never
	var largest, second, away unit.Kbps
	var variance float64 // in a second
	for _, r := range rs {
		if now >= r.until {
			continue
		}
		falls, away = min(falls, r.until), away+r.size*unit.Kbps(min(r.away, math.MaxUint8))
		switch size := float64(r.size); {
		case r.several:
			largest, second = r.size, r.size
			variance += 2 * size * size * float64(r.count) / seconds(max(now.Sub(r.first), steadyGap))
		case r.away > 0:
			largest, second = r.size, largest
		}
	}
	return min(largest+second+kbps(sureSwings*math.Sqrt(variance*seconds(refill))), away+largest), falls
}

// Ordinary is the slack that the edge's next ordinary requests need. It is zero unless the link is Sole.
func (e *Estimator) Ordinary(now unit.Mono) unit.Kbps {
	slack, _ := e.draws.regulars.ready(now, e.refillTime())
	return slack
}
