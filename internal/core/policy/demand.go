package policy

import (
	"math"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

const (
	// remembered is how many events an estimate rests on. Counting events, not seconds, serves
	// an edge with one request a minute as well as one with thousands a second.
	remembered = 32
	// A stretch of at least this many events that is surprise times shorter than expected means that
	// demand has jumped. Steady random arrivals do that about once in 10,000 stretches.
	stretch  = 8
	surprise = 6
)

// pace estimates how often something happens.
type pace struct {
	count, span float64 // events, and the seconds up to the last of them
	last, mark  unit.Mono
	sinceMark   int
}

func (p *pace) start(now unit.Mono) { p.last, p.mark = now, now }

func (p *pace) tick(now unit.Mono, refill time.Duration) {
	if p.count >= remembered && p.span > 10*refill.Seconds() {
		p.span -= p.span / p.count
		p.count--
	}
	p.count++
	p.span += now.Sub(p.last).Seconds()
	p.last = now
	if p.sinceMark++; p.sinceMark < stretch {
		return
	}
	took, expected := now.Sub(p.mark).Seconds(), float64(p.sinceMark)*p.span/p.count
	if expected <= refill.Seconds() {
		return // a clump within one refill is no surprise, so the stretch goes on
	}
	if took*surprise < expected {
		p.count, p.span = float64(p.sinceMark), took
	}
	p.mark, p.sinceMark = now, 0
}

// perSecond is never zero: what has not happened yet is merely ever less likely. Nothing
// quicker than a refill matters, so a clump of events counts as spread over one.
func (p *pace) perSecond(now unit.Mono, refill time.Duration) float64 {
	span := p.span + now.Sub(p.last).Seconds()
	if p.count == 0 {
		return 0.5 / (span + 1)
	}
	return p.count / (span + refill.Seconds())
}

func perThousandSeconds(perSecond float64) uint32 { return uint32(min(perSecond*1000, math.MaxUint32)) }

// sizes remembers the sizes of recent requests, and for much longer the largest.
type sizes struct {
	recent [remembered]float32
	seen   uint64
	peak   unit.Kbps
	// Requests since the first and since the last that came near the peak, and how many did.
	sinceFirst, sinceLast, near uint32
}

// era is after how many smaller requests a peak is forgotten.
const era = 2048

func (s *sizes) add(rate unit.Kbps) {
	s.recent[s.seen%remembered] = float32(rate)
	s.seen++
	s.sinceFirst++
	s.sinceLast++
	switch {
	case rate > 2*s.peak || s.sinceLast > era:
		s.peak, s.sinceFirst, s.sinceLast, s.near = rate, uint32(min(s.seen, era)), 0, 1
	case 2*rate > s.peak:
		s.peak, s.sinceLast = max(s.peak, rate), 0
		s.near++
	}
	if s.sinceFirst > 2*era {
		s.sinceFirst, s.near = s.sinceFirst/2, (s.near+1)/2
	}
}

func (s *sizes) summary() Sizes {
	n := int(min(s.seen, remembered))
	if n == 0 {
		return Sizes{}
	}
	copied := s.recent
	sorted := copied[:n]
	slices.Sort(sorted)
	var sum float64
	for _, size := range sorted {
		sum += float64(size)
	}
	return Sizes{
		Samples:   uint16(min(s.seen, era)),
		PeakEvery: uint16(s.sinceFirst / s.near),
		Mean:      unit.Kbps(sum / float64(n)),
		Usual:     unit.Kbps(sorted[(n-1)*3/4]),
		Large:     unit.Kbps(sorted[n-1-n/remembered]),
		Peak:      s.peak,
	}
}
