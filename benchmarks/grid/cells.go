package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"headroom/internal/core/unit"
)

// cell is one shared link, called the hub, and the demand on it.
type cell struct {
	number   int
	sharers  int
	each     unit.Kbps // capacity for each sharer
	demand   float64   // over capacity
	clumps   clumps
	hold     time.Duration
	sizes    sizes
	skew     float64 // the log-normal sigma of the edges' rates
	crossing crossing
}

// clumps gives the mean number of requests in a clump, and the mean time between them. If the
// callers change channel, each request of a clump follows the release of the one before instead.
type clumps struct {
	size    float64
	gap     time.Duration
	changes bool
}

// crossing is the share of the hub's requests that also cross an overloaded link. That is either
// one wide link that all edges share, or a narrow one for each few edges.
type crossing struct {
	share float64
	wide  bool
}

// sizes is a distribution of request sizes. A request is up to spread below its size in the list.
type sizes struct {
	name   string
	mbps   []float64
	odds   []float64
	spread float64
}

var (
	video = sizes{"video", []float64{2.5, 4, 5, 8, 15}, []float64{30, 25, 18, 18, 9}, 0}
	mixed = sizes{"mixed", []float64{2, 4, 8, 15, 25}, []float64{25, 25, 25, 15, 10}, 0.25}
	tails = sizes{"tails", []float64{1, 3, 6, 12, 50}, []float64{35, 30, 20, 12, 3}, 0.1}
	equal = sizes{"equal", []float64{8}, []float64{1}, 0}
)

const (
	cellCount = 96
	// mostRate bounds the requests a second on a hub, and so a cell's cost. Holds are lengthened to keep to it.
	mostRate = 1500
)

// cells deals each dimension's levels evenly over the cells, independently of the other dimensions.
// The cells are the same for every seed, which changes only their traces.
func cells() []cell {
	r, all := rand.New(rand.NewPCG(1, 1)), make([]cell, cellCount)
	const ms = time.Millisecond
	deal(r, all, func(c *cell) *int { return &c.sharers }, 5, 20, 50, 150, 400, 1000)
	deal(r, all, func(c *cell) *unit.Kbps { return &c.each }, 60*unit.Mbps, 120*unit.Mbps, 200*unit.Mbps, 400*unit.Mbps, 1200*unit.Mbps)
	deal(r, all, func(c *cell) *float64 { return &c.demand }, 0.7, 0.93, 1.05, 1.15, 1.25, 1.4, 1.6, 2)
	deal(r, all, func(c *cell) *clumps { return &c.clumps }, clumps{1, 0, false}, clumps{1.5, 10 * ms, false}, clumps{2, 100 * ms, false},
		clumps{4, 25 * ms, false}, clumps{12, 3 * ms, false}, clumps{3, 5 * ms, true})
	deal(r, all, func(c *cell) *time.Duration { return &c.hold }, 5*time.Second, 15*time.Second, 40*time.Second)
	deal(r, all, func(c *cell) *sizes { return &c.sizes }, video, video, mixed, mixed, tails, equal)
	deal(r, all, func(c *cell) *float64 { return &c.skew }, 0.4, 0.9, 1.4)
	deal(r, all, func(c *cell) *crossing { return &c.crossing },
		crossing{}, crossing{}, crossing{}, crossing{}, crossing{0.3, false}, crossing{0.7, false}, crossing{0.3, true}, crossing{0.7, true})
	for i := range all {
		c := &all[i]
		c.number = i
		if over := c.rate() / mostRate; over > 1 {
			c.hold = time.Duration(float64(c.hold) * over).Round(time.Second)
		}
	}
	return all
}

func deal[T any](r *rand.Rand, all []cell, field func(*cell) *T, levels ...T) {
	for n, i := range r.Perm(len(all)) {
		*field(&all[i]) = levels[n%len(levels)]
	}
}

// tuned reports whether the policy may be tuned on the cell. The others are held out.
func (c *cell) tuned() bool { return c.number%2 == 0 }

func (c *cell) capacity() unit.Kbps { return c.each * unit.Kbps(c.sharers) }

// rate is the hub's requests a second.
func (c *cell) rate() float64 {
	return c.demand * float64(c.capacity()) / c.sizes.mean() / c.hold.Seconds()
}

// duration is longer where requests are few, so that every cell counts enough of them.
func (c *cell) duration() time.Duration {
	const requests = 15_000
	return time.Duration(min(max(requests/c.rate(), 40), 400)) * time.Second
}

const cellHeading = "cell sharers  Mbps demand   clumps  hold sizes skew crossing"

func (c *cell) String() string {
	kind := "narrow"
	switch {
	case c.crossing.share == 0:
		kind = ""
	case c.crossing.wide:
		kind = "wide"
	}
	mark := "/"
	if c.clumps.changes {
		mark = "c"
	}
	return fmt.Sprintf("%4d %7d %5d %6.2f %4.1f%s%-3d %4.0fs %s %4.1f %.1f %-6s", c.number, c.sharers, c.each/unit.Mbps, c.demand,
		c.clumps.size, mark, c.clumps.gap.Milliseconds(), c.hold.Seconds(), c.sizes.name, c.skew, c.crossing.share, kind)
}

// mean is in kbps.
func (s *sizes) mean() float64 {
	var sum, odds float64
	for i, mbps := range s.mbps {
		sum, odds = sum+mbps*s.odds[i], odds+s.odds[i]
	}
	return sum / odds * (1 - s.spread/2) * float64(unit.Mbps)
}
