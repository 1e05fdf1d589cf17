package judge

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// broker is a central one with no delay. It admits the best option that fits.
type broker struct {
	*trial
	fills  *fills
	simple bool               // no request has terms and no link goes down, so a step says all about its request
	placed []record.Placement // by request
	live   []bool             // by request

	down     []bool         // by link
	events   []record.Event // those on links that are still to come
	stranded []uint32       // the most important first
	retryAt  time.Duration
}

// strandedRetry is how often the ideal broker looks for room for what is stranded.
const strandedRetry = 50 * time.Millisecond

func (b *broker) isDown(l unit.LinkID) bool { return b.down[l] }

func (b *broker) decide(s step) {
	if b.simple {
		c := b.claimOf(s.request, s.route, s.rate)
		if b.idealAdmit[s.request] = b.fills.fits(c); b.idealAdmit[s.request] {
			b.fills.add(c, s.at)
		}
		return
	}
	r := &b.Requests[s.request]
	for n := range b.Options(r) {
		path, rate := b.Option(r, n)
		if route, ok := b.usable(path, b.isDown); ok && b.fills.fits(b.claimOf(s.request, route, rate)) {
			b.idealAdmit[s.request], b.live[s.request] = true, true
			b.placed[s.request] = record.Placement{Option: uint8(n), Protected: route != routeOf(path, working)}
			b.fills.add(b.held(s.request), s.at)
			return
		}
	}
}

func (b *broker) held(i uint32) claim {
	path, rate := b.Option(&b.Requests[i], int(b.placed[i].Option))
	return b.claimOf(i, routeOf(path, sideOf(b.placed[i].Protected)), rate)
}

func (b *broker) end(s step) {
	switch {
	case !b.idealAdmit[s.request]:
	case b.simple:
		b.apply(b.fills, s)
	default:
		b.fills.remove(b.held(s.request))
		b.live[s.request] = false
	}
}

// reach cuts and mends the fibres up to an instant, and moves what it can off those that are down.
func (b *broker) reach(at time.Duration) {
	for ; len(b.events) > 0 && b.events[0].At <= at; b.events = b.events[1:] {
		l, _ := b.net.FindLink(b.events[0].Target)
		b.down[l], b.stranded, b.retryAt = b.events[0].Action == record.LinkDown, b.stranded[:0], at
		for i, live := range b.live {
			if live && slices.ContainsFunc(b.routes.all[b.held(uint32(i)).route].links, b.isDown) {
				b.stranded = append(b.stranded, uint32(i))
			}
		}
		slices.SortStableFunc(b.stranded, func(i, j uint32) int { return cmp.Compare(b.held(i).class, b.held(j).class) })
	}
	if len(b.stranded) > 0 && at >= b.retryAt {
		b.retryAt = at + strandedRetry
		b.stranded = slices.DeleteFunc(b.stranded, func(i uint32) bool { return !b.live[i] || b.move(i, at) })
	}
}

// move reports false if the reservation has another route, but must wait for room on it.
func (b *broker) move(i uint32, at time.Duration) bool {
	path, _ := b.Option(&b.Requests[i], int(b.placed[i].Option))
	route, ok := b.usable(path, b.isDown)
	if !ok {
		return true
	}
	from := b.held(i)
	b.fills.remove(from)
	moved := b.fills.fits(b.claimOf(i, route, from.rate))
	if moved {
		b.placed[i].Protected = route != routeOf(path, working)
	}
	b.fills.add(b.held(i), at)
	return moved
}

// replayIdeal gives the trace to the ideal broker.
func (t *trial) replayIdeal() {
	f, n := t.newFills(), len(t.Requests)
	t.idealAdmit = make([]bool, n)
	b := &broker{
		trial: t, fills: f, simple: !t.hasTerms() && len(t.fibre.events) == 0, placed: make([]record.Placement, n), live: make([]bool, n),
		down: make([]bool, len(t.net.Links)), events: t.fibre.events,
	}
	start := func(i int) step {
		r := &t.Requests[i]
		return step{r.Due, r.Rate, routeOf(r.Path, working), uint32(i)}
	}
	for i := range t.Requests {
		if t.Requests[i].Standing() {
			b.decide(start(i))
		}
	}
	sorted := t.inOrder(func(yield func(step) bool) {
		for i := range t.Requests {
			r, s := &t.Requests[i], start(i)
			if !r.Standing() {
				yield(s)
			}
			if end := t.idealEnd(r); end <= t.Duration {
				// A reservation of no length still ends after it starts.
				yield(step{max(end, r.Due+1), -s.rate, s.route, s.request})
			}
		}
	})
	p := t.newPlot(func(p *FillPoint) { p.Ideal = f.fill(t.focus) })
	for _, s := range sorted {
		p.reach(s.at)
		if b.reach(s.at); s.rate > 0 {
			b.decide(s)
		} else {
			b.end(s)
		}
	}
	p.reach(record.Never)
	b.report()
}

func (b *broker) report() {
	t, f := b.trial, b.fills
	var carried, carriedNew carriage
	for i := range t.Requests {
		r := &t.Requests[i]
		var c carriage
		if t.idealAdmit[i] {
			_, rate := t.Option(r, int(b.placed[i].Option))
			c.ideal = t.carried(rate, r.Due, t.idealEnd(r))
			if t.Options(r) > 1 && !r.Standing() {
				t.res.Fallbacks.Ideal.count(b.placed[i].Option > 0)
			}
		}
		if r.Admitted != record.Never {
			_, rate := t.Held(r)
			c.actual = t.carried(rate, r.Admitted, r.LiveUntil())
			if r.Raised() < r.LiveUntil() {
				c.actual += t.carried(r.Rate-rate, r.Raised(), r.LiveUntil())
			}
		}
		if carried.add(c); !r.Standing() {
			carriedNew.add(c)
		}
	}
	id := &t.res.Ideal
	id.Carried, id.CarriedNew = share(carried.actual, carried.ideal), share(carriedNew.actual, carriedNew.ideal)
	id.Past90, id.Past95 = f.past(0.90), f.past(0.95)
	t.res.Focus.IdealPeak = f.peakFill(t.focus)
	for l := range t.res.PerLink {
		t.res.PerLink[l].IdealPeak = f.peakFill(unit.LinkID(l))
	}
}

// idealEnd is when the ideal broker frees a request. A standing one's ttl counts from when
// it was really placed, so that both sides lose it at the same instant.
func (t *trial) idealEnd(r *record.Request) time.Duration {
	if t.Terms.At(r.Terms).Renew > 0 {
		return r.HoldEnds()
	}
	from := r.Due
	if r.Standing() {
		from = min(r.Admitted, 0)
	}
	return min(r.HoldEnds(), from+r.TTL)
}

// carriage is bandwidth held over time, in kilobits.
type carriage struct{ actual, ideal float64 }

func (c *carriage) add(d carriage) { c.actual += d.actual; c.ideal += d.ideal }

func (t *trial) carried(rate unit.Kbps, from, until time.Duration) float64 {
	return float64(rate) * max(0, min(until, t.Duration)-max(from, 0)).Seconds()
}
