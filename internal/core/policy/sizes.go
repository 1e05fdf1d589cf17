package policy

import (
	"cmp"
	"math/bits"
	"slices"

	"headroom/internal/core/unit"
)

// This file is what is known of the sizes of requests: by an edge, and by its steward.

// sizes remembers the sizes of recent requests, and for much longer the largest.
type sizes struct {
	recent [remembered]float32
	seen   uint64
	shown  uint64 // as samples
	peak   unit.Kbps
	nearAt unit.Mono // when a request last came near it
	// unproven is a rejected request far above the peak, which counts once the steward says that it would fit.
	// A rate that was asked for by mistake would otherwise have the edge hold slack for more like it.
	unproven unit.Kbps
	// Requests since the first and since the last that came near the peak, and how many did.
	sinceFirst, sinceLast, near uint32
}

// outsized reports whether a request is far above the peak.
func (s *sizes) outsized(rate unit.Kbps) bool { return rate > 2*s.peak }

func (s *sizes) addRejected(now unit.Mono, rate unit.Kbps) {
	if s.outsized(rate) {
		s.unproven = rate
	} else {
		s.add(now, rate)
	}
}

// prove takes the steward's word on what would not fit.
func (s *sizes) prove(now unit.Mono, tooLarge unit.Kbps) {
	if s.unproven > 0 && s.unproven < tooLarge {
		s.add(now, s.unproven)
	}
	s.unproven = 0
}

// age lowers a peak that has outlived its time to the largest of the recent requests, and returns when that will be.
func (s *sizes) age(now unit.Mono) unit.Mono {
	if s.sinceLast < remembered {
		return unit.Never // it is among them
	}
	if ends := s.nearAt.Add(peakLife); now < ends {
		return ends
	}
	s.peak, s.nearAt = unit.Kbps(slices.Max(s.recent[:])), now
	s.sinceFirst, s.sinceLast, s.near = remembered, 0, 1
	return unit.Never
}

func (s *sizes) add(now unit.Mono, rate unit.Kbps) {
	s.recent[s.seen%remembered] = float32(rate)
	s.seen++
	s.sinceFirst++
	s.sinceLast++
	switch {
	case s.outsized(rate) || s.sinceLast > era:
		s.peak, s.nearAt, s.sinceFirst, s.sinceLast, s.near = rate, now, uint32(min(s.seen, era)), 0, 1
	case 2*rate > s.peak:
		s.peak, s.nearAt, s.sinceLast = max(s.peak, rate), now, 0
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
	s.shown++
	return Sizes{
		Samples:   uint16(min(s.seen, era)),
		PeakEvery: uint16(min(max(s.sinceFirst/s.near, s.sinceLast/2), era)),
		Mean:      unit.Kbps(sum / float64(n)),
		Sample:    unit.Kbps(s.recent[s.shown%uint64(n)]),
		Large:     unit.Kbps(sorted[n-1-n/remembered]),
		Peak:      s.peak,
		Recurs:    s.near > 1,
	}
}

// classOf sorts sizes into four classes to each doubling.
func classOf(size unit.Kbps) uint8 {
	doublings := bits.Len64(uint64(size)) - 1
	if doublings < 2 {
		return 0
	}
	return uint8(4*doublings + int(size>>(doublings-2)&3))
}

// census counts, by class, the samples from all of a link's edges. A quiet edge gives too few of its own.
type census struct {
	bins  []bin // those that are not empty, in order
	total uint16
}

type bin struct {
	class   uint8
	count   uint16
	largest unit.Kbps
}

// take counts a sample, and halves the counts so far whenever they reach censusMemory.
func (c *census) take(size unit.Kbps) {
	if size == 0 {
		return
	}
	if c.total >= censusMemory {
		c.total = 0
		for i := range c.bins {
			c.bins[i].count /= 2
			c.total += c.bins[i].count
		}
		c.bins = slices.DeleteFunc(c.bins, func(b bin) bool { return b.count == 0 })
	}
	i, ok := slices.BinarySearchFunc(c.bins, classOf(size), func(b bin, class uint8) int { return cmp.Compare(b.class, class) })
	if !ok {
		c.bins = slices.Insert(c.bins, i, bin{class: classOf(size)})
	}
	b := &c.bins[i]
	b.count, b.largest, c.total = b.count+1, max(b.largest, size), c.total+1
}

// meanSquare estimates the mean square of an edge's usual sizes. It is always above the square of the mean.
func (c *census) meanSquare(d *demand) float64 {
	var count, sum, squares float64
	for _, b := range c.bins {
		if n, size := float64(b.count), float64(b.largest); size <= 1.5*d.large {
			count, sum, squares = count+n, sum+n*size, squares+n*size*size
		}
	}
	ratio := (1 + d.large/d.mean) / 2
	if sum > 0 {
		ratio = squares * count / (sum * sum)
	}
	return d.mean * d.mean * max(ratio, 1.1)
}

// step is an amount of slack, on top of the steps below it, and the share of requests that it lets in, each at its value.
type step struct{ size, share float64 }

const mostSteps = 12

// steps appends the slack that an edge needs to admit its next request, whatever the size. Each
// step ends at a size that callers ask for, and lets in fewer for each kbps than the one below.
func (c *census) steps(steps []step, d *demand) []step {
	peak, below := classOf(kbps(d.peak)), 0.0
	add := func(top, share float64) {
		steps, below = appendConcave(steps, step{top - below, share * d.value(top)}, mostSteps), top
	}
	for _, b := range c.bins {
		top, share := float64(b.largest), float64(b.count)/float64(c.total)
		if b.class == peak {
			top, share = max(top, d.peak), max(share, d.peakShare)
		} else if b.class > peak && below < d.peak {
			add(d.peak, d.peakShare)
		}
		if top > below {
			add(top, share)
		}
	}
	if below < d.peak {
		add(d.peak, d.peakShare)
	}
	return steps
}

// appendConcave appends a step, joined with those below it that let in no more for each kbps, or
// that would make more than most.
func appendConcave(steps []step, s step, most int) []step {
	for n := len(steps); n > 0 && (n == most || s.share*steps[n-1].size >= steps[n-1].share*s.size); n-- {
		s, steps = step{s.size + steps[n-1].size, s.share + steps[n-1].share}, steps[:n-1]
	}
	return append(steps, s)
}
