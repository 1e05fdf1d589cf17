package main

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// This file counts the false rejects that would be left, at the fills of this very run, if all free
// capacity were dealt anew before each request with no delay. The seer knows how many requests each
// edge has in the whole trace, the one being decided included. The forecast knows the standing
// reservations and every other window of the trace, which is more than a steward can know.

const window = 2 * time.Second

// The counts that a dealing may go by.
const (
	withoutEven = iota
	withoutOdd
	wholeTrace
	dealings
)

// stair says that a share is dealt up to top once a link has so much free.
type stair struct{ top, free unit.Kbps }

type bid struct {
	share    *share
	from, to unit.Kbps
	admits   float64
}

func (b bid) worth() float64 { return b.admits / float64(b.to-b.from) }

func (r *run) prepareBounds() {
	sizes, counts := map[*link]map[unit.Kbps]float64{}, map[*share]*[dealings]float64{}
	for i := range r.rows {
		q := &r.rows[i]
		for _, s := range r.route(q) {
			if !s.link.thin {
				continue
			}
			if counts[s] == nil {
				counts[s] = new([dealings]float64)
			}
			if sizes[s.link] == nil {
				sizes[s.link] = map[unit.Kbps]float64{}
			}
			if c := counts[s]; q.Standing() {
				c[withoutEven]++
				c[withoutOdd]++
			} else {
				c[1-q.At/window%2]++
				c[wholeTrace]++
				sizes[s.link][q.Rate]++
			}
		}
	}
	for l, of := range sizes {
		steps := hull(of)
		for d := range dealings {
			var bids []bid
			for _, s := range l.shares {
				count := 0.01
				if counts[s] != nil {
					count += counts[s][d]
				}
				for _, b := range steps {
					bids = append(bids, bid{s, b.from, b.to, b.admits * count})
				}
			}
			slices.SortFunc(bids, func(a, b bid) int { return cmp.Compare(b.worth(), a.worth()) })
			var dealt unit.Kbps
			for _, b := range bids {
				dealt += b.to - b.from
				b.share.stairs[d] = append(b.share.stairs[d], stair{b.to, dealt})
			}
		}
	}
}

// hull returns steps from size to size, each of which admits fewer for each kbps than the one below.
func hull(sizes map[unit.Kbps]float64) (steps []bid) {
	var below unit.Kbps
	for _, size := range slices.Sorted(maps.Keys(sizes)) {
		steps, below = append(steps, bid{from: below, to: size, admits: sizes[size]}), size
		for n := len(steps) - 1; n > 0 && steps[n].worth() >= steps[n-1].worth(); n-- {
			steps[n-1].to, steps[n-1].admits, steps = size, steps[n-1].admits+steps[n].admits, steps[:n]
		}
	}
	return steps
}

// wouldMiss reports whether a dealing would have left some link of the path short.
func (r *run) wouldMiss(q *request, dealing int) bool {
	return slices.ContainsFunc(r.route(q), func(s *share) bool {
		i := slices.IndexFunc(s.stairs[dealing], func(x stair) bool { return x.top >= q.Rate })
		return i >= 0 && s.stairs[dealing][i].free-s.stairs[dealing][i].top+q.Rate > s.link.capacity-s.link.used
	})
}

func (r *run) countBounds(q *request) {
	if r.wouldMiss(q, int(q.At/window%2)) {
		r.forecast++
	}
	if r.wouldMiss(q, wholeTrace) {
		r.seer++
	}
}
