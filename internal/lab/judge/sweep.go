package judge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// step is a change to a path's live bandwidth, or with no rate a look at it. It carries what
// a sweep needs, since fetching each request in order of time would miss the cache.
type step struct {
	at      time.Duration
	rate    unit.Kbps // negative when a reservation ends
	path    record.PathID
	request uint32
}

// rank orders the steps of one instant: ends, then starts, then looks.
func (s *step) rank() int {
	switch {
	case s.rate < 0:
		return 0
	case s.rate > 0:
		return 1
	}
	return 2
}

func compareSteps(a, b step) int {
	if a.at != b.at {
		return cmp.Compare(a.at, b.at)
	}
	return cmp.Or(a.rank()-b.rank(), cmp.Compare(a.request, b.request))
}

// inOrder returns the steps sorted, until it is next called. Sorting is most of the judge's work,
// and dealing the steps into slices of time first leaves small sorts that fit the cache.
func (t *trial) inOrder(steps []step) []step {
	const slots = 1 << 16
	width := t.Duration/slots + 1
	slot := func(s *step) int { return int(min(max(s.at, 0)/width, slots-1)) }
	next := make([]int, slots+1)
	for i := range steps {
		next[slot(&steps[i])+1]++
	}
	for i := range slots {
		next[i+1] += next[i]
	}
	t.sorted = slices.Grow(t.sorted[:0], len(steps))[:len(steps)]
	for i := range steps {
		n := &next[slot(&steps[i])]
		t.sorted[*n] = steps[i]
		*n++
	}
	var sorting sync.WaitGroup
	from := 0
	for ends := range slices.Chunk(next[:slots], slots/16) {
		first := from
		sorting.Go(func() {
			for _, until := range ends {
				slices.SortFunc(t.sorted[first:until], compareSteps)
				first = until
			}
		})
		from = ends[len(ends)-1]
	}
	sorting.Wait()
	return t.sorted
}

// fills is the live bandwidth of every link, and its peak so far.
type fills struct {
	net        *record.Network
	live, peak []unit.Kbps
	peakAt     []time.Duration
}

func newFills(net *record.Network) *fills {
	n := len(net.Links)
	return &fills{net, make([]unit.Kbps, n), make([]unit.Kbps, n), make([]time.Duration, n)}
}

func (f *fills) apply(s step) {
	for _, l := range f.net.Paths[s.path].Links {
		if f.live[l] += s.rate; f.live[l] > f.peak[l] {
			f.peak[l], f.peakAt[l] = f.live[l], s.at
		}
	}
}

// fits reports whether every link of a path has room for a rate.
func (f *fills) fits(p record.PathID, rate unit.Kbps) bool {
	for _, l := range f.net.Paths[p].Links {
		if f.live[l]+rate > f.net.Links[l].Capacity {
			return false
		}
	}
	return true
}

// under95 reports whether every link of a path is under 95% live.
func (f *fills) under95(p record.PathID) bool {
	for _, l := range f.net.Paths[p].Links {
		if f.live[l]*20 >= f.net.Links[l].Capacity*19 {
			return false
		}
	}
	return true
}

func (f *fills) fill(l unit.LinkID) float64     { return share(f.live[l], f.net.Links[l].Capacity) }
func (f *fills) peakFill(l unit.LinkID) float64 { return share(f.peak[l], f.net.Links[l].Capacity) }

// past counts the links whose peak was above a fill.
func (f *fills) past(fill float64) (n int) {
	for l := range f.peak {
		if f.peakFill(unit.LinkID(l)) > fill {
			n++
		}
	}
	return n
}

// shares numbers every pair of an edge and a link that it uses.
type shares struct {
	link   []unit.LinkID // by share
	ofPath [][]int
}

func newShares(net *record.Network) shares {
	type pair struct {
		edge unit.NodeID
		link unit.LinkID
	}
	s := shares{ofPath: make([][]int, len(net.Paths))}
	known := map[pair]int{}
	for i, p := range net.Paths {
		for _, l := range p.Links {
			n, ok := known[pair{p.Edge, l}]
			if !ok {
				n, s.link = len(s.link), append(s.link, l)
				known[pair{p.Edge, l}] = n
			}
			s.ofPath[i] = append(s.ofPath[i], n)
		}
	}
	return s
}

// plot writes the focus link's fill at evenly spaced instants as a sweep passes them.
type plot struct {
	points []FillPoint
	next   time.Duration
	every  time.Duration
	set    func(*FillPoint)
}

func (t *trial) newPlot(set func(*FillPoint)) *plot {
	return &plot{points: t.res.Focus.Fill, every: t.fillStep(), set: set}
}

func (p *plot) reach(at time.Duration) {
	for len(p.points) > 0 && p.next < at {
		p.set(&p.points[0])
		p.points, p.next = p.points[1:], p.next+p.every
	}
}
