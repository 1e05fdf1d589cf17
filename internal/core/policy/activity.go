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
	count          uint64
	window         float64   // requests since windowAt
	windowAt       unit.Mono // zero before the first request
	requests, span float64   // of the windows remembered; span is in seconds
	noted          float64   // requests a second, when Request last reported a change
}

const (
	// A window has at least so many requests and lasts at least so long, so that no clump fills it.
	windowRequests = 48
	windowLength   = 100 * time.Millisecond
	windowsKept    = 8
	// A window whose rate is so many times off starts the estimate afresh.
	jump = 2.5
)

// Request counts a request. It reports whether the edge's rate has changed so much that every
// link should have a Review.
func (a *Activity) Request(now unit.Mono) (changed bool) {
	if a.count++; a.count == 1 {
		a.windowAt = now
	}
	took := now.Sub(a.windowAt)
	if a.window++; a.window < windowRequests || took < windowLength {
		return false
	}
	keep := 1 - 1.0/windowsKept
	if differs(a.window*a.span, a.requests*seconds(took), jump) {
		keep = 0
	}
	a.requests, a.span = keep*a.requests+a.window, keep*a.span+seconds(took)
	a.window, a.windowAt = 0, now
	if changed = differs(a.requests/a.span, a.noted, 1.5); changed {
		a.noted = a.requests / a.span
	}
	return changed
}

// perSecond believes the open window once that is long overdue.
func (a *Activity) perSecond(now unit.Mono) float64 {
	return min(a.requests/a.span, jump*max(a.window, windowRequests/4)/seconds(now.Sub(a.windowAt)))
}

func (a *Activity) known() bool { return a != nil && a.span > 0 }

// differs reports whether either figure is more than so many times the other.
func differs(x, y, times float64) bool { return x > times*y || y > times*x }

// portion estimates which part of its edge's requests a link gets.
type portion struct {
	count, among float64 // the link's requests, and the edge's up to the last of them
	started      bool
	last         uint64
}

func (p *portion) start(a *Activity) {
	if a != nil && !p.started {
		p.started, p.last = true, a.count
	}
}

func (p *portion) add(a *Activity) {
	const memory = 2 * remembered
	if a == nil {
		return
	}
	if p.count > memory-1 {
		p.count, p.among = p.count*(1-1.0/memory), p.among*(1-1.0/memory)
	}
	p.count, p.among, p.last = p.count+1, p.among+float64(a.count-p.last), a.count
}

// of is never zero. Before the edge has had many requests, it leans toward a small part.
func (p *portion) of(a *Activity) float64 {
	return (p.count + 0.5) / (p.among + float64(a.count-p.last) + remembered)
}
