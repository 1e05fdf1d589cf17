package policy

import "headroom/internal/core/unit"

// This file is the band of a link's only sharer, whose slack no other edge could use.
//
// A break fences all of the edge's quota, and its sessions must then renew out of the rest. So up to
// the survivable fill its quota is no more than what such a fill leaves free. That holds for a trusted disk
// too, which can be lost. A request that is larger than that slack is fetched when it comes. If such requests keep
// coming, the edge holds one, since it must not reject them for ever on a link that has room.

// soleBand keeps the quota lean up to a little past the survivable fill, so that a fill which wavers there moves nothing.
func (l *linkState) soleBand(s *edgeState) (low, keep, high unit.Kbps) {
	survivable, step := kbps(survivableFill*float64(l.unfenced)), kbps(leanStep*float64(l.unfenced))
	taken := s.used + s.need
	lean := l.unfenced - survivable - min(taken, survivable) - step
	if taken <= survivable+step {
		low, keep, high = leanBand(lean, step)
		if peak := s.signal.Sizes.Peak; s.signal.Sizes.Recurs && peak <= l.free-s.need {
			low, keep, high = max(low, peak), max(keep, peak), max(high, peak+step)
		}
		return low, keep, high
	}
	low, keep, high = l.fullerBand(s, lean, step)
	// The edge must speak up by the time that its use is back at the survivable fill.
	return low, keep, min(high, taken+keep-survivable)
}

func leanBand(keep, step unit.Kbps) (low, _, high unit.Kbps) { return keep - keep/3, keep, keep + step }

// fullerBand is for a link on which not every session could renew. An edge that breaks after a mere power loss stays lean, so that
// more can. Otherwise the pool keeps a quarter of what is free, with which the edge starts again if a lost disk fences the rest.
// It gives that up too when the edge's requests are so large that they could need it.
func (l *linkState) fullerBand(s *edgeState, lean, step unit.Kbps) (low, keep, high unit.Kbps) {
	free, peak := max(l.free-s.need, 0), kbps(s.demand.peak)
	keep, lean = free-free/4, max(lean, 2*peak)
	switch {
	case lean < keep && !s.signal.Trusted:
		return leanBand(lean, step)
	case 2*peak > keep:
		return 0, free, free + l.capacity/16
	}
	return max(free/2, peak), keep, free + max(free/2, l.capacity/16)
}
