package policy

import (
	"math"
	"slices"
	"sort"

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
	levels         []level // those in use, the highest first
	sway, requests float64
}

// level is what the curves have at one grade.
type level struct {
	grade   grade
	users   int32 // segments and bands
	wanted  unit.Kbps
	opening walk // of the bands that outgrow their strides at this index into widths
}

// add counts a curve, or with a sign of -1 takes it out.
func (m *market) add(u *curve, sign unit.Kbps) {
	for _, s := range u.segments {
		m.change(level{grade: s.grade, users: int32(sign), wanted: sign * s.size})
	}
	if u.sway == 0 {
		return
	}
	ratio, times := u.sway/u.stride, float64(sign)
	m.change(level{grade: gradeOf(ratio * ratio * ratio), users: int32(sign), opening: walk{times * u.sway, times * u.stride}})
	m.sway, m.requests = max(m.sway+times*u.sway, 0), max(m.requests+times*u.requests, 0)
}

func (m *market) change(by level) {
	i := sort.Search(len(m.levels), func(i int) bool { return m.levels[i].grade <= by.grade })
	if i == len(m.levels) || m.levels[i].grade != by.grade {
		m.levels = slices.Insert(m.levels, i, by)
		return
	}
	l := &m.levels[i]
	l.users, l.wanted, l.opening = l.users+by.users, l.wanted+by.wanted, l.opening.plus(by.opening)
	if l.users == 0 {
		m.levels = slices.Delete(m.levels, i, i+1)
	}
}

// above sums the segments that are worth more than a grade.
func (m *market) above(g grade) (sum unit.Kbps) {
	for _, l := range m.levels {
		if l.grade <= g {
			break
		}
		sum += l.wanted
	}
	return sum
}

// negligible is the highest grade up to which the segments together prevent next to no rejects.
func (m *market) negligible() grade {
	risk := negligibleRisk * m.requests
	for _, l := range slices.Backward(m.levels) {
		if risk -= float64(l.wanted) * worths[l.grade]; risk < 0 {
			return max(l.grade, 1) - 1
		}
	}
	return grades - 2
}

// clear finds the price at which segments, width and buffer use up the budget.
func (m *market) clear(budget unit.Kbps, s stakes) price {
	scale, left := math.Cbrt(3*s.message), float64(budget)
	var last price // with all of the grade above filled
	var open walk  // the sum of the bands that have outgrown their strides
	unfilled, unopened := m.levels, m.levels
	for g := grade(grades - 1); ; g-- {
		width, buffer := scale*widths[g-1], s.surges/worths[g-1]
		for ; len(unopened) > 0 && widths[unopened[0].grade] <= width; unopened = unopened[1:] {
			open = open.plus(unopened[0].opening)
		}
		spread := sliver*width*m.sway + buffer*m.requests
		if bands := width*open.sway - open.stride; bands > 0 {
			spread += bands
		}
		var wanted float64
		if len(unfilled) > 0 && unfilled[0].grade == g {
			wanted, unfilled = float64(unfilled[0].wanted), unfilled[1:]
		}
		if (left-wanted)*s.share < spread || g == 1 {
			part := between(left, last.spread/s.share, wanted+spread/s.share+1)
			along := func(from, to float64) float64 { return from + part*(to-from) }
			return price{g, part, along(last.width, width), along(last.buffer, buffer), along(last.spread, spread)}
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
