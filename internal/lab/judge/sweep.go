package judge

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"

	"headroom/internal/core/unit"
)

// step is a change to a route's live bandwidth, or with no rate a look at it. It carries what
// a sweep needs, since fetching each request in order of time would miss the cache.
type step struct {
	at      time.Duration
	rate    unit.Kbps // negative when a reservation ends
	route   routeID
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
// and dealing the steps into slices of time first leaves small sorts that fit the cache. It goes
// through the steps twice, which costs less than the memory for an unsorted copy would.
func (t *trial) inOrder(steps iter.Seq[step]) []step {
	const slots = 1 << 16
	width := t.Duration/slots + 1
	slot := func(s step) int { return int(min(max(s.at, 0)/width, slots-1)) }
	next := make([]int, slots+1)
	for s := range steps {
		next[slot(s)+1]++
	}
	for i := range slots {
		next[i+1] += next[i]
	}
	if total := next[slots]; total > cap(t.sorted) {
		t.sorted = make([]step, 0, total+total/8) // the later sweeps have about as many
	}
	t.sorted = t.sorted[:next[slots]]
	for s := range steps {
		n := &next[slot(s)]
		t.sorted[*n] = s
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
