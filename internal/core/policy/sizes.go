package policy

import (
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
	// Requests since the first and since the last that came near the peak, and how many did.
	sinceFirst, sinceLast, near uint32
}

// era is after how many smaller requests a peak is forgotten. It counts for less and less until then.
const era = 60_000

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
	s.shown++
	return Sizes{
		Samples:   uint16(min(s.seen, era)),
		PeakEvery: uint16(min(max(s.sinceFirst/s.near, s.sinceLast/2), era)),
		Mean:      unit.Kbps(sum / float64(n)),
		Sample:    unit.Kbps(s.recent[s.shown%uint64(n)]),
		Large:     unit.Kbps(sorted[n-1-n/remembered]),
		Peak:      s.peak,
	}
}

// classes is how many classes of size there are, four to each doubling. The last takes all larger sizes.
const classes = 128

func classOf(size unit.Kbps) int {
	doublings := bits.Len64(uint64(size)) - 1
	if doublings < 2 {
		return 0
	}
	return min(4*doublings+int(size>>(doublings-2)&3), classes-1)
}

// tally counts samples by class.
type tally struct {
	counts [classes]uint16
	total  uint16
}

// add halves the counts so far whenever they reach memory.
func (t *tally) add(class int, memory uint16) {
	if t.total >= memory {
		t.total = 0
		for c := range t.counts {
			t.counts[c] /= 2
			t.total += t.counts[c]
		}
	}
	t.counts[class]++
	t.total++
}

// census is the samples from all of a link's edges. A quiet edge gives too few of its own, so
// the census counts as that many more.
type census struct {
	tally
	used    []uint8     // the classes that have had a sample, in order
	largest []unit.Kbps // for each of those
}

const (
	censusWeight = 3 * remembered
	censusMemory = 1024
	edgeMemory   = 2 * remembered
)

// take counts an edge's sample, both here and in that edge's own tally.
func (c *census) take(own *tally, size unit.Kbps) {
	if size == 0 {
		return
	}
	class := classOf(size)
	at, ok := slices.BinarySearch(c.used, uint8(class))
	if !ok {
		c.used, c.largest = slices.Insert(c.used, at, uint8(class)), slices.Insert(c.largest, at, 0)
	}
	if c.counts[class] == 0 || size > c.largest[at] {
		c.largest[at] = size
	}
	c.add(class, censusMemory)
	own.add(class, edgeMemory)
}

// step is an amount of slack, on top of the steps below it, and the share of requests that it lets in.
type step struct{ size, share float64 }

const mostSteps = 12

// steps appends the slack that an edge needs to admit its next request, whatever the size. Each
// step ends at a size that callers ask for, and lets in fewer for each kbps than the one below.
// seen is how many requests the edge has had, which its samples cannot outweigh.
func (c *census) steps(steps []step, own *tally, seen uint16, d *demand) []step {
	weight := float64(min(own.total, seen))
	perOwn := weight / (weight + censusWeight) / float64(max(own.total, 1))
	perCensus := censusWeight / (weight + censusWeight) / float64(max(c.total, 1))
	peak, below := classOf(kbps(d.peak)), 0.0
	add := func(top, share float64) {
		steps, below = appendConcave(steps, step{top - below, share}, mostSteps), top
	}
	for at, class := range c.used {
		top, share := float64(c.largest[at]), perOwn*float64(own.counts[class])+perCensus*float64(c.counts[class])
		if int(class) == peak {
			top, share = max(top, d.peak), max(share, d.peakShare)
		} else if int(class) > peak && below < d.peak {
			add(d.peak, d.peakShare)
		}
		if share > 0 && top > below {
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
