package rival

import (
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// bandEstimator and bandAllocator are the plain band policy. Each edge gets what covers one refill, then
// a part of the rest by the root of its demand. It speaks when its slack leaves a band around
// that, and the steward recalls every band when free capacity has halved.
type bandEstimator struct {
	meter
	advice    policy.Advice
	refill    time.Duration
	need      unit.Kbps
	needUntil unit.Mono
	askAfter  unit.Mono
}

func (g *bandEstimator) Decide(_ unit.Mono, req policy.Request, slack unit.Kbps) policy.Fit {
	switch {
	case req.Rate <= slack:
		return policy.Fits
	case g.advice.Full:
		return policy.NoRoom
	}
	return policy.Short
}

func (g *bandEstimator) Admitted(now unit.Mono, req policy.Request) { g.note(now, req.Rate) }
func (g *bandEstimator) PastPromise(unit.Kbps) bool                 { return false }
func (g *bandEstimator) Freed(unit.Mono, unit.Kbps)                 {}
func (g *bandEstimator) RetryAfter() time.Duration                  { return 4 * g.refill }

func (g *bandEstimator) Rejected(now unit.Mono, req policy.Request, own, worst policy.Fit, _ time.Duration) {
	if worst.Full() && own == policy.Fits {
		return
	}
	if g.note(now, req.Rate); own == worst {
		g.need, g.needUntil = req.Rate, now.Add(4*g.RetryAfter())
	}
}

func (g *bandEstimator) Advised(now unit.Mono, a policy.Advice, refill time.Duration) {
	g.advice = a
	if refill > 0 {
		g.refill, g.askAfter = refill, now.Add(refill)
	}
}

func (g *bandEstimator) Review(now unit.Mono, _, slack unit.Kbps) policy.Move {
	m := policy.Move{Next: g.needUntil}
	if now >= g.needUntil {
		g.need, m.Next = 0, unit.Never
	}
	switch {
	case slack > max(g.advice.High, g.need):
		m.Return, m.Send = slack-max(g.advice.Keep, g.need), policy.Quiet
	case slack >= max(g.advice.Low, g.need):
	case now >= g.askAfter:
		m.Send, g.askAfter = policy.Urgent, now.Add(max(g.RetryAfter(), 20*time.Millisecond))
	default:
		m.Next = min(m.Next, g.askAfter)
	}
	return m
}

// Signal gives its demand as if every request were of the largest size.
func (g *bandEstimator) Signal(now unit.Mono, _ unit.Kbps) policy.Signal {
	return policy.Signal{
		Requests: uint32(1000 * g.perSecond(now) / float64(g.largest+1)),
		Refill:   policy.Micros(g.refill.Microseconds()),
		Sizes:    policy.Sizes{Peak: g.largest},
		Need:     g.need,
	}
}

type bandAllocator struct {
	seats, waiting []*bandSeat
	byNode         map[unit.NodeID]*bandSeat
	used, base     unit.Kbps
	weight         float64
	dealt          unit.Kbps // the free capacity that the widest bands in force came from
}

type bandSeat struct {
	node                          unit.NodeID
	quota, used, base, need, high unit.Kbps
	weight                        float64
	waiting                       bool
}

func (d *bandAllocator) Hear(_ unit.Mono, node unit.NodeID, sig policy.Signal, used, quota unit.Kbps, urgent bool) {
	s := d.byNode[node]
	if s == nil {
		if d.byNode == nil {
			d.byNode = map[unit.NodeID]*bandSeat{}
		}
		s, urgent = &bandSeat{node: node}, true
		d.byNode[node], d.seats = s, append(d.seats, s)
	}
	if urgent && !s.waiting {
		s.waiting, d.waiting = true, append(d.waiting, s)
	}
	demand := float64(sig.Requests) / 1000 * float64(sig.Sizes.Peak)
	base, weight := cover(sig.Sizes.Peak, demand, time.Duration(sig.Refill)*time.Microsecond), weigh(demand)
	d.used, d.base, d.weight = d.used+used-s.used, d.base+base-s.base, d.weight+weight-s.weight
	s.quota, s.used, s.base, s.weight, s.need = quota, used, base, weight, sig.Need
}

func (d *bandAllocator) Allocate(_ unit.Mono, b policy.Books, sharers int, orders []policy.Order) ([]policy.Order, unit.Mono) {
	free, pool := max(b.Capacity-d.used, 0), b.Pool
	var wanted unit.Kbps
	for _, s := range d.waiting {
		wanted += max(s.used+s.need-s.quota, 0)
	}
	recall := free < d.dealt/2
	if wanted > pool && wanted <= free {
		free, recall = free-wanted, true
	}
	if recall {
		d.dealt = free
		for _, s := range d.seats {
			if a := d.band(s, free, b.Capacity, sharers); !s.waiting && a.High < s.high {
				s.high = a.High
				orders = append(orders, policy.Order{Node: s.node, Advice: a, Send: policy.Urgent})
			}
		}
	}
	for _, s := range d.waiting {
		a := d.band(s, free, b.Capacity, sharers)
		grant := min(max(s.used+max(a.Keep, s.need)-s.quota, 0), pool)
		pool -= grant
		s.quota, s.high, s.waiting = s.quota+grant, a.High, false
		d.dealt = max(d.dealt, free)
		orders = append(orders, policy.Order{Node: s.node, Grant: grant, Advice: a, Send: policy.Quiet})
	}
	d.waiting = d.waiting[:0]
	return orders, unit.Never
}

func (d *bandAllocator) band(s *bandSeat, free, capacity unit.Kbps, sharers int) policy.Advice {
	budget := float64(free) / 2
	unheard := float64(sharers-len(d.seats)) * weigh(0)
	spare := max(budget-float64(d.base), 0) / 2 * s.weight / (d.weight + unheard)
	keep := unit.Kbps(float64(s.base)*min(1, budget/float64(d.base+1)) + min(spare, float64(capacity)/16))
	return policy.Advice{Low: keep / 2, Keep: keep, High: keep * 3 / 2, Full: free <= capacity/20}
}
