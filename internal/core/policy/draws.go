package policy

import (
	"time"

	"headroom/internal/core/unit"
)

// This file is what a link's only sharer measures for its band. A draw is how far demand rises before a refill
// could come, whether by one large request, by a clump or by chance.

// draws remembers the largest draw. It counts only demand that comes back, since a link that is being filled
// for the first time will not be filled so again.
type draws struct {
	vacant  unit.Kbps // Demand is this far below its highest.
	vacated periods   // It has lately fallen by this much of that.
	rise    periods   // This is the draw that is under way.
	largest periods
	// These are kept once the edge is the link's only sharer.
	steady   *comebacks
	regulars regulars
	falls    unit.Mono // What they need may be less by then than the last summary said.
}

// ask notes a first try that the link has room for, whether or not it found slack.
func (d *draws) ask(now unit.Mono, rate unit.Kbps, refill time.Duration) {
	d.age(now)
	d.rise.age(now, drawRefills*refill)
	back := min(rate, d.vacant)
	d.vacant -= back
	if d.steady != nil {
		d.steady.ask(now, rate, d.vacated.sum(), drawRefills*refill)
		d.regulars.ask(now, rate)
	}
	d.vacated.takeNewest(rate) // Or churn would keep an old fall recent.
	d.rise.newer += back
	d.largest.newer = max(d.largest.newer, d.rise.sum())
}

// end notes that demand has gone: it was released, or it was rejected and will not be repeated.
func (d *draws) end(now unit.Mono, rate unit.Kbps) {
	d.age(now)
	d.vacant += rate
	d.vacated.newer += rate
	d.rise.take(rate)
	if d.steady != nil && rate > 0 {
		d.steady.end(rate)
		d.regulars.end(rate)
	}
}

func (d *draws) age(now unit.Mono) {
	d.largest.age(now, peakLife/2)
	d.vacated.age(now, steadyGap)
}

func (d *draws) summary(now unit.Mono, refill time.Duration) Draws {
	largest := max(d.largest.newer, d.largest.older)
	lately := min(largest, d.vacated.sum())
	// Half is enough, since other demand shifts the levels while a feed lasts.
	if undone := d.steady.within(d.vacated.sum()); 2*undone < lately {
		lately = undone
	}
	ready, falls := d.regulars.ready(now, refill)
	lately, d.falls = max(lately, ready), falls
	return Draws{Largest: max(largest, lately), Lately: lately}
}

// periods has an amount for the present period, and one for the period before.
type periods struct {
	newer, older unit.Kbps
	since        unit.Mono
}

func (p *periods) sum() unit.Kbps { return p.newer + p.older }

// take lowers the sum, but not below zero, beginning with the older amount.
func (p *periods) take(amount unit.Kbps) {
	p.newer, p.older = max(min(p.newer, p.sum()-amount), 0), max(p.older-amount, 0)
}

// takeNewest is take, beginning with the newer amount.
func (p *periods) takeNewest(amount unit.Kbps) {
	p.newer, p.older = max(p.newer-amount, 0), max(min(p.older, p.sum()-amount), 0)
}

func (p *periods) age(now unit.Mono, length time.Duration) {
	switch passed := now.Sub(p.since); {
	case passed >= 2*length:
		*p = periods{since: now}
	case passed >= length:
		*p = periods{older: p.newer, since: p.since.Add(length)}
	}
}
