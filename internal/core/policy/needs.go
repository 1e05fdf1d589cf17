package policy

import "headroom/internal/core/unit"

// This file decides which needs stand: how much of its want and its retries each edge is to hold.
//
// Retries that do not all fit take turns, and an edge that has the slack for one keeps it. But each link gives
// its turns alone, so two requests that cross the same two links can each hold one and wait for the other.
// An edge that has waited too long therefore becomes the link's senior, and the edges with higher ids give
// way to it. All stewards see the same ids, so the lowest of those that wait for each other gets every link.

// weighWant decides how much of an edge's want to fetch. Wants come before all retries, and each
// has what the others leave, if that is of use to it.
func (a *Allocator) weighWant(s *edgeState) {
	var wanted unit.Kbps
	if room := a.roomFor(s); s.signal.WantLeast <= room {
		wanted = min(sane(s.signal.Want), room)
	}
	more := wanted - s.wanted
	a.stirred = a.stirred || more > 0 // The room may have come with a line that asked for nothing.
	a.wants, a.needs, s.need, s.wanted = a.wants+more, a.needs+more, s.need+more, wanted
}

// roomFor is the free capacity that other edges' wants leave to an edge.
func (a *Allocator) roomFor(s *edgeState) unit.Kbps {
	return max(a.link.free-(a.wants-s.wanted), s.slack())
}

// weighNeed decides how much to fetch for an edge's retries. A request that would not fit gets
// nothing, since it would only strip the other edges. One that would not fit beside the retries
// already being served waits its turn, or each might hold a part for ever.
func (a *Allocator) weighNeed(now unit.Mono, s *edgeState) {
	sig := &s.signal
	if now.Sub(s.heardAt) > 2*retryAfter(a.trip, a.trip)+longestGrace || s.insolvent() {
		sig.Need, sig.Least = 0, 0
	}
	least := sane(sig.Least)
	room := a.roomFor(s) - s.wanted
	s.refused = least > 0 && least > room+a.hopeFor(s)
	a.noteWait(now, s, least > 0 && least <= room && least > s.slack()-s.wanted)

	free, inHand := a.link.free-(a.needs-s.need)-s.wanted, s.slack()-s.wanted
	if a.senior != nil && a.senior.node < s.node {
		inHand = min(inHand, free)
	}
	need := s.wanted
	if least <= max(free, inHand) || s == a.senior {
		room := max(free/2, inHand)
		if ready := a.readyBeside(s); ready > 0 && sig.Need > least {
			room = min(room, free-ready)
		}
		need += min(sane(sig.Need), max(least, room))
	}
	if least > 0 && least > room {
		// Edges keep quiet about what they free within their bands, so there may be room after all.
		a.audit = a.audit || (s.answer || !s.refused) && a.link.toll == 0 && !a.link.audited
	}
	a.needs, s.need = a.needs+need-s.need, need
	var boosted unit.Kbps
	if s.idle(now) < s.boost.linger && !s.insolvent() {
		boosted = a.boostFor(s)
	}
	a.setBoosted(s, boosted)
}

// boostFor is as much of an edge's boost as the needs leave. Requests that go on coming keep a boost
// from lapsing, so a need cannot wait for that.
func (a *Allocator) boostFor(s *edgeState) unit.Kbps {
	if a.needs == 0 {
		return s.boost.size
	}
	return min(s.boost.size, max(a.link.free-a.needs-(a.boosts-s.boosted), 0))
}

func (a *Allocator) setBoosted(s *edgeState, boosted unit.Kbps) {
	a.boosts, s.boosted = a.boosts+boosted-s.boosted, boosted
}

// noteWait times an edge's wait for the slack of a retry that would fit, and chooses the senior.
func (a *Allocator) noteWait(now unit.Mono, s *edgeState, waiting bool) {
	if !waiting || !s.waiting {
		s.waiting, s.waitingSince = waiting, now
	}
	switch overdue := now.Sub(s.waitingSince) > turnPatience*retryAfter(a.trip, a.trip); {
	case overdue && (a.senior == nil || s.node < a.senior.node):
		a.senior, a.stirred = s, true
	case !waiting && s == a.senior:
		a.senior = nil
	}
}
