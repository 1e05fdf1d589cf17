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
	rungs [3 + 2*cushions]rung
	// sway is how widely its slack wanders. With a band of width w, a random walk of variance v
	// a second sends messages in proportion to v/w², so the fewest are sent in all when widths
	// follow the cube root of v.
	sway float64
}

// demand is a Signal made safe to compute with.
type demand struct {
	requests                 float64 // a second
	freed                    float64 // kbps a second
	refill                   float64 // seconds
	mean, usual, large, peak float64 // kbps; positive, and rising from usual to peak
	peakShare                float64 // of requests
}

// newLadder values slack for the given demand. The first three rungs let the next request in,
// whatever its size. The cushions above them are for requests that come before a refill does.
// The shares are rough fits to the tail of a compound Poisson sum; only their order of magnitude matters.
// The rungs stop at limit, so that no edge can bid for more than it could be given.
func newLadder(d demand, limit unit.Kbps) ladder {
	var l ladder
	top := grade(grades - 1)
	// set values a rung by the share of requests that it would let in.
	set := func(i int, size, share float64) {
		if size >= 1 && limit > 0 {
			top = min(top, gradeOf(d.requests*share/size))
			l.rungs[i] = rung{min(kbps(size), limit), top}
			limit -= l.rungs[i].size
		}
	}
	if d.large > d.usual {
		set(0, d.usual, 0.8)
		set(1, d.large-d.usual, 0.2)
	} else {
		set(0, d.usual, 1)
	}
	set(2, d.peak-d.large, d.peakShare)

	during := 1.5 * d.requests * d.refill // some refills wait for a recall
	square := d.mean * (d.mean + d.large) / 2
	step := max(d.large, math.Sqrt(during*square))
	growth := max(d.requests*d.mean-d.freed, 0) * d.refill
	overlap := during * d.mean / d.large // in large requests
	share := 0.3 * min(overlap, 1)
	for i := range cushions {
		// Most requests are small, so the foot of a cushion does most of its work.
		set(3+2*i, 0.35*step+growth, 0.8*share)
		set(4+2*i, 0.65*step, 0.2*share)
		growth, share = 0, share*min(overlap/2, 0.7)/float64(i+2)
	}
	l.sway = math.Cbrt(2 * d.requests * (square + d.peakShare*(d.peak*d.peak-d.large*d.large)))
	return l
}

// stock is the slack that is worth holding at a level.
func (l *ladder) stock(at level) unit.Kbps {
	var sum unit.Kbps
	for _, r := range l.rungs {
		switch {
		case r.grade > at.grade:
			sum += r.size
		case r.grade == at.grade:
			sum += unit.Kbps(float64(r.size) * at.part)
		}
	}
	return sum
}

// gradeAt is what more slack is worth to an edge that has so much.
func (l *ladder) gradeAt(slack unit.Kbps) grade {
	for _, r := range l.rungs {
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
	for _, r := range l.rungs {
		if covered := min(foot+r.size, to) - max(foot, from); covered > 0 {
			sum += float64(covered) * worths[r.grade]
		}
		foot += r.size
	}
	return sum
}

// level is how far down the ladders a link's free capacity reaches.
type level struct {
	grade grade   // rungs above this are filled
	part  float64 // and this much of those at it
	width float64 // half a band's width, for each unit of sway
}

// market is the sum of a link's ladders.
type market struct {
	wanted [grades]unit.Kbps
	sway   float64
}

func (m *market) add(l *ladder, sign unit.Kbps) {
	for _, r := range l.rungs {
		m.wanted[r.grade] += sign * r.size
	}
	m.sway = max(m.sway+float64(sign)*l.sway, 0)
}

// clear finds the level at which rungs and bands use up the budget. Bands get only the given
// share of what they are charged for; the rest stays in the pool. cost is how many rejects it is
// worth risking to save one message.
func (m *market) clear(budget unit.Kbps, share, cost float64) level {
	scale := math.Cbrt(3 * cost)
	left, sway := float64(budget), m.sway/share+1
	for g := grades - 1; g > 0; g-- {
		wanted := float64(m.wanted[g])
		narrow, wide := widths[g]*scale, widths[g-1]*scale
		if left-wanted < sway*wide {
			part := max(left-sway*narrow, 0) / (wanted + sway*(wide-narrow))
			return level{grade(g), part, min(narrow+part*(wide-narrow), left/sway)}
		}
		left -= wanted
	}
	return level{0, 0, left / sway}
}

// worths is each grade's worth. widths is in proportion to the width at which a wider band would
// save messages worth as much as that.
var worths, widths = func() (worths, widths [grades]float64) {
	for g := range grades {
		worths[g] = math.Exp(lowestWorth + float64(g)/gradesPerE)
		widths[g] = math.Cbrt(1 / worths[g])
	}
	return worths, widths
}()
