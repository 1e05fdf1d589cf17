package policy

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// passes is an Allocator's state between rebalance passes.
type passes struct {
	nextPass, refreshedAt, auditedAt unit.Mono

	due           bool
	audit         bool      // the next pass is to ask for fresh figures
	polling       bool      // a pass has left some of those to the next
	glutted       bool      // a region holds more slack than it should
	lowPool       unit.Kbps // the least since the last pass
	refreshedFree unit.Kbps
	unasked       int // lines that this pass has wanted to send
	donors        []donor
	takers        []*edgeState
}

type donor struct {
	edge   *edgeState
	excess unit.Kbps
}

// refreshIfDue discounts what was heard long ago, and remakes the curves that the link has outgrown.
func (a *Allocator) refreshIfDue(now unit.Mono) {
	if now.Sub(a.refreshedAt) < refreshPeriod {
		return
	}
	a.refreshedAt, a.refreshedFree, a.due, a.common.Peak = now, a.link.free, true, 0
	for _, s := range a.edges {
		a.learnPeak(s.signal.Sizes)
	}
	a.link.setFloor(a.common)
	for _, s := range a.edges {
		if !s.live {
			continue
		}
		if fade := s.faded(now); fade*redrawAt < s.fade || s.outdated(&a.traffic, &a.link) {
			a.reappraise(s, fade)
		}
		a.weighNeed(now, s)
		a.weighHints(now, s)
	}
}

// rebalanceIfDue looks at every edge. It takes slack from where it is worth least if the pool is
// low, and sends it unasked to where it is worth most if the pool has some to spare. short is what
// waiting edges lack. It returns when there will be more to do even if nothing happens.
func (a *Allocator) rebalanceIfDue(now unit.Mono, short unit.Kbps, due bool) unit.Mono {
	l := &a.link
	a.lowPool = min(a.lowPool, l.pool)
	low := short > 0 || l.pool < l.reserve/4
	grown := l.pool > l.reserve && l.pool-a.lowPool > max(l.free/8, a.common.Mean/2)
	fat := l.free + l.lendable - l.pool - a.needs - a.hints.total - a.boosts - a.loanable() - l.lean
	a.due = a.due || due || low || fat > 0 || grown || a.audit || a.glutted
	if a.due && now >= a.nextPass {
		a.unasked = 0
		if low || fat > 0 {
			a.recall(now, max(short+l.reserve-l.pool, fat))
		}
		if a.audit || a.polling {
			a.poll(now)
		}
		a.push()
		if a.glutted {
			a.trimRegions()
		}
		a.nextPass, a.lowPool, a.due = now.Add(time.Duration(len(a.edges))*passGap), l.pool, a.unasked > mostUnasked
		if a.due {
			a.nextPass = max(a.nextPass, now.Add(burstGap))
		}
	}
	switch {
	case a.due:
		return a.nextPass
	case l.free > a.refreshedFree*9/8: // the last news of a link that has emptied must reach its quiet edges too
		return a.refreshedAt.Add(refreshPeriod)
	}
	return unit.Never
}

// volunteer is tell for a line that the edge has not asked for. It leaves what is past the burst to the next pass.
func (a *Allocator) volunteer(s *edgeState, grant unit.Kbps, send Urgency) {
	a.unasked++
	if a.unasked <= mostUnasked {
		a.tell(s, grant, send)
	}
}

// recall asks for the given amount, from as few edges as will do. Only a retry or a hint is worth crumbs.
func (a *Allocator) recall(now unit.Mono, amount unit.Kbps) {
	a.findDonors(now, slices.ContainsFunc(a.queue, func(s *edgeState) bool { return s.lacksForHints() > 0 }))
	slices.SortStableFunc(a.donors, func(x, y donor) int { return cmp.Compare(y.excess, x.excess) })
	for _, d := range a.donors {
		if d.edge.recalled {
			amount -= d.excess
		}
	}
	for _, d := range a.donors {
		if amount > 0 && !d.edge.recalled {
			amount -= d.excess
			a.volunteer(d.edge, 0, Urgent)
		}
	}
}

// findDonors lists the edges that hold more than they should.
func (a *Allocator) findDonors(now unit.Mono, crumbs bool) {
	a.donors = a.donors[:0]
	for _, s := range a.edges {
		a.weighHints(now, s)
		a.setBoosted(s, min(s.boosted, a.boostFor(s)))
		if !s.live || s.spare() <= 0 {
			continue
		}
		advice := a.advise(s)
		excess := s.spare() - advice.Keep
		if excess > 0 && (crumbs || s.recalled || excess >= max(kbps(s.demand.mean/2), (advice.High-advice.Keep)/2)) {
			a.donors = append(a.donors, donor{s, excess})
		}
	}
}

// poll asks for the figures of every edge that may have freed something without saying so.
func (a *Allocator) poll(now unit.Mono) {
	if a.audit {
		a.audit, a.auditedAt = false, now
	}
	for _, s := range a.edges {
		if !s.live || s.heardAt >= a.auditedAt || s.unsaid() == 0 {
			continue
		}
		if !s.polled {
			s.polled, a.unanswered = true, a.unanswered+s.unsaid()
		}
		if !s.recalled {
			a.volunteer(s, 0, Urgent)
		}
	}
	a.polling = a.unasked > mostUnasked
}

// push raises bands that were set when the link was tighter, and says so when it is no longer full.
func (a *Allocator) push() {
	l := &a.link
	emptied := l.freeShare() > farFromPromise // An edge that took it to be past the promised fill would skip the topology's wait.
	eased := func(s *edgeState) bool { return s.told.Full && !l.full || s.told.Promised < 0 && emptied }
	a.takers = a.takers[:0]
	for _, s := range a.edges {
		if s.live && !s.ordered && (eased(s) || !s.recalled && l.pool > l.reserve/2 && a.outgrown(s)) {
			a.takers = append(a.takers, s)
		}
	}
	slices.SortStableFunc(a.takers, neediestFirst)
	for _, s := range a.takers {
		lack := max(a.advise(s).Keep-s.spare(), 0)
		if grant := min(lack, max(l.pool-l.reserve/2, 0)); eased(s) && s.told.Full && l.freeShare() > passed {
			a.tell(s, grant, Quiet) // it is rejecting falsely until it hears
		} else if grant >= lack/2 || eased(s) {
			a.volunteer(s, grant, Quiet)
		}
	}
}

// outgrown reports whether an edge would ask much later than it now should.
func (a *Allocator) outgrown(s *edgeState) bool {
	advice := a.advise(s)
	was, low := s.told.Low, advice.Low
	switch {
	case low > 4*was+kbps(s.demand.large), s.spare() < min(low, s.floor, kbps(s.demand.peak)):
		return true
	case a.link.sharers == 1:
		return s.spare() < advice.Keep*3/4
	}
	return low-was >= kbps(s.demand.mean/2) && a.link.worthSending(s, was, low)
}
