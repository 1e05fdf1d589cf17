package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// persisted counts what became of callers who retry once, and keep what that wins.
type persisted struct {
	requests, retried, falselyFull int
	leastUsed                      unit.Kbps
}

func (l *link) offerPersistently(d, hold time.Duration, perSecond float64) (p persisted) {
	p.leastUsed = l.capacity
	try := func(e *edge, r Request) Fit {
		v := l.reserve(e, r)
		if v == Fits {
			l.after(time.Duration(l.rand.ExpFloat64()*float64(hold)), func() { l.release(e, r.Rate) })
		} else if v.Full() && l.used() < l.capacity*95/100 {
			p.falselyFull++
		}
		return v
	}
	for range d / tick {
		for at := l.rand.ExpFloat64(); at < perSecond*tick.Seconds(); at += l.rand.ExpFloat64() {
			e, r := l.edges[l.rand.IntN(len(l.edges))], Request{ID: l.rand.Uint64(), Rate: mix[l.rand.IntN(len(mix))]}
			p.requests++
			if try(e, r) == Short {
				p.retried++
				l.after(e.RetryAfter(), func() { try(e, r) })
			}
		}
		l.run(tick)
		p.leastUsed = min(p.leastUsed, l.used())
	}
	return p
}

// Without rationing, over half of the requests would need a retry.
func TestKeptRetriesLeaveAThinLinkItsSlack(t *testing.T) {
	const hold, demand = 10 * time.Second, 1.4
	l := newLink(t, 40*unit.Gbps, 200)
	perSecond := demand * float64(l.capacity) / meanOfMix / hold.Seconds()
	l.offerPersistently(2*hold, hold, perSecond)
	l.resetCounts()
	p := l.offerPersistently(hold, hold, perSecond)
	if 4*p.retried > p.requests || p.falselyFull > 0 || p.leastUsed < l.capacity*95/100 {
		t.Errorf("on a link of %d kbps: %+v", l.capacity, p)
	}
}

func TestAnEdgeWithNoSlackStillGetsHalfOfItsRetries(t *testing.T) {
	const requests = 80
	var e Estimator
	now, retries := unit.Mono(time.Second), 0
	for id := range uint64(requests) {
		now = now.Add(time.Second)
		e.Review(now, 0, 0)
		e.Advised(now, Advice{TooLarge: unit.Gbps, Full: true, Rationed: true}, hop)
		r := Request{ID: id, Rate: unit.Mbps}
		if v := e.Decide(now, r, r.Rate); v != Fits {
			t.Fatalf("a request with slack in hand got the verdict %d", v)
		}
		first := e.Decide(now, r, 0)
		e.Rejected(now, r, first, first, e.RetryAfter())
		if first == Short && e.Decide(now.Add(hop), r, 0) == Short {
			retries++
		}
	}
	if retries < requests/2 || retries > requests/2+1 {
		t.Errorf("of %d requests that lacked slack, %d were fetched for", requests, retries)
	}
}
