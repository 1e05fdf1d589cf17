package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

const (
	tick    = time.Millisecond
	renewal = 10 * time.Second
	hop     = 5 * time.Millisecond
)

// link is one link's edges and steward, joined by a network with a fixed delay.
type link struct {
	t         testing.TB
	now       unit.Mono
	rand      *rand.Rand
	capacity  unit.Kbps
	pool      unit.Kbps
	allocator Allocator
	dealAt    unit.Mono
	hop       time.Duration
	edges     []*edge
	absent    int // more sharers, which do not run
	later     map[unit.Mono][]func()
	messages  int
	heard     int           // reports
	dealing   time.Duration // real time in the Allocator, for benchmarks
}

type edge struct {
	Estimator
	node        unit.NodeID
	quota, used unit.Kbps
	ledger      unit.Kbps // its quota as the steward has it
	cut, owes   bool
	bounds      Bounds

	asked, admitted unit.Kbps
	wrongly         int // rejected below 95%
}

func (e *edge) slack() unit.Kbps { return max(e.quota-e.used, 0) }

func newLink(t testing.TB, capacity unit.Kbps, sharers int) *link {
	l := &link{
		t: t, rand: rand.New(rand.NewPCG(1, 2)), capacity: capacity, pool: capacity,
		hop: hop, dealAt: unit.Never, later: map[unit.Mono][]func(){},
	}
	for i := range sharers {
		l.edges = append(l.edges, &edge{Estimator: Estimator{Trusted: true, Sole: sharers == 1}, node: unit.NodeID(i), owes: true})
	}
	l.run(time.Second)
	return l
}

func (l *link) after(d time.Duration, f func()) {
	at := l.now.Add(d.Truncate(tick) + tick)
	l.later[at] = append(l.later[at], f)
}

func (l *link) used() (sum unit.Kbps) {
	for _, e := range l.edges {
		sum += e.used
	}
	return sum
}

func (l *link) reserve(e *edge, r Request) Fit {
	v := e.Decide(l.now, r, e.slack())
	e.asked += r.Rate
	if v != Fits {
		e.Rejected(l.now, r, v, v, e.RetryAfter())
		if used := l.used(); used < l.capacity*95/100 && used+r.Rate <= l.capacity {
			e.wrongly++
		}
		return v
	}
	if r.Rate > e.slack() {
		l.t.Fatalf("%d kbps fits in a slack of %d", r.Rate, e.slack())
	}
	e.Admitted(l.now, r)
	e.used, e.admitted = e.used+r.Rate, e.admitted+r.Rate
	return Fits
}

// reserveTwice tries once more if it has to, and returns the last verdict.
func (l *link) reserveTwice(e *edge, rate unit.Kbps) Fit {
	r := Request{ID: l.rand.Uint64(), Rate: rate}
	if l.reserve(e, r) == Fits {
		return Fits
	}
	l.run(e.RetryAfter())
	return l.reserve(e, r)
}

func (l *link) release(e *edge, rate unit.Kbps) {
	e.used -= rate
	e.Freed(l.now, rate)
}

var mix = []unit.Kbps{2000, 2000, 4000, 4000, 8000, 8000, 15_000, 25_000}

const meanOfMix = 8500

// offer runs random requests, at the given number a second for each edge.
func (l *link) offer(d, hold time.Duration, perSecond func(edge int) float64) {
	for range d / tick {
		for i, e := range l.edges {
			expected := perSecond(i) * tick.Seconds()
			for at := l.rand.ExpFloat64(); at < expected; at += l.rand.ExpFloat64() {
				r := Request{ID: l.rand.Uint64(), Rate: mix[l.rand.IntN(len(mix))]}
				if l.reserve(e, r) == Fits {
					l.after(time.Duration(l.rand.ExpFloat64()*float64(hold)), func() { l.release(e, r.Rate) })
				}
			}
		}
		l.run(tick)
	}
}

func (l *link) resetCounts() {
	l.messages = 0
	for _, e := range l.edges {
		e.asked, e.admitted, e.wrongly = 0, 0, 0
	}
}

func (l *link) run(d time.Duration) {
	for range (d + tick - 1) / tick {
		for _, e := range l.edges {
			l.review(e)
		}
		l.now = l.now.Add(tick)
		for _, f := range l.later[l.now] {
			f()
		}
		delete(l.later, l.now)
		if l.now >= l.dealAt {
			l.deal()
		}
	}
}

func (l *link) review(e *edge) {
	m := e.Review(l.now, e.used, e.slack())
	if m.Return < 0 || m.Return > e.slack() {
		l.t.Fatalf("%d kbps handed back from a slack of %d", m.Return, e.slack())
	}
	if m.Send == Silent && !e.owes {
		if l.now%unit.Mono(renewal) != 0 || e.used == e.toldUsed {
			return
		}
		l.messages-- // the line rides on a message that would be sent anyway
	}
	e.quota, e.owes = e.quota-m.Return, false
	used, signal := e.used, e.Signal(l.now, e.used)
	l.send(e, func() {
		e.ledger, l.pool, l.dealAt = e.ledger-m.Return, l.pool+m.Return, l.now
		began := time.Now()
		e.bounds.Overdrawn = used > e.ledger
		l.allocator.Bound(e.node, e.bounds)
		l.allocator.Hear(l.now, e.node, signal, used, e.ledger, m.Send == Urgent)
		l.heard, l.dealing = l.heard+1, l.dealing+time.Since(began)
	})
}

func (l *link) deal() {
	var orders []Order
	began := time.Now()
	orders, l.dealAt = l.allocator.Allocate(l.now, Books{Capacity: l.capacity, Pool: l.pool}, len(l.edges)+l.absent, nil)
	l.dealing += time.Since(began)
	for _, o := range orders {
		e := l.edges[o.Node]
		if e.ledger, l.pool = e.ledger+o.Grant, l.pool-o.Grant; l.pool < 0 || o.Grant < 0 {
			l.t.Fatalf("a grant of %d left a pool of %d", o.Grant, l.pool)
		}
		l.send(e, func() {
			e.quota, e.owes = e.quota+o.Grant, e.owes || o.Send == Urgent
			e.Advised(l.now, o.Advice, 2*l.hop)
		})
	}
}

func (l *link) send(e *edge, deliver func()) {
	if l.messages++; !e.cut {
		l.after(l.hop-tick, deliver)
	}
}
