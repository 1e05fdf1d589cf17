package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// eventRate estimates how often something happens.
type eventRate struct {
	count, span float64 // events, and the seconds up to the last of them
	last, mark  unit.Mono
	sinceMark   int
}

func (p *eventRate) start(now unit.Mono) { p.last, p.mark = now, now }

func (p *eventRate) tick(now unit.Mono, refill time.Duration) {
	// An estimate rests on more events only while they all came within ten refills. This runs eight
	// times for a reservation, so it tests before it divides.
	lag := seconds(refill)
	if p.count > rateMemory-1 && p.span > 10*lag {
		keep := max((rateMemory-1)/p.count, 10*lag/p.span)
		p.count, p.span = keep*p.count, keep*p.span
	}
	p.count++
	p.span += seconds(now.Sub(p.last))
	p.last = now
	p.sinceMark++
	if p.sinceMark < stretch || float64(p.sinceMark)*p.span <= lag*p.count {
		return // a clump within one refill is no surprise, so the stretch goes on
	}
	took, expected := seconds(now.Sub(p.mark)), float64(p.sinceMark)*p.span/p.count
	if took*surprise < expected {
		p.count, p.span = float64(p.sinceMark), took
	}
	p.mark, p.sinceMark = now, 0
}

func seconds(d time.Duration) float64 { return float64(d) * 1e-9 }

func duration(seconds float64) time.Duration { return time.Duration(seconds * 1e9) }

// perSecond is never zero: what has not happened yet is merely ever less likely. Nothing
// quicker than a refill matters, so a clump of events counts as spread over one. But a slow refill
// is too long to wait and see whether a clump was the start of a surge.
func (p *eventRate) perSecond(now unit.Mono, refill time.Duration) float64 {
	span := p.span + now.Sub(p.last).Seconds()
	if p.count == 0 {
		return 0.5 / (span + 1)
	}
	return p.count / (span + min(refill, firstRefill).Seconds())
}

func perThousandSeconds(perSecond float64) uint32 { return uint32(min(perSecond*1000, math.MaxUint32)) }
