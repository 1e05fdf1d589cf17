package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// A break fences all of an edge's quota, and its sessions must fit beside that up to a fill of 45%.
func TestASoleSharerLeavesRoomToRenewAtEveryFillUnderTheBound(t *testing.T) {
	l := newLink(t, 100*unit.Gbps, 1)
	e := l.edges[0]
	expectRoom := func() {
		t.Helper()
		l.run(time.Second)
		if quota := e.used + e.slack(); e.used < l.capacity*45/100 && quota > l.capacity*55/100 || e.wrongly > 0 {
			t.Errorf("it holds %d kbps and uses %d, after %d false rejects", quota, e.used, e.wrongly)
		}
	}
	for range 60 {
		l.fill(e, unit.Gbps)
		expectRoom()
	}
	for used := 59 * unit.Gbps; used > 0; used -= unit.Gbps {
		l.drain(e, used, tick)
		expectRoom()
	}
}

// clump asks for so many requests at once, and releases those that were admitted.
func (l *link) clump(e *edge, count int, size unit.Kbps, apart time.Duration) {
	before := e.used
	for range count {
		l.reserve(e, Request{ID: l.rand.Uint64(), Rate: size})
	}
	for l.run(250 * tick); e.used > before; {
		l.release(e, size)
	}
	l.run(apart)
}

func TestASoleSharerLearnsItsClumps(t *testing.T) {
	for _, c := range []struct {
		percent unit.Kbps
		count   int
		apart   time.Duration
	}{{44, 4, 250 * tick}, {44, 4, 30 * time.Second}, {44, 12, time.Second}, {10, 24, 30 * time.Second}, {47, 6, time.Second}, {60, 8, 30 * time.Second}, {70, 9, time.Second}} {
		for _, trusted := range []bool{true, false} {
			l := newLink(t, unit.Gbps, 1)
			e := l.edges[0]
			e.Trusted = trusted
			l.fill(e, l.capacity*c.percent/100)
			for round := range 8 {
				if round == 3 {
					l.resetCounts()
				}
				l.clump(e, c.count, 25*unit.Mbps, c.apart)
			}
			bothFit := 2*e.used+unit.Kbps(c.count)*25*unit.Mbps < l.capacity
			if e.wrongly > 0 || bothFit && e.ledger+e.used > l.capacity {
				t.Errorf("%+v, trusted %v: %d false rejects, and a quota of %d kbps", c, trusted, e.wrongly, e.ledger)
			}
		}
	}
}

func TestASoleSharerLeavesRoomToRenewOnceAFeedHasStopped(t *testing.T) {
	const feed = 400 * unit.Mbps
	for _, percent := range []unit.Kbps{20, 35, 44} {
		l := newLink(t, unit.Gbps, 1)
		e := l.edges[0]
		l.fill(e, l.capacity*percent/100)
		for range 3 {
			l.resetCounts()
			l.clump(e, 1, feed, time.Second)
		}
		if e.wrongly > 0 {
			t.Errorf("at %d%%, the third feed was rejected", percent)
		}
		for l.run(2 * steadyGap); e.used < l.capacity*45/100; l.run(50 * tick) {
			if e.ledger+e.used > l.capacity {
				t.Fatalf("from %d%%: a fence of %d kbps would leave too little for the %d in use", percent, e.ledger, e.used)
			}
			l.reserveTwice(e, 2*unit.Mbps)
		}
	}
}

func TestASoleSharerTakesNoBulkLoadForAClump(t *testing.T) {
	l := newLink(t, unit.Gbps, 1)
	e := l.edges[0]
	for range 2 {
		for range 22 {
			l.reserveTwice(e, 10*unit.Mbps)
		}
		l.run(time.Second)
	}
	if e.ledger+e.used > l.capacity {
		t.Errorf("a fence of %d kbps would leave too little for the %d in use", e.ledger, e.used)
	}
}

func TestASoleSharersSlackLastsForADistantStewardsRefill(t *testing.T) {
	l := newLink(t, unit.Gbps, 1)
	e := l.edges[0]
	e.Trusted, l.hop = false, 45*tick
	l.offer(20*time.Second, 4*time.Second, each(18))
	l.resetCounts()
	if l.offer(200*time.Second, 4*time.Second, each(18)); e.wrongly > 0 {
		t.Errorf("%d false rejects", e.wrongly)
	}
}

// To admit the feed at once it needs 75% of the link, and to renew beside a fence it may hold only 65%.
func TestKnownIssueASteadyFeedTakesTheRoomToRenew(t *testing.T) {
	l := newLink(t, unit.Gbps, 1)
	e := l.edges[0]
	l.fill(e, 350*unit.Mbps)
	for range 3 {
		l.clump(e, 1, 400*unit.Mbps, time.Second)
	}
	if e.ledger+e.used <= l.capacity {
		t.Errorf("a quota of %d kbps now leaves room to renew", e.ledger)
	}
	l.run(2 * steadyGap)
	if v := l.reserve(e, Request{ID: 1, Rate: 400 * unit.Mbps}); v != Short {
		t.Errorf("a rare feed now gets the verdict %d", v)
	}
}

// churn has one small reservation after another end and come back.
func (l *link) churn(e *edge, lasting time.Duration) {
	for range lasting / (100 * tick) {
		l.release(e, 5*unit.Mbps)
		l.run(50 * tick)
		l.reserveTwice(e, 5*unit.Mbps)
		l.run(50 * tick)
	}
}

// refilled returns a link whose only sharer has reserved one amount, released it, and reserved another.
func refilled(t *testing.T, first, second unit.Kbps) (*link, *edge) {
	l := newLink(t, unit.Gbps, 1)
	e := l.edges[0]
	l.fill(e, first)
	l.release(e, e.used)
	l.run(time.Second)
	l.reserveTwice(e, second)
	return l, e
}

func TestASoleSharerTakesNoSinglePeakForSteadyDemand(t *testing.T) {
	const sessions, peak = 440 * unit.Mbps, 300 * unit.Mbps
	for name, rise := range map[string]func(*link, *edge){
		"at once": func(l *link, e *edge) { l.reserveTwice(e, peak) },
		"amid churn": func(l *link, e *edge) {
			l.churn(e, time.Minute)
			l.reserveTwice(e, peak)
			l.churn(e, time.Second)
		},
		"by steps": func(l *link, e *edge) {
			for e.used < sessions+peak {
				l.reserveTwice(e, 5*unit.Mbps)
				l.churn(e, 100*tick)
			}
		},
		"long after a feed": func(l *link, e *edge) {
			for range 3 {
				l.clump(e, 1, peak, time.Second)
			}
			l.run(time.Minute)
			l.reserveTwice(e, peak)
		},
	} {
		for _, first := range []unit.Kbps{sessions, sessions + peak} {
			l, e := refilled(t, first, sessions)
			l.run(time.Minute)
			rise(l, e)
			l.run(time.Second)
			l.release(e, peak)
			if l.churn(e, 2*time.Second); e.used != sessions || e.ledger+e.used > l.capacity {
				t.Errorf("%s, after %d kbps: a quota of %d beside %d in use", name, first, e.ledger, e.used)
			}
		}
	}
}

func TestChurnDoesNotKeepAStoppedFeedSteady(t *testing.T) {
	l, e := refilled(t, 350*unit.Mbps, 350*unit.Mbps)
	for range 3 {
		l.clump(e, 1, 400*unit.Mbps, time.Second)
	}
	if l.churn(e, 2*steadyGap); e.ledger+e.used > l.capacity {
		t.Errorf("a quota of %d kbps beside %d in use", e.ledger, e.used)
	}
}

func TestASoleSharerHoldsALongFeedWhileOtherDemandShifts(t *testing.T) {
	for _, feed := range []unit.Kbps{200 * unit.Mbps, 400 * unit.Mbps} {
		l, e := refilled(t, 410*unit.Mbps, 410*unit.Mbps)
		for round := range 6 {
			l.resetCounts()
			if l.reserveTwice(e, feed); round >= 2 && e.wrongly > 0 {
				t.Errorf("feed %d of %d kbps was rejected", round, feed)
			}
			if l.churn(e, 30*time.Second); round%2 == 0 {
				l.reserveTwice(e, 30*unit.Mbps)
			} else {
				l.release(e, 30*unit.Mbps)
			}
			l.churn(e, 30*time.Second)
			l.release(e, feed)
			l.churn(e, 3*time.Second)
		}
	}
}
