package policy

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func each(perSecond float64) func(int) float64 { return func(int) float64 { return perSecond } }

func TestAFreshLinkAdmitsAtOnceAndKeepsAPool(t *testing.T) {
	for _, sharers := range []int{2, 6, 300} {
		l := newLink(t, 100*unit.Gbps, sharers)
		for i, e := range l.edges {
			if v := l.reserve(e, Request{ID: 1, Rate: 25 * unit.Mbps}); v != Fits {
				t.Errorf("edge %d of %d: verdict %d", i, sharers, v)
			}
			if e.quota > l.capacity/8+1 { // the widest band, on top of the least stock
				t.Errorf("edge %d of %d would strand %d kbps", i, sharers, e.quota)
			}
		}
		if l.pool < l.capacity/4 {
			t.Errorf("%d sharers leave a pool of %d kbps", sharers, l.pool)
		}
	}
}

func TestAnyRequestThatFitsIsAdmittedOnOneRetry(t *testing.T) {
	for _, capacity := range []unit.Kbps{40 * unit.Mbps, unit.Gbps, unit.Tbps} {
		for _, percent := range []unit.Kbps{40, 95, 100} {
			l := newLink(t, capacity, 6)
			// The others have been busy, and the steward has not heard all that they have freed.
			l.offer(2*time.Second, 100*time.Millisecond, each(20))
			l.run(5 * time.Second)
			if v := l.reserveTwice(l.edges[2], capacity*percent/100); v != Fits {
				t.Errorf("%d%% of %d kbps: verdict %d", percent, capacity, v)
			}
		}
	}
}

func TestOneEdgeCanFillASharedLink(t *testing.T) {
	const size = 8 * unit.Mbps
	l := newLink(t, 2*unit.Gbps, 20)
	for l.used() < l.capacity {
		if v := l.reserveTwice(l.edges[0], size); v != Fits {
			t.Fatalf("verdict %d with %d kbps used", v, l.used())
		}
		l.run(tick)
	}
	if v := l.reserveTwice(l.edges[1], size); !v.Full() {
		t.Errorf("verdict %d on a full link", v)
	}
	l.release(l.edges[0], size)
	l.run(time.Second)
	if v := l.reserveTwice(l.edges[1], size); v != Fits {
		t.Errorf("verdict %d for what another edge has freed", v)
	}
}

func TestARequestThatCannotFitStripsNobody(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 4)
	if v := l.reserveTwice(l.edges[0], 9*unit.Gbps); v != Fits {
		t.Fatalf("verdict %d", v)
	}
	l.run(2 * time.Second)
	if v := l.reserveTwice(l.edges[1], 2*unit.Gbps); v != NoRoom {
		t.Errorf("verdict %d for twice what is free", v)
	}
	if v := l.reserve(l.edges[2], Request{Rate: 8 * unit.Mbps}); v != Fits {
		t.Errorf("verdict %d for another edge's small request", v)
	}
}

func TestSlackFetchedForARetryIsNotTakenJustBeforeIt(t *testing.T) {
	l := newLink(t, unit.Gbps, 4)
	e, first := l.edges[0], Request{ID: 1, Rate: 900 * unit.Mbps}
	if l.reserve(e, first) != Short {
		t.Fatal("an edge held most of an idle link")
	}
	l.run(e.RetryAfter() - tick)
	if l.reserve(e, Request{ID: 2, Rate: 500 * unit.Mbps}) == Fits {
		t.Error("another request took it")
	}
	if v := l.reserve(e, first); v != Fits {
		t.Errorf("verdict %d for the retry", v)
	}
}

func TestSteadyDemandIsServedQuietlyAndIdleIsSilent(t *testing.T) {
	const sharers, hold, perSecond = 20, 4 * time.Second, 100
	l := newLink(t, kbps(sharers*perSecond*hold.Seconds()*meanOfMix/0.92), sharers)
	l.offer(4*hold, hold, each(perSecond))
	l.resetCounts()
	l.offer(10*time.Second, hold, each(perSecond))
	for i, e := range l.edges {
		if e.wrongly > 0 {
			t.Errorf("edge %d: %d false rejects", i, e.wrongly)
		}
	}
	if requests := sharers * perSecond * 10; l.messages > requests/5 {
		t.Errorf("%d messages for %d requests", l.messages, requests)
	}
	l.run(20 * hold)
	l.resetCounts()
	l.allocator.Hear(l.now, 0, l.edges[0].Signal(l.now, 0), 0, l.edges[0].ledger, false) // as with a renewal
	l.dealAt = l.now
	if l.run(time.Minute); l.messages > 0 || l.used() > 0 {
		t.Errorf("%d messages with %d kbps used", l.messages, l.used())
	}
}

func TestAFullLinkGivesANewlyHotEdgeTheSameOdds(t *testing.T) {
	const sharers, hold, perSecond = 21, 4 * time.Second, 60
	l := newLink(t, kbps(20*perSecond*hold.Seconds()*meanOfMix/1.1), sharers)
	demand := func(hot float64) func(int) float64 {
		return func(i int) float64 { return map[bool]float64{true: hot, false: perSecond}[i == 0] }
	}
	l.offer(4*hold, hold, demand(1))
	l.offer(2*time.Second, hold, demand(10*perSecond))
	l.resetCounts()
	l.offer(5*time.Second, hold, demand(10*perSecond))

	var asked, admitted unit.Kbps
	for _, e := range l.edges[1:] {
		asked, admitted = asked+e.asked, admitted+e.admitted
	}
	hot, others := float64(l.edges[0].admitted)/float64(l.edges[0].asked), float64(admitted)/float64(asked)
	if math.Abs(hot-others) > 0.08 || l.used() < l.capacity*96/100 {
		t.Errorf("the hot edge got %.2f and the others %.2f, with %d of %d kbps used", hot, others, l.used(), l.capacity)
	}

	// Cut off, an edge stops turning away what its own quota could carry.
	e := l.edges[1]
	e.cut = true
	l.offer(2*time.Second, hold, demand(10*perSecond))
	l.run(hold)
	for range 20 {
		if v := l.reserve(e, Request{ID: l.rand.Uint64(), Rate: 25 * unit.Mbps}); v != Fits {
			t.Fatalf("verdict %d with a slack of %d kbps", v, e.slack())
		}
	}
}

func TestAHotEdgeOnARoomyLinkOutlastsAnElection(t *testing.T) {
	l := newLink(t, 400*unit.Gbps, 300)
	surge := func(i int) float64 { return map[bool]float64{true: 4000}[i == 0] }
	l.offer(time.Second, time.Hour, surge)
	for range 4 { // wherever in its band the slack happens to be
		l.offer(300*time.Millisecond, time.Hour, surge)
		l.resetCounts()
		l.edges[0].cut = true
		if l.offer(600*time.Millisecond, time.Hour, surge); l.edges[0].wrongly > 0 {
			t.Fatalf("%d false rejects with %d kbps used", l.edges[0].wrongly, l.used())
		}
		l.edges[0].cut = false
	}
}

func TestAMassReleaseIsReportedWithoutWaitingForAnAnswer(t *testing.T) {
	const standing, size = 10 * unit.Gbps, 8 * unit.Mbps
	var g Estimator
	now := unit.Mono(time.Second)
	g.Signal(0, standing)
	g.Advised(0, Advice{Keep: size, High: 2 * size, TooLarge: 1, Full: true, Shed: size}, hop)
	told, lines := standing, 0
	for used := standing - size; used >= 0; used -= size {
		g.Freed(now, size)
		if g.Review(now, used, standing-used).Send != Silent {
			g.Signal(now, used)
			told, lines = used, lines+1
		}
	}
	if told > standing*3/4 || lines > 6 {
		t.Errorf("%d lines, of which the last says that %d kbps are used", lines, told)
	}
}

// Were more advised than is free, a recall could not find what a retry needs. It may take the segments at the margin.
func TestNoMoreIsAdvisedThanIsFree(t *testing.T) {
	const sharers, hold = 30, 2 * time.Second
	uneven := func(i int) float64 { return map[bool]float64{true: 1000, false: float64(i % 3)}[i == 0] }
	for _, fill := range []float64{0.5, 0.85, 0.93, 1.2} {
		l := newLink(t, kbps(1030*hold.Seconds()*meanOfMix/fill), sharers)
		for range 100 {
			l.offer(100*time.Millisecond, hold, uneven)
			var sum unit.Kbps
			for _, s := range l.allocator.edges {
				sum += l.allocator.advise(s).Keep
			}
			if free := l.allocator.link.free; sum > free {
				t.Fatalf("at a fill of %v, %d kbps are advised of %d", fill, sum, free)
			}
		}
	}
}

func TestACutOffEdgeKeepsWhatItsClientsRelease(t *testing.T) {
	const size, count = 8 * unit.Mbps, 60
	l := newLink(t, unit.Gbps, 3)
	e := l.edges[0]
	for range count {
		l.reserveTwice(e, size)
		l.run(10 * tick)
	}
	l.run(100 * tick)
	e.cut = true
	before := e.quota
	for range count {
		l.release(e, size)
		l.run(10 * tick)
	}
	if e.used != 0 || e.quota != before {
		t.Errorf("quota went from %d to %d kbps, with %d used", before, e.quota, e.used)
	}
}

func TestBlankAdviceChangesNothing(t *testing.T) {
	var g Estimator
	g.Advised(1, Advice{}, hop)
	if m := g.Review(1, 0, unit.Gbps); m.Return > 0 {
		t.Errorf("handed back %d kbps", m.Return)
	}
	if v := g.Decide(1, Request{Rate: 2 * unit.Gbps}, unit.Gbps); v != Short {
		t.Errorf("verdict %d", v)
	}
}

// The link fails the test if a return exceeds slack, or grants the pool.
func FuzzNonsenseDoesNoLastingHarm(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		k := func() unit.Kbps { return unit.Kbps(r.Uint64()) >> r.IntN(64) }
		l := newLink(t, 10*unit.Gbps, 4)
		for range 50 {
			e := l.edges[r.IntN(len(l.edges))]
			sizes := Sizes{Samples: uint16(k()), Mean: k(), Sample: k(), Large: k(), Peak: k(), PeakEvery: uint16(k())}
			signal := Signal{Requests: uint32(k()), Freed: k(), Refill: Micros(k()), Sizes: sizes, Need: k(), Least: k()}
			signal.Idle, signal.Contested, signal.Want, signal.WantLeast = Micros(k()), uint8(k()), k(), k()
			gaps := func() Gaps { return Gaps{Count: uint8(k()), ByClass: [gapClasses]uint8{uint8(k()), 2: uint8(k())}} }
			signal.Trusted = r.IntN(2) == 0
			signal.Timing = Timing{AfterRequest: gaps(), AfterRelease: gaps(), Burst: uint8(k()), Thirds: uint8(k()), Lasting: uint8(k())}
			l.allocator.Hear(l.now, e.node, signal, k(), e.ledger, r.IntN(2) == 0)
			l.deal()
			e.Advised(l.now, Advice{
				Low: k(), Keep: k(), High: k(), Trim: r.IntN(2) == 0, Boost: k(), Linger: Micros(k()), Promised: k(), Refused: r.IntN(2) == 0,
				Retain: Micros(k()), Scarce: r.IntN(2) == 0, TooLarge: k(), Turnover: k(), Trip: Micros(k()), Full: r.IntN(2) == 0, Shed: k(),
				Rationed: r.IntN(2) == 0,
			}, time.Duration(k()))
			l.offer(10*tick, time.Second, each(50))
		}
		l.offer(15*time.Second, time.Second, each(50))
		l.resetCounts()
		l.offer(2*time.Second, time.Second, each(50))
		for i, e := range l.edges {
			if e.wrongly > 0 {
				t.Errorf("edge %d: %d false rejects", i, e.wrongly)
			}
		}
	})
}
