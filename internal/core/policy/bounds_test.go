package policy

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestAnEdgeHoldsNoMoreThanItCanSpendAndThenFallsSilent(t *testing.T) {
	const size, uplink = 10 * unit.Mbps, unit.Gbps
	for _, sharers := range []int{1, 3} {
		l := newLink(t, 100*unit.Gbps, sharers)
		e := l.edges[0]
		e.bounds.Spendable, e.owes = uplink, true
		e.Missed(l.now, Request{Rate: size})
		l.run(time.Second)
		l.resetCounts()
		for range 3 {
			for ; e.used < uplink; l.run(tick) {
				l.reserveTwice(e, size)
			}
			l.drain(e, 0, tick)
		}
		if e.ledger != uplink || e.wrongly > 0 || l.messages > 0 {
			t.Errorf("%d sharers: it holds %d kbps, after %d false rejects and %d messages", sharers, e.ledger, e.wrongly, l.messages)
		}
	}
}

func TestARegionsSlackStaysSmallAsItsDemandMovesFromEdgeToEdge(t *testing.T) {
	const perRegion = 8
	l := newLink(t, 100*unit.Gbps, 3*perRegion)
	for i, e := range l.edges {
		e.bounds.Region = fmt.Sprint(i / perRegion)
		e.Missed(l.now, Request{Rate: meanOfMix})
	}
	for busy := range perRegion {
		l.offer(2*time.Second, 10*time.Second, func(i int) float64 { return map[bool]float64{true: 300}[i == busy] })
		var slack unit.Kbps
		for _, e := range l.edges[:perRegion] {
			slack += e.ledger - e.used
		}
		if slack > l.capacity/8 || l.edges[busy].wrongly > 0 {
			t.Errorf("after edge %d, the region holds %d kbps of slack, and that edge has had %d false rejects", busy, slack, l.edges[busy].wrongly)
		}
	}
}

func TestAnOverdrawnEdgeGetsAllThatItLacksOrNothing(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 2)
	e, other := l.edges[0], l.edges[1]
	l.fill(other, 6*unit.Gbps)
	l.run(time.Second)
	had := e.ledger
	overdraw := func(used unit.Kbps) {
		e.used = used
		for range 100 {
			e.Want(max(e.used-e.quota, 0), max(e.used-e.quota, 0))
			l.run(tick)
		}
	}
	for range 10 {
		overdraw(5 * unit.Gbps)
		l.reserve(e, Request{ID: l.rand.Uint64(), Rate: 100 * unit.Mbps})
	}
	if overdraw(5 * unit.Gbps); e.ledger != had {
		t.Errorf("its quota went from %d to %d kbps, which admits nobody", had, e.ledger)
	}
	if overdraw(3900 * unit.Mbps); e.quota < e.used {
		t.Errorf("it has %d kbps once its use fits the link", e.quota)
	}
}

func TestARequestNeedsNoRoomForWhatItTakesOfACushion(t *testing.T) {
	l := newLink(t, 10*unit.Gbps, 1)
	e := l.edges[0]
	l.fill(e, 200*unit.Mbps) // This is the cushion.
	r := Request{ID: 1, Rate: 9900 * unit.Mbps, Cushion: e.used}
	v := e.Decide(l.now, r, e.slack()+r.Cushion)
	e.Rejected(l.now, r, v, v, e.RetryAfter())
	l.run(e.RetryAfter())
	if again := e.Decide(l.now, r, e.slack()+r.Cushion); v != Short || again != Fits {
		t.Errorf("the verdicts are %d and %d", v, again)
	}
}
