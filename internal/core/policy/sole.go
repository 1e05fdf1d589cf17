package policy

import "headroom/internal/core/unit"

// This file is the band of a link's only sharer, whose slack no other edge could use.
//
// A break fences all of the edge's quota, and its sessions must then renew out of the rest. So up to
// the survivable fill its quota is no more than what such a fill leaves free. That holds for a trusted disk
// too, which can be lost. A request or a clump that is larger than that slack is fetched when it comes. If such draws keep
// coming, the edge holds one, since it must not reject them for ever on a link that has room.
// See journal/bugs/own-uplink-held-too-little-or-too-much.md.

// soleBand keeps the quota lean up to a little past the survivable fill, so that a fill which wavers there moves nothing.
func (l *linkState) soleBand(s *edgeState) (low, keep, high unit.Kbps) {
	survivable, step := kbps(survivableFill*float64(l.unfenced)), kbps(leanStep*float64(l.unfenced))
	taken := s.used + s.need
	lean := l.besideFences(l.unfenced-survivable-min(taken, survivable)-step, max(taken, 2*kbps(s.demand.peak)))
	if taken <= survivable+step {
		low, keep, high = leanBand(lean, step)
		// With no more slack than this its sessions fit beside a fence, until it has used enough to speak up.
		most := max(high, l.unfenced-2*taken-step)
		draw, lately := l.drawsOf(s)
		switch {
		case lately > most: // No quota serves both this demand and a break, and only the demand is at hand.
			draw, most = lately, lately+step
		case draw > most:
			draw = max(most-step, lately)
		}
		return max(low, draw), max(keep, min(draw+step/2, most)), max(high, min(draw+step, most))
	}
	low, keep, high = l.fullerBand(s, lean, step)
	// The edge must speak up by the time that its use is back at the survivable fill.
	return low, keep, min(high, taken+keep-survivable)
}

// drawsOf returns the edge's Draws, as far as the link has room for them.
func (l *linkState) drawsOf(s *edgeState) (largest, lately unit.Kbps) {
	room := max(l.free-s.need, 0)
	largest = min(sane(s.signal.Draws.Largest), room)
	if z := &s.signal.Sizes; z.Recurs && z.Peak <= room {
		largest = max(largest, z.Peak)
	}
	return largest, min(sane(s.signal.Draws.Lately), largest)
}

func leanBand(keep, step unit.Kbps) (low, _, high unit.Kbps) { return keep - keep/3, keep, keep + step }

// fullerBand is for a link on which not every session could renew. An edge that breaks after a mere power loss stays lean, so that
// more can. Otherwise the pool keeps a quarter of what is free, with which the edge starts again if a lost disk fences the rest.
// It gives that up too when the edge's draws are so large that they could need it.
func (l *linkState) fullerBand(s *edgeState, lean, step unit.Kbps) (low, keep, high unit.Kbps) {
	free, peak := max(l.free-s.need, 0), kbps(s.demand.peak)
	draw, _ := l.drawsOf(s)
	needed := max(2*peak, draw+draw/2) // The edge asks when a third of it has gone.
	keep, lean = free-free/4, max(lean, needed)
	switch {
	case lean < keep && !s.signal.Trusted:
		return leanBand(lean, step)
	case needed > keep:
		return 0, free, free + l.capacity/16
	}
	return max(free/2, peak, draw), keep, free + max(free/2, l.capacity/16)
}
