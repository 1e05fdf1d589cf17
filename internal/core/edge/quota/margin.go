package quota

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// margin chooses how far an allowance lies above the long use. Too little rejects long requests falsely, and all of it stays frozen
// for hours if the edge goes dark. Safety rests on none of this. journal/a-short-horizon.md has the measurements behind the figures.
type margin struct {
	largest, largestLong window // These have the highest rates.
	risen, refused       window // These have sums of long use.
	trimAt               unit.Mono
}

const (
	// All edges' margins together are so much of a link while nothing is asked for. Only a refusal takes one edge's beyond so much of what its long use leaves.
	marginShare = 3 * plan.Percent

	sizeSpan = 5 * time.Minute
	riseSpan = time.Second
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

func (w *window) add(now unit.Mono, kbps unit.Kbps) {
	w.roll(now, riseSpan)
	w.this += kbps
}

func (w *window) raise(now unit.Mono, kbps unit.Kbps) {
	w.roll(now, sizeSpan)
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

func (m *margin) note(now unit.Mono, rate, moreLong unit.Kbps) {
	m.largest.raise(now, rate)
	if moreLong > 0 {
		m.largestLong.raise(now, moreLong)
		m.risen.add(now, moreLong)
	}
}

// marginBand is where a margin should lie. Below least it is raised to aim. It is lowered to that now and then above loose, and at once above most.
type marginBand struct{ least, aim, loose, most unit.Kbps }

// band is told what the long use leaves of the capacity. It also returns when the band may fall.
func (m *margin) band(now unit.Mono, left, capacity unit.Kbps, sharers int) (b marginBand, falls unit.Mono) {
	falls = unit.Never
	largest, largestLong := m.largest.read(now, sizeSpan, &falls), m.largestLong.read(now, sizeSpan, &falls)
	risen, refused := m.risen.read(now, riseSpan, &falls), min(m.refused.read(now, riseSpan, &falls), capacity)
	bound := marginShare.Of(max(left, 0))
	b.aim = min(max(marginShare.Of(capacity)/unit.Kbps(max(sharers, 1)), 2*largest+4*largestLong+2*risen), bound)
	b.least = min(max(b.aim/2, 2*largestLong), b.aim)
	b.least, b.aim = max(b.least, refused), max(b.aim, 2*refused)
	b.most = b.aim + bound/3
	b.loose = min(b.aim+b.aim/2, b.most)
	return b, falls
}
