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
)

func gradeOf(worth float64) grade {
	return grade(min(max((math.Log(worth)-lowestWorth)*gradesPerE, 0), grades-1))
}

// segment is an amount of slack, on top of the segments below it.
type segment struct {
	size  unit.Kbps
	grade grade
}

const (
	// tailSteps is how many steps above the sizes asked for serve the requests that come within one refill.
	tailSteps    = 10
	mostSegments = mostSteps + tailSteps
)

// curve is the utility of slack to one edge. Each segment is worth no more than the one below.
type curve struct {
	segments []segment
	walk
	requests float64 // a second: what a surge multiplies, and a steward without a leader leaves unserved
}

// reset empties the curve, but keeps its memory.
func (u *curve) reset() { *u = curve{segments: u.segments[:0]} }

// walk is how an edge's slack wanders. With a band of width w, a random walk of variance v a
// second sends messages in proportion to v/(w+stride)², so the fewest are sent in all when
// w+stride follows the cube root of v.
type walk struct {
	sway   float64 // that root
	stride float64 // the mean request
}

func (w walk) plus(other walk) walk { return walk{w.sway + other.sway, w.stride + other.stride} }

// demand is a Signal made safe to compute with.
type demand struct {
	requests          float64 // a second
	freed             float64 // kbps a second
	refill            float64 // seconds
	mean, large, peak float64 // kbps; positive, and peak is at least large
	peakShare         float64 // of requests
	followed, goesOn  float64 // as in clumping, within one refill
	weight            float64 // what a request counts for, against one whose reject would be false
	low, lowShare     float64 // so many of the requests can start at so many kbps
	thrift            float64 // the exponent by which a request counts for less the larger it is
}

// value is what admitting a request of a size is worth, against one of the mean size. On a link that
// stays under the promised fill, what one request takes is missed by those after it.
func (d *demand) value(size float64) float64 { return math.Pow(size/d.mean, -d.thrift) }

// backlog is the slack that a request needs if others came less than a refill before it: its own
// size, and what they took. It is modelled as a gamma distribution.
type backlog struct {
	share          float64 // of requests that meet one
	mean, variance float64
}

// newBacklog adds what comes by chance to what comes in the same clump. square is the mean square of a size.
func newBacklog(d *demand, square float64) backlog {
	spread := square - d.mean*d.mean
	// The number of a clump's requests in one refill is taken to be geometric. Its tail is longer
	// than a gamma distribution's, so it counts with half as much variance again.
	clump := d.followed / (1 - d.goesOn)
	clumpVariance := 1.5 * (clump*(1+d.goesOn)/(1-d.goesOn) - clump*clump)
	// On a busy edge releases make up for most requests, and leave only growth and the swings.
	during := d.requests * d.refill
	swings := during * square * (1 + 2*clump)
	growth := max(d.requests*d.mean-d.freed, 0) * d.refill

	mean := min(during*d.mean, growth+math.Sqrt(swings)) + clump*d.mean
	variance := swings + clump*spread + clumpVariance*d.mean*d.mean
	share := 1 - (1-d.followed)*math.Exp(-during)
	return backlog{share, d.mean + mean/share, spread + max((variance+mean*mean)/share-mean*mean/(share*share), 0)}
}

// above is the share of all requests whose backlog exceeds a slack, by Wilson and Hilferty's approximation.
func (b backlog) above(slack float64) float64 {
	shape := b.mean * b.mean / b.variance
	return b.share * math.Erfc((math.Cbrt(slack/b.mean)-1+1/(9*shape))*3*math.Sqrt(shape/2)) / 2
}

// utility returns the steps by which slack lets in more requests, whether or not they meet a backlog.
func utility(hull []step, d *demand, all *census) []step {
	var store [mostSteps]step
	sizes, b := all.steps(store[:0], d), newBacklog(d, all.meanSquare(d))
	top, above, left := 0.0, b.share, tailSteps
	add := func(size, share float64) {
		top += size
		was := above
		above = b.above(top)
		hull = appendConcave(hull, step{size, share*(1-b.share) + (was-above)*d.value(min(top, (d.mean+d.large)/2))}, mostSegments)
	}
	stride := max(0.6*math.Sqrt(b.variance), d.mean/2)
	for _, s := range sizes {
		// The way up to a rare large size also serves the backlog of the usual ones.
		for ; s.size > 3*stride && top >= d.large && left > tailSteps/2; left-- {
			add(stride, 0)
			s.size -= stride
		}
		add(s.size, s.share)
	}
	if top < b.mean-stride {
		add(b.mean-top, 0)
	}
	for range left {
		add(stride, 0)
		stride *= 1.2
	}
	return hull
}

// draw values slack for the given demand and sizes. Slack up to floor is worth any price. The
// segments stop at limit, so that no edge can bid for more than it could be given.
func (u *curve) draw(d *demand, sizes *census, floor, limit unit.Kbps) {
	u.reset()
	var top unit.Kbps
	add := func(upTo unit.Kbps, g grade) {
		upTo = min(upTo, limit)
		if upTo > top && g > 0 { // No price is so low as to buy grade 0.
			u.segments, top = append(u.segments, segment{upTo - top, g}), upTo
		}
	}
	add(floor, grades-1)
	var store [mostSegments]step
	upTo := 0.0
	steps := utility(store[:0], d, sizes)
	if d.lowShare > 0 {
		steps = withLowStarts(make([]step, 0, mostSegments), steps, d)
	}
	for _, s := range steps {
		upTo += s.size
		add(kbps(upTo), gradeOf(d.requests*d.weight*s.share/s.size))
	}
	square := d.mean*(d.mean+d.large)/2 + d.peakShare*(d.peak*d.peak-d.large*d.large)
	u.walk, u.requests = walk{math.Cbrt(2 * d.requests * square), d.mean}, d.requests
}

// stock is the slack that is worth holding at a price. A part of a segment seldom lets in another
// request, so one at the margin is left out. Only a segment that multiplies the slack is given in
// part, for the sizes not yet seen.
func (u *curve) stock(at price) unit.Kbps {
	var sum unit.Kbps
	for _, s := range u.segments {
		switch {
		case s.grade > at.grade:
			sum += s.size
		case s.grade == at.grade && float64(s.size) >= 3*u.stride+2*float64(sum):
			sum += unit.Kbps(float64(s.size) * at.part)
		default:
			return sum
		}
	}
	return sum
}

// gradeAt is what more slack is worth to an edge that has so much.
func (u *curve) gradeAt(slack unit.Kbps) grade {
	for _, s := range u.segments {
		slack -= s.size
		if slack < 0 {
			return s.grade
		}
	}
	return 0
}

// risk is the false rejects a second that slack of from has and slack of to has not.
func (u *curve) risk(from, to unit.Kbps) float64 {
	var sum float64
	var foot unit.Kbps
	for _, s := range u.segments {
		if covered := min(foot+s.size, to) - max(foot, from); covered > 0 {
			sum += float64(covered) * worths[s.grade]
		}
		foot += s.size
	}
	return sum
}
