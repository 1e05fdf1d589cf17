package quota

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// margin chooses how far an allowance lies above the long use. Too little rejects long requests falsely, and all of it stays frozen
// for hours if the edge goes dark. Safety rests on none of this. journal/a-short-horizon.md has the measurements behind the figures.
type margin struct {
	largest        window // It has the highest rate of any reservation.
	longest, film  window // These have the highest rate that has raised the long use, the latter up to widestFilm.
	lately, risen  window // These have the highest rise in long use, and the sum of the rises.
	burst, refused window // These have the sums of what is happening now.
	trimmedAt      unit.Mono
}

const (
	// A margin is at most so much of what the edge's long use leaves of a link, unless one film or the requests of the last moments need more.
	// While nothing is asked for, each edge has an equal share of so much of the link, or room for two usual requests.
	marginShare = 3 * plan.Percent
	// On a link that the edge has to itself, a margin stands in the way of nobody but its own next incarnation.
	soleMarginShare = 20 * plan.Percent
	// An edge is ready for two requests of this rate before it has had any.
	usualLargest = 25 * unit.Mbps

	sizeSpan, lateSpan, burstSpan = 5 * time.Minute, 10 * time.Second, time.Second

	// A margin outlasts so small a part of a burstSpan, which is several refills.
	burstParts = 16

	// So long at least lies between two lowerings that are worth a message.
	trimPause = time.Second
)

// window is a figure for the present span of time and the one before.
type window struct {
	ends       unit.Mono
	this, last unit.Kbps
}

func (w *window) roll(now unit.Mono, span time.Duration) {
	switch {
	case now >= w.ends.Add(span):
		*w = window{ends: now.Add(span)}
	case now >= w.ends:
		*w = window{ends: w.ends.Add(span), last: w.this}
	}
}

func (w *window) add(now unit.Mono, span time.Duration, kbps unit.Kbps) {
	w.roll(now, span)
	w.this += kbps
}

func (w *window) raise(now unit.Mono, span time.Duration, kbps unit.Kbps) {
	w.roll(now, span)
	w.this = max(w.this, kbps)
}

// read returns the higher of the two figures, and brings a time forward to when that may fall.
func (w *window) read(now unit.Mono, span time.Duration, falls *unit.Mono) unit.Kbps {
	w.roll(now, span)
	most := max(w.this, w.last)
	if most > 0 {
		*falls = min(*falls, w.ends)
	}
	return most
}

// widestFilm is the largest long request for which a share stays ready. Steady demand for larger ones is rejected at each first try.
func (s *Share) widestFilm() unit.Kbps {
	if s.Of.sharers == 1 {
		return soleMarginShare.Of(s.Of.Capacity)
	}
	return marginShare.Of(s.Of.Capacity)
}

func (m *margin) note(now unit.Mono, rate, moreLong, widestFilm unit.Kbps) {
	m.largest.raise(now, sizeSpan, rate)
	if moreLong > 0 {
		m.longest.raise(now, sizeSpan, rate)
		if rate <= widestFilm {
			m.film.raise(now, sizeSpan, rate)
		}
		m.lately.raise(now, lateSpan, moreLong)
		m.risen.add(now, lateSpan, moreLong)
		m.burst.add(now, burstSpan, moreLong)
	}
}

func (m *margin) refuse(now unit.Mono, moreLong unit.Kbps) {
	m.refused.add(now, burstSpan, max(moreLong, 1))
}

// marginBand is where a margin should lie. Below least it is raised to high. It is lowered to low soon above most, and now and then above loose.
// Below next, the edge is not ready for its next long requests.
type marginBand struct{ next, least, low, high, loose, most unit.Kbps }

// band is told what the long use leaves of the capacity. It also returns when the band may fall.
func (m *margin) band(now unit.Mono, left, capacity, widestFilm, ordinary unit.Kbps, sharers int) (b marginBand, falls unit.Mono) {
	falls = unit.Never
	largest, lately, risen := m.largest.read(now, sizeSpan, &falls), m.lately.read(now, lateSpan, &falls), m.risen.read(now, lateSpan, &falls)
	burst, refused := m.burst.read(now, burstSpan, &falls), min(m.refused.read(now, burstSpan, &falls), capacity)

	bound := marginShare.Of(max(left, 0))
	ready := min(2*max(largest, usualLargest), bound)
	b.high = min(max(marginShare.Of(capacity)/unit.Kbps(max(sharers, 1)), ready, 4*largest+risen), bound)
	if sharers == 1 {
		ready = max(ready, min(2*largest, soleMarginShare.Of(capacity)))
		b.high = max(b.high, ready, min(4*lately+risen, soleMarginShare.Of(capacity)))
	}
	b.least = max(b.high/3, min(2*largest, ready), min(4*lately, burst), burst/burstParts, refused)
	b.high = max(b.high, b.least+min(lately, burst), 2*refused)
	b.low = max((b.least+b.high)/2, ready)
	b.most = b.high + max(bound, b.high)/3
	b.loose = min(2*b.high, b.most)

	// The room for one film gets no leeway on top. The link may have been wider when that came.
	film := min(m.film.read(now, sizeSpan, &falls), widestFilm)
	if m.longest.read(now, sizeSpan, &falls) == 0 {
		ordinary = 0
	}
	next, top := max(film, ordinary), max(film, ordinary+ordinary/4) // That figure wavers, and each raise costs a frame.
	return marginBand{next, max(b.least, next), max(b.low, top), max(b.high, top), max(b.loose, top+ordinary/4), max(b.most, top+ordinary/4)}, falls
}
