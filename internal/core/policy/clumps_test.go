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
			counter.add(now, firstRefill)
			learnt.learn(counter.take(), c.perSecond, firstRefill, 1)
		}
		if before, by := learnt.followed(1), learnt.followed(2); before > 0.06 || math.Abs(by-c.followed) > 0.08 {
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
