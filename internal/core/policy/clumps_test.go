package policy

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestClumpsAreToldFromChance(t *testing.T) {
	for _, c := range []struct{ perSecond, followed float64 }{{0.5, 0}, {20, 0}, {0.5, 0.5}, {3, 0.3}} {
		r := rand.New(rand.NewPCG(1, 2))
		var counter gapCounter
		var learnt clumping
		now := unit.Mono(time.Second)
		for range 5000 {
			gap := r.ExpFloat64() / (c.perSecond * (1 - c.followed))
			if r.Float64() < c.followed {
				gap = 0.03 // of the class that ends at six refills
			}
			now = now.Add(time.Duration(gap * float64(time.Second)))
			counter.request(now, firstRefill, true)
			timing := counter.take()
			learnt.learn(&timing, c.perSecond, firstRefill)
		}
		if before, by := learnt.afterRequest.shares[1], learnt.afterRequest.shares[2]; before > 0.06 || math.Abs(by-c.followed) > 0.08 {
			t.Errorf("%+v: %.2f are followed within 25 ms, and %.2f within 60", c, before, by)
		}
	}
}

// scarce returns a link whose free capacity is a third of a request for each sharer.
func scarce(t *testing.T, size unit.Kbps) *link {
	const sharers = 90
	l := newLink(t, 10*sharers/3*size, sharers)
	l.fill(l.edges[0], l.capacity*9/10)
	l.edges[0].Estimator = Estimator{} // forget the bulk load
	l.edges[0].owes = true
	return l
}

// ask makes a request that is released soon if it is admitted, and otherwise tried once more.
func (l *link) ask(e *edge, r Request) bool {
	r.ID = l.rand.Uint64()
	fits := l.reserve(e, r) == Fits
	if fits {
		l.after(5*tick, func() { l.release(e, r.Rate) })
	} else {
		l.after(e.RetryAfter(), func() {
			if l.reserve(e, r) == Fits {
				l.release(e, r.Rate)
			}
		})
	}
	return fits
}

func TestScarceSlackFollowsAClump(t *testing.T) {
	const size, clumps = 8 * unit.Mbps, 600
	l := scarce(t, size)
	var first, second int
	for i := range clumps {
		e := l.edges[l.rand.IntN(len(l.edges))]
		if l.ask(e, Request{Rate: size}) && i >= clumps/2 {
			first++
		}
		l.after(300*tick, func() { // by then the hold for a retry has ended
			if l.ask(e, Request{Rate: size}) && i >= clumps/2 {
				second++
			}
		})
		l.run(100 * tick)
	}
	if first > clumps/2/2 || second < clumps/2*9/10 {
		t.Errorf("of %d clumps, %d first and %d second requests were admitted", clumps/2, first, second)
	}
}

// One request in twenty begins a burst that lasts four refills, so a lone request says little and a second says much.
func TestABurstThatHasBegunGetsMoreThanALoneRequest(t *testing.T) {
	const size = 6 * unit.Mbps
	l := scarce(t, size)
	boostAfter := func(requests int) unit.Kbps {
		e := l.edges[l.rand.IntN(len(l.edges))]
		for range requests {
			l.ask(e, Request{Rate: size})
			l.run(6 * tick)
		}
		l.run(30 * tick)
		return e.advice.Boost
	}
	var lone, burst unit.Kbps
	for range 60 {
		for range 19 {
			lone = boostAfter(1)
		}
		burst = boostAfter(7)
	}
	if lone > 0 || burst < 2*size {
		t.Errorf("the boost is %d kbps after a lone request, and %d in a burst", lone, burst)
	}
}

func TestAViewerWhoChangesChannelFindsWhatWasReleased(t *testing.T) {
	const size, changes = 8 * unit.Mbps, 800
	l := scarce(t, size)
	watching := l.edges[1:61]
	for _, e := range watching {
		l.release(l.edges[0], size)
		if l.reserveTwice(e, size) != Fits {
			t.Fatal("a viewer was not admitted")
		}
	}
	missed := 0
	for i := range changes {
		e := watching[l.rand.IntN(len(watching))]
		l.release(e, size)
		l.run(3 * tick)
		r := Request{ID: l.rand.Uint64(), Rate: size}
		if l.reserve(e, r) != Fits && i >= changes/2 {
			missed++
		}
		for l.run(50 * tick); e.used == 0; l.run(e.RetryAfter()) {
			l.reserve(e, r)
		}
	}
	if missed > changes/2/20 {
		t.Errorf("%d of %d changes were rejected", missed, changes/2)
	}
}

// The link is asked for far more than it frees, and the edge is too quiet to hold any of it.
func TestARetryIsNotShedForHavingBeenRejected(t *testing.T) {
	const size, requests = 8 * unit.Mbps, 100
	var e Estimator
	now, admitted := unit.Mono(time.Second), 0
	for id := range uint64(requests) {
		now = now.Add(time.Second)
		e.Review(now, 0, 0)
		e.Advised(now, Advice{TooLarge: unit.Gbps, Full: true, Shed: 2 * size}, hop)
		r := Request{ID: id, Rate: size}
		first := e.Decide(now, r, 0)
		if e.Rejected(now, r, first, first, e.RetryAfter()); first != Short {
			continue
		}
		if again := e.Decide(now, r, 0); again != Short {
			t.Fatalf("a request that was repeated at once got the verdict %d", again)
		}
		if e.Decide(now.Add(hop), r, size) == Fits {
			e.Admitted(now.Add(hop), r)
			admitted++
		}
	}
	if want := requests * math.Exp(-0.5); math.Abs(float64(admitted)-want) > 5 {
		t.Errorf("%d requests were admitted in the end, want %.0f", admitted, want)
	}
}

func TestScarceSlackGoesWhereThePromiseHolds(t *testing.T) {
	const size = 8 * unit.Mbps
	l := scarce(t, size)
	var asked, admitted [2]float64
	for i := range 3000 {
		e := l.edges[l.rand.IntN(len(l.edges))]
		kind := min(e.node%5, 1) // four in five edges also cross a full link
		fits := l.ask(e, Request{Rate: size, Contested: kind == 1})
		if i >= 1000 {
			if asked[kind]++; fits {
				admitted[kind]++
			}
		}
		l.run(10 * tick)
	}
	if promised, contested := admitted[0]/asked[0], admitted[1]/asked[1]; promised < 0.85 || contested == 0 {
		t.Errorf("%.2f of the promised requests were admitted, and %.2f of the contested", promised, contested)
	}
}
