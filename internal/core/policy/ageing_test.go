package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestAnAskThatSpansAnElectionTeachesANewLeaderNoTrip(t *testing.T) {
	l := newLink(t, unit.Gbps, 3)
	e, usual := l.edges[0], l.edges[0].RetryAfter()
	e.cut = true
	for range 25 {
		l.reserve(e, Request{ID: 1, Rate: 600 * unit.Mbps})
		l.run(20 * tick)
	}
	l.allocator, e.cut, e.owes = Allocator{}, false, true
	for _, other := range l.edges {
		l.allocator.Assume(other.node, other.ledger)
	}
	if l.run(4 * hop); e.RetryAfter() > 2*usual {
		t.Errorf("a retry is due after %v, and was after %v", e.RetryAfter(), usual)
	}
}

func TestASlowSpellIsForgotten(t *testing.T) {
	const slow = 600 * time.Millisecond
	var e Estimator
	e.Advised(0, Advice{TooLarge: unit.Gbps, Trip: micros(slow)}, slow)
	if e.Timed(unit.Mono(slow), slow); e.RetryAfter() < 4*slow {
		t.Errorf("during the spell a retry is due after %v", e.RetryAfter())
	}
	if e.Timed(unit.Mono(5*time.Second), slow); e.RetryAfter() > time.Second {
		t.Errorf("with no later measure a retry is due after %v", e.RetryAfter())
	}
	if e.Timed(unit.Mono(20*time.Second), hop); e.RetryAfter() > time.Second/2 {
		t.Errorf("with a quick one a retry is due after %v", e.RetryAfter())
	}

	var a Allocator
	a.Hear(0, 0, Signal{Trip: micros(slow)}, 0, 0, false)
	if a.Hear(unit.Mono(5*time.Second), 1, Signal{Trip: micros(hop)}, 0, 0, false); a.trip > slowestLasting {
		t.Errorf("the steward still allows %v for a refill", a.trip)
	}
}

func TestARequestThatCannotFitIsNotTakenForAPeak(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 6)
	e := l.edges[0]
	l.fill(e, unit.Gbps)
	l.fill(l.edges[1], unit.Gbps)
	l.reserve(e, Request{ID: 1, Rate: 8500 * unit.Mbps})
	if l.run(time.Second); e.Signal(l.now, e.used).Sizes.Peak > 10*unit.Mbps {
		t.Errorf("after one that is refused the sizes are %+v", e.told.Sizes)
	}
	l.reserve(e, Request{ID: 2, Rate: 5 * unit.Gbps})
	if l.run(time.Second); e.Signal(l.now, e.used).Sizes.Peak != 5*unit.Gbps {
		t.Errorf("after one that would fit the sizes are %+v", e.told.Sizes)
	}
}

func TestAPeakIsForgottenInTimeAndTheStewardHearsOfIt(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 2)
	e := l.edges[0]
	l.reserveTwice(e, 6*unit.Gbps)
	l.release(e, e.used)
	l.fill(e, unit.Gbps)
	heard := func() unit.Kbps { return l.allocator.byNode[e.node].signal.Sizes.Peak }
	if l.run(peakLife / 2); heard() != 6*unit.Gbps {
		t.Errorf("the steward soon goes by a peak of %d kbps", heard())
	}
	if l.run(peakLife); heard() != 10*unit.Mbps {
		t.Errorf("the steward still goes by a peak of %d kbps", heard())
	}
}
