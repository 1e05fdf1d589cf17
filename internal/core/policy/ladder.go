package policy

import (
	"math"

	"headroom/internal/core/unit"
)

// A grade says how many false rejects a second one more kbps of slack would prevent, on a
// logarithmic scale. Higher is worth more.
type grade uint8

const (
	grades      = 256
	gradesPerE  = 4   // grades to a factor of e
	lowestWorth = -52 // the natural logarithm of grade 0's worth
	cushions    = 5
)

func gradeOf(worth float64) grade {
	return grade(min(max((math.Log(worth)-lowestWorth)*gradesPerE, 0), grades-1))
}

// rung is an amount of slack, on top of the rungs below it.
type rung struct {
	size  unit.Kbps
	grade grade
}

// ladder is what slack is worth to one edge.
type ladder struct {
	store [mostSteps + 2*cushions]rung
	count int
	walk
	requests float64 // a second: what a surge multiplies, and a steward without a leader leaves unserved
}

func (l *ladder) rungs() []rung { return l.store[:l.count] }

// walk is how an edge's slack wanders. With a band of width w, a random walk of variance v a
// second sends messages in proportion to v/(w+stride)², so the fewest are sent in all when
// w+stride follows the cube root of v.
type walk struct {
	sway   float64 // that root
	stride float64 // the mean request
}

// demand is a Signal made safe to compute with.
type demand struct {
	requests          float64 // a second
	freed             float64 // kbps a second
	refill            float64 // seconds
	mean, large, peak float64 // kbps; positive, and peak is at least large
	peakShare         float64 // of requests
}

// newLadder values slack for the given demand. The steps let the next request in. The cushions
// above them are for requests that come before a refill does. Their shares are rough fits to the
// tail of a compound Poisson sum; only the order of magnitude matters.
// The rungs stop at limit, so that no edge can bid for more than it could be given.
func newLadder(d demand, steps []step, limit unit.Kbps) ladder {
	var l ladder
	top := grade(grades - 1)
	// add values a rung by the share of requests that it would let in.
	add := func(size, share float64) {
		if size >= 1 && limit > 0 {
			top = min(top, gradeOf(d.requests*share/size))
			r := rung{min(kbps(size), limit), top}
			l.store[l.count], l.count, limit = r, l.count+1, limit-r.size
		}
	}
	for _, s := range steps {
		add(s.size, s.share)
	}

	during := d.requests * d.refill
	square := d.mean * (d.mean + d.large) / 2
	cushion := max(d.large, math.Sqrt(during*square))
	growth := max(d.requests*d.mean-d.freed, 0) * d.refill
	overlap := during * d.mean / d.large // in large requests
	share := 0.3 * min(overlap, 1)
	for i := range cushions {
		// Most requests are small, so the foot of a cushion does most of its work.
		add(0.35*cushion+growth, 0.8*share)
		add(0.65*cushion, 0.2*share)
		growth, share = 0, share*min(overlap/2, 0.7)/float64(i+2)
	}
	sway := math.Cbrt(2 * d.requests * (square + d.peakShare*(d.peak*d.peak-d.large*d.large)))
	l.walk, l.requests = walk{sway, d.mean}, d.requests
	return l
}

// stock is the slack that is worth holding at a level. A part of a rung seldom lets in another
// request. Only one that more than doubles the slack is dealt in part, for the sizes not yet seen.
func (l *ladder) stock(at level) unit.Kbps {
	var sum unit.Kbps
	for _, r := range l.rungs() {
		switch {
		case r.grade > at.grade:
			sum += r.size
		case r.grade == at.grade && r.size > sum:
			sum += unit.Kbps(float64(r.size) * at.part)
		default:
			return sum
		}
	}
	return sum
}

// gradeAt is what more slack is worth to an edge that has so much.
func (l *ladder) gradeAt(slack unit.Kbps) grade {
	for _, r := range l.rungs() {
		if slack -= r.size; slack < 0 {
			return r.grade
		}
	}
	return 0
}

// risk is the false rejects a second that slack of from has and slack of to has not.
func (l *ladder) risk(from, to unit.Kbps) float64 {
	var sum float64
	var foot unit.Kbps
	for _, r := range l.rungs() {
		if covered := min(foot+r.size, to) - max(foot, from); covered > 0 {
			sum += float64(covered) * worths[r.grade]
		}
		foot += r.size
	}
	return sum
}
