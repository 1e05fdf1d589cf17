package policy

import (
	"time"

	"headroom/internal/core/unit"
)

// Activity is how busy an edge is over all of its links. The zero Activity is ready to use.
//
// A quiet link sees too few requests to notice that its edge has woken or gone to sleep. But its
// part of the edge's requests changes slowly, and the edge's own rate is known within moments.
type Activity struct {
	count          float64   // requests, each at its weight
	last           unit.Mono // The last request came then.
	window         float64   // So many requests have come since windowAt.
	windowAt       unit.Mono // Zero before the first request.
	requests, span float64   // These sum up the windows that are remembered. The span is in seconds.
	noted          float64   // This was the rate when a change was last reported.
	lulls          int       // Review has reported the present silence so many times.
	woken          bool      // The open window began after a lull, so the earlier ones say nothing.
	credit         int       // So many more requests on links are typical without another release.
}

// Request counts a request. It reports whether the edge's rate has changed so much that every
// link should have a Review.
func (a *Activity) Request(now unit.Mono) (changed bool) {
	if a.count == 0 || a.lulls > 0 {
		a.window, a.windowAt, a.woken = 0, now, a.lulls > 0
	}
	a.count, a.last, a.lulls = a.count+a.weight(), now, 0
	took := now.Sub(a.windowAt)
	a.window++
	if a.window < windowRequests || took < windowLength {
		return false
	}
	keep := 1 - 1.0/windowsKept
	if a.woken || differs(a.window*a.span, a.requests*seconds(took), jump) {
		keep = 0
	}
	a.requests, a.span = keep*a.requests+a.window, keep*a.span+seconds(took)
	a.window, a.windowAt, a.woken = 0, now, false
	changed = differs(a.requests/a.span, a.noted, activityNews)
	if changed {
		a.noted = a.requests / a.span
	}
	return changed
}

// Review reports whether the edge has fallen so quiet that every link should have a Review, and says
// when to call it again. The stewards would otherwise go on dealing by the rates of the last busy spell.
func (a *Activity) Review(now unit.Mono) (changed bool, next unit.Mono) {
	if !a.known() || a.woken {
		return false, unit.Never
	}
	lull := max(shortestLull, duration(lullRequests*a.span/a.requests))
	for _, length := range []time.Duration{lull, longLull * lull}[a.lulls:] {
		next = a.last.Add(length)
		if now < next {
			return changed, next
		}
		changed, a.noted, a.lulls = true, 0, a.lulls+1
	}
	return changed, unit.Never
}

// perSecond believes the open window after a lull, or once that window is long overdue.
func (a *Activity) perSecond(now unit.Mono) float64 {
	open := now.Sub(a.windowAt)
	switch {
	case a.woken:
		return a.window / seconds(open+windowLength)
	case a.lulls > 0:
		return lullRequests / seconds(now.Sub(a.last))
	}
	return min(a.requests/a.span, jump*max(a.window, windowRequests/4)/seconds(open))
}

func (a *Activity) known() bool { return a != nil && a.span > 0 }

// release counts a release on one link.
func (a *Activity) release() {
	if a != nil {
		a.credit = min(a.credit+typicalPerRelease, mostTypical)
	}
}

// typical counts a request on one link, and reports whether its timing says anything of the traffic
// to come. It does not while far more is asked for than ends. Callers are then loading the edge in
// bulk, as after their own restart, and that looks like endless clumps.
func (a *Activity) typical() bool {
	if a == nil {
		return true
	}
	a.credit = max(a.credit-1, 0)
	return a.credit > 0
}

// weight is what a request counts for toward its link's portion. A bulk load has more of the links
// whose sessions last longer, so it is only a hint.
func (a *Activity) weight() float64 {
	if a.credit == 0 {
		return bulkWeight
	}
	return 1
}

// differs reports whether either figure is more than so many times the other.
func differs(x, y, times float64) bool { return x > times*y || y > times*x }

// portion estimates which part of its edge's requests a link gets.
type portion struct {
	count, among float64 // the link's requests, and the edge's up to the last of them
	started      bool
	last         float64
}

func (p *portion) start(a *Activity) {
	if a != nil && !p.started {
		p.started, p.last = true, a.count
	}
}

func (p *portion) add(a *Activity) {
	if a == nil {
		return
	}
	if p.count > portionMemory-1 {
		p.count, p.among = p.count*(1-1.0/portionMemory), p.among*(1-1.0/portionMemory)
	}
	p.count, p.among, p.last = p.count+a.weight(), p.among+a.count-p.last, a.count
}

// of is never zero. Until the link has had a few requests, it leans toward a small part.
func (p *portion) of(a *Activity) float64 {
	return (p.count + 0.5) / (p.among + a.count - p.last + remembered/(1+p.count))
}
