package policy

import "headroom/internal/core/unit"

// This file is about what an Allocator has yet to hear: from any edge if its leader is new, and otherwise of small releases.

// roll is how long those are waited for.
type roll struct {
	rollAt   unit.Mono // No edge's wait ends before then.
	closesAt unit.Mono // Until then, a part of the link is kept for the sharers that hold no quota. It is zero before the first deal.
	closed   bool
}

// Await is Assume for an edge that is about to report. Its quota is dealt to nobody, but may all be slack,
// so until it has had the time to say, the link is not called full on its account.
func (a *Allocator) Await(now unit.Mono, node unit.NodeID, quota unit.Kbps) {
	a.Assume(node, quota)
	s := a.byNode[node]
	s.unheard, s.awaitedUntil = quota, now.Add(reportWait)
	a.unheard, a.rollAt = a.unheard+quota, min(a.rollAt, s.awaitedUntil)
}

// callRoll ends the waits whose time is up, and returns when to call it again.
func (a *Allocator) callRoll(now unit.Mono) unit.Mono {
	return min(a.endAwaiting(now), a.closeRoll(now))
}

// dealtShare is how much of the free capacity is for the edges that are known. Edges often start together, and the first must
// not be dealt what would have to be recalled a moment later. Those that stay away may never come.
func (a *Allocator) dealtShare() float64 {
	if a.closed {
		return 1
	}
	return float64(len(a.edges)) / float64(a.link.sharers)
}

func (a *Allocator) closeRoll(now unit.Mono) unit.Mono {
	if a.closesAt == 0 {
		a.closesAt = now.Add(reportWait)
	}
	if now < a.closesAt {
		return a.closesAt
	}
	a.stirred, a.closed = a.stirred || a.dealtShare() < 1, true
	return unit.Never
}

// endAwaiting takes the edges whose time is up for silent.
func (a *Allocator) endAwaiting(now unit.Mono) unit.Mono {
	if a.unheard == 0 {
		return unit.Never
	}
	if now < a.rollAt {
		return a.rollAt
	}
	a.rollAt = unit.Never
	for _, s := range a.edges {
		switch {
		case s.unheard == 0:
		case now < s.awaitedUntil:
			a.rollAt = min(a.rollAt, s.awaitedUntil)
		default:
			a.unheard, s.unheard, a.stirred = a.unheard-s.unheard, 0, true
		}
	}
	return a.rollAt
}

// unsaid is how much the edge may have freed without leaving its band, and so without a word.
func (s *edgeState) unsaid() unit.Kbps { return min(s.used, max(s.told.High-s.slack(), 0)) }

func (t *sums) countUnsaid(s *edgeState, sign unit.Kbps) {
	t.unsaid += sign * s.unsaid()
	if s.polled {
		t.unanswered += sign * s.unsaid()
	}
}

// hopeFor is how much more room an edge may yet turn out to have. No request that needs only that is too large.
// A refusal stands for as long as its audit does, and the edges of a full link say what they free.
func (a *Allocator) hopeFor(s *edgeState) unit.Kbps {
	switch l := &a.link; {
	case s.refused && l.audited || l.full || s.signal.Want > 0:
		return l.hoped
	case l.audited:
		return l.hoped + a.unanswered
	default:
		return l.hoped + a.unsaid - s.unsaid()
	}
}
