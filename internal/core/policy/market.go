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
	byGrade        *gradeSums // Kept only for a link with many edges. Most links have few, and it takes 6 KB.
	sway, requests float64
}

// fewEdges have their curves added up afresh for each price.
const fewEdges = 4

type gradeSums struct {
	wanted  [grades]unit.Kbps
	opening [grades]walk // by the index into widths at which a band outgrows its stride
}

func addSigned(total *float64, sign unit.Kbps, x float64) { *total = max(*total+float64(sign)*x, 0) }

func (g *gradeSums) add(u *curve, sign unit.Kbps) {
	for _, r := range u.segments() {
		g.wanted[r.grade] += sign * r.size
	}
	if u.sway == 0 {
		return
	}
	ratio := u.sway / u.stride
	opening := &g.opening[gradeOf(ratio*ratio*ratio)]
	addSigned(&opening.sway, sign, u.sway)
	addSigned(&opening.stride, sign, u.stride)
}

func (m *market) add(u *curve, sign unit.Kbps) {
	if m.byGrade != nil {
		m.byGrade.add(u, sign)
	}
	if u.sway != 0 {
		addSigned(&m.sway, sign, u.sway)
		addSigned(&m.requests, sign, u.requests)
	}
}

// price clears the market of the given edges, which are those that it sums.
func (m *market) price(edges []*edgeState, budget unit.Kbps, s stakes) price {
	if m.byGrade != nil {
		return m.clear(m.byGrade, budget, s)
	}
	var sums gradeSums
	for _, e := range edges {
		if e.live {
			sums.add(&e.curve, 1)
		}
	}
	if len(edges) > fewEdges {
		m.byGrade = new(sums)
	}
	return m.clear(&sums, budget, s)
}

// clear finds the price at which segments, width and buffer use up the budget.
func (m *market) clear(sums *gradeSums, budget unit.Kbps, s stakes) price {
	scale, left := math.Cbrt(3*s.message), float64(budget)
	var last price // with all of the grade above filled
	var open walk  // the sum of the bands that have outgrown their strides
	for g, next := grades-1, grades-1; ; g-- {
		width, buffer := scale*widths[g-1], s.surges/worths[g-1]
		for ; next >= 0 && widths[next] <= width; next-- {
			open = walk{open.sway + sums.opening[next].sway, open.stride + sums.opening[next].stride}
		}
		spread := sliver*width*m.sway + buffer*m.requests
		if bands := width*open.sway - open.stride; bands > 0 {
			spread += bands
		}
		wanted := float64(sums.wanted[g])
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
