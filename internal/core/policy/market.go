package policy

import (
	"math"

	"headroom/internal/core/unit"
)

// price is how far down the curves a link's free capacity reaches.
type price struct {
	grade  grade   // segments above this are filled
	part   float64 // and this much of those at it
	width  float64 // for each unit of sway
	buffer float64 // for each request a second
	spread float64 // what width and buffer add up to
}

// dividedBy is the price as an edge sees it whose slack is worth so many times more.
func (at price) dividedBy(times float64) price {
	at.grade = grade(max(float64(at.grade)-math.Log(times)*gradesPerE, 1))
	return at
}

// sliver is the share of a band that is given even if one request would cross it, and so it saves
// no messages. It serves requests much smaller than any seen so far.
const sliver = 1.0 / 32

// half is half the width of a curve's band.
func (at price) half(u *curve) float64 {
	return max(at.width*u.sway-u.stride, 0) + sliver*at.width*u.sway
}

// stakes are what slack beyond the segments is good for.
type stakes struct {
	message float64 // the rejects that it is worth risking to save one
	// With a surge buffer of c kbps for each request a second, the last kbps is taken to prevent surges/c
	// false rejects a second: a surge that is twice as large is half as likely.
	surges float64
	share  float64 // of what width and buffer are charged, how much is given; the rest stays in the pool
}

// market is the sum of a link's curves.
type market struct {
	wanted         [grades]unit.Kbps
	opening        [grades]walk // by the index into widths at which a band outgrows its stride
	sway, requests float64
}

func (m *market) add(u *curve, sign unit.Kbps) {
	for _, r := range u.segments() {
		m.wanted[r.grade] += sign * r.size
	}
	if u.sway == 0 {
		return
	}
	sum := func(total *float64, x float64) { *total = max(*total+float64(sign)*x, 0) }
	ratio := u.sway / u.stride
	opening := &m.opening[gradeOf(ratio*ratio*ratio)]
	sum(&opening.sway, u.sway)
	sum(&opening.stride, u.stride)
	sum(&m.sway, u.sway)
	sum(&m.requests, u.requests)
}

// clear finds the price at which segments, width and buffer use up the budget.
func (m *market) clear(budget unit.Kbps, s stakes) price {
	scale, left := math.Cbrt(3*s.message), float64(budget)
	var last price // with all of the grade above filled
	var open walk  // the sum of the bands that have outgrown their strides
	for g, next := grades-1, grades-1; ; g-- {
		width, buffer := scale*widths[g-1], s.surges/worths[g-1]
		for ; next >= 0 && widths[next] <= width; next-- {
			open = walk{open.sway + m.opening[next].sway, open.stride + m.opening[next].stride}
		}
		spread := sliver*width*m.sway + buffer*m.requests
		if bands := width*open.sway - open.stride; bands > 0 {
			spread += bands
		}
		wanted := float64(m.wanted[g])
		if (left-wanted)*s.share < spread || g == 1 {
			part := between(left, last.spread/s.share, wanted+spread/s.share+1)
			along := func(from, to float64) float64 { return from + part*(to-from) }
			return price{grade(g), part, along(last.width, width), along(last.buffer, buffer), along(last.spread, spread)}
		}
		left, last.width, last.buffer, last.spread = left-wanted, width, buffer, spread
	}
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
