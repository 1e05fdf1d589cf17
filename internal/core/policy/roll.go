package policy

import "headroom/internal/core/unit"

// This file is about the sharers that an Allocator has yet to hear, as a new leader's has.

// roll is how long those are waited for.
type roll struct {
	rollAt unit.Mono // No edge's wait ends before then.
}

// Await is Assume for an edge that is about to report. Its quota is dealt to nobody, but may all be slack,
// so until it has had the time to say, the link is not called full on its account.
func (a *Allocator) Await(now unit.Mono, node unit.NodeID, quota unit.Kbps) {
	a.Assume(node, quota)
	s := a.byNode[node]
	s.unheard, s.awaitedUntil = quota, now.Add(reportWait)
	a.unheard, a.rollAt = a.unheard+quota, min(a.rollAt, s.awaitedUntil)
}

// callRoll takes the edges whose time is up for silent, and returns when to call it again.
func (a *Allocator) callRoll(now unit.Mono) unit.Mono {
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
