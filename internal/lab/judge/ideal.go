package judge

import (
	"time"

	"headroom/internal/lab/record"
)

// replayIdeal gives the trace to a central broker with no delay, which admits what fits.
func (t *trial) replayIdeal() {
	f := newFills(t.net)
	t.idealAdmit = make([]bool, len(t.Requests))
	decide := func(s step) {
		if t.idealAdmit[s.request] = f.fits(s.path, s.rate); t.idealAdmit[s.request] {
			f.apply(s)
		}
	}

	steps := t.scratch
	var carried, carriedNew carriage
	for i := range t.Requests {
		r := &t.Requests[i]
		start := step{r.Due, r.Rate, r.Path, uint32(i)}
		if r.Standing() {
			decide(start)
		} else {
			steps = append(steps, start)
		}
		if end := idealEnd(r); end <= t.Duration {
			// A reservation of no length still ends after it starts.
			steps = append(steps, step{max(end, r.Due+1), -r.Rate, r.Path, uint32(i)})
		}
	}
	p := t.newPlot(func(p *FillPoint) { p.Ideal = f.fill(t.focus) })
	for _, s := range t.inOrder(steps) {
		p.reach(s.at)
		if s.rate > 0 {
			decide(s)
		} else if t.idealAdmit[s.request] {
			f.apply(s)
		}
	}
	p.reach(record.Never)

	for i := range t.Requests {
		r := &t.Requests[i]
		var c carriage
		if t.idealAdmit[i] {
			c.ideal = t.carried(r, r.Due, idealEnd(r))
		}
		if r.Admitted != record.Never {
			c.actual = t.carried(r, r.Admitted, r.LiveUntil())
		}
		if carried.add(c); !r.Standing() {
			carriedNew.add(c)
		}
	}
	id := &t.res.Ideal
	id.Carried, id.CarriedNew = share(carried.actual, carried.ideal), share(carriedNew.actual, carriedNew.ideal)
	id.Past90, id.Past95 = f.past(0.90), f.past(0.95)
	t.res.Focus.IdealPeak = f.peakFill(t.focus)
}

// idealEnd is when the ideal broker frees a request. A standing one's ttl counts from when
// it was really placed, so that both sides lose it at the same instant.
func idealEnd(r *record.Request) time.Duration {
	from := r.Due
	if r.Standing() {
		from = min(r.Admitted, 0)
	}
	return min(r.HoldEnds(), from+r.TTL)
}

// carriage is bandwidth held over time, in kilobits.
type carriage struct{ actual, ideal float64 }

func (c *carriage) add(d carriage) { c.actual += d.actual; c.ideal += d.ideal }

func (t *trial) carried(r *record.Request, from, until time.Duration) float64 {
	return float64(r.Rate) * max(0, min(until, t.Duration)-max(from, 0)).Seconds()
}
