package policy

import (
	"math"
	"time"

	"headroom/internal/core/unit"
)

// This file is what happens past the promised fill, where a link is asked for more than it has.
//
// Retries that callers keep would take all that is free. No edge would then have slack, and every
// request would go by way of the steward. So a full link first rations the retries, which keeps most
// of its last twentieth as slack. If that is enough to admit more than the link has, it sheds as well.

// fullness is how a link deals with too much demand.
type fullness struct {
	full     bool
	rationed bool
	brimming bool      // so little is free that the link may shed
	toll     unit.Kbps // as Advice.Shed
}

// settleFull decides whether the link is full. Each state ends at a lower fill than it begins.
func (a *Allocator) settleFull() {
	l := &a.link
	free, capacity := float64(l.free+l.hoped), float64(l.capacity)
	large, turnover := float64(a.common.Large), float64(a.turnover)

	// What is freed before the edges can be told must not take the link below the promised fill.
	// A link too small or too lively for that is never called full.
	soon := turnover * a.trip.Seconds()
	safe := promised*capacity - min(large, turnover) - soon - math.Sqrt(2*soon*large)
	ends := min(fullEnds*capacity, max(safe-fullMargin*min(large, turnover), safe/2))
	unreserved := free + float64(a.cushions)
	l.full = unreserved < fullBegins*ends || l.full && unreserved < ends

	// One edge alone has nobody to leave slack to, and where little ends nothing would bring the link
	// back. So either link can be filled to the brim.
	lively := turnover - livelyRequests*large
	l.rationed = l.full && lively > 0 && a.live > 1

	ends = min(sheddingEnds*capacity, ends)
	begins := ends * sheddingBegins / sheddingEnds
	l.brimming, l.toll = free < begins || l.brimming && free < ends, 0
	if l.brimming && l.rationed {
		mark := min(float64(a.comfort)-comfortRequests*large, lively, begins)
		l.toll = a.tollFor(mark, min(sheddingRange*mark, ends))
	}
}

// tollFor returns the toll that holds the free capacity near a mark, or zero once so much is free that it ends.
//
// Left alone, the edges of a full link would each keep what their own clients free, and the
// busiest would win whatever came loose. Under one central counter, every request has the same
// odds for its size, and they fall exponentially with size. Shedding gives those odds, set so
// that the edges together admit what they free.
func (a *Allocator) tollFor(mark, ends float64) unit.Kbps {
	const leastOdds = 0.01
	free := float64(a.link.free + a.link.hoped)
	if free >= ends {
		return 0
	}
	even := min(float64(a.turnover)/float64(a.asked+1), 1)
	past := between(free, mark, ends)
	odds := even*min(free/mark, 1) + (1-even)*past*past
	if odds >= 1-leastOdds {
		return 0
	}
	typical := float64(a.common.Mean+a.common.Large) / 2 // weighted by bandwidth
	return kbps(typical/-math.Log(max(odds, leastOdds))) + 1
}

// comfort is the slack with which an edge would seldom run short, or speak, on a full link.
func (s *edgeState) comfort() unit.Kbps {
	if s.signal.Sizes.Samples == 0 {
		return 0
	}
	d := &s.demand
	asked := d.requests * d.mean
	return kbps(min(comfortRequests*d.large+2*asked*d.refill, asked))
}

// turns is an edge's account of whom it has turned away from a full link. Carrying the remainder from
// request to request gives each probability without drawing lots.
type turns struct {
	owed       float64   // rejections that shedding has called for and not yet had
	refusals   float64   // so many requests may yet be refused a retry
	pleadAfter unit.Mono // when a rejection may next be taken to the steward
}

// shed reports whether the toll turns a request away. A request that lacks slack counts toward the
// toll, so only an edge that has rejected more than its share has cause to ask for more.
func (t *turns) shed(now unit.Mono, rate, toll unit.Kbps, fits bool) bool {
	t.owed += 1 - math.Exp(-float64(rate)/float64(toll))
	if t.owed <= 0.5 && fits {
		return false
	}
	t.owed = max(t.owed-1, -mostCredit)
	return t.owed > -1 || now < t.pleadAfter
}

// count notes a request other than a retry.
func (t *turns) count() { t.refusals = min(t.refusals+rationedShare, mostRefusals) }

// ration reports whether a request that lacks slack gets no retry. Only a share of an edge's requests
// can be refused so, or one that is too quiet to be dealt any slack would be refused for good.
func (t *turns) ration() bool {
	if t.refusals < 1 {
		return false
	}
	t.refusals--
	return true
}

// plead reports whether a rejection may be taken to the steward, and if so puts off the next.
func (t *turns) plead(now unit.Mono, retryAfter time.Duration) bool {
	if now < t.pleadAfter {
		return false
	}
	t.pleadAfter = now.Add(min(pleaGap*retryAfter, stale))
	return true
}
