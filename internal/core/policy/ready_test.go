package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestCushionsDoNotMakeALinkFull(t *testing.T) {
	l := newLink(t, 100*unit.Gbps, 2)
	e := l.edges[0]
	e.bounds.Cushion = 3 * unit.Gbps
	l.fill(e, 97*unit.Gbps)
	e.owes = true
	if l.run(time.Second); e.used != 97*unit.Gbps || e.Full() || e.PastPromise(e.used) {
		t.Errorf("with 94%% reserved and %d kbps taken, the advice is %+v", e.used, e.advice)
	}
}

// The feed takes the room to renew, which it may once it has shown itself to be a habit.
func TestASoleSharerLearnsAFeedThatComesSeldom(t *testing.T) {
	l := newLink(t, unit.Gbps, 1)
	e := l.edges[0]
	l.fill(e, 350*unit.Mbps)
	for round := range habit + 4 {
		if round == habit+1 {
			l.resetCounts()
		}
		l.clump(e, 1, 400*unit.Mbps, 25*time.Second)
	}
	if e.wrongly > 0 {
		t.Errorf("%d false rejects", e.wrongly)
	}
	if l.run(gapsMissed * 25 * time.Second); e.ledger+e.used > l.capacity {
		t.Errorf("it still holds %d kbps once the feed has stopped", e.ledger)
	}
}

func TestASoleSharerIsReadyForTheSecondOfTwoLongFeeds(t *testing.T) {
	const feed = 150 * unit.Mbps
	l := newLink(t, unit.Gbps, 1)
	e := l.edges[0]
	l.fill(e, 2*feed)
	for round := range 5 {
		if round == 3 {
			l.resetCounts()
		}
		for range 2 {
			l.reserveTwice(e, feed)
			l.run(time.Second)
		}
		for l.run(40 * time.Second); e.used > 2*feed; l.run(time.Second) {
			l.release(e, feed)
		}
	}
	if e.wrongly > 0 {
		t.Errorf("%d false rejects", e.wrongly)
	}
}

func TestARequestThatCannotFitSwampsOnlyOthersThatCannot(t *testing.T) {
	var e Estimator
	now := unit.Mono(time.Second)
	e.Advised(now, Advice{TooLarge: unit.Gbps}, tick)
	e.Rejected(now, Request{ID: 1, Rate: 2 * unit.Gbps}, NoRoom, NoRoom, tick)
	if e.Swamped(now, Request{ID: 2, Rate: unit.Gbps / 2}) || !e.Swamped(now, Request{ID: 3, Rate: 3 * unit.Gbps}) {
		t.Errorf("with the holds %+v", e.holds.list)
	}
}

// The two hints are of one class, and the link has room for their mean.
func TestAHintThatCannotFitIsInNobodysWayBesideOneThatCan(t *testing.T) {
	var e Estimator
	now := unit.Mono(time.Second)
	e.Advised(now, Advice{TooLarge: 900 * unit.Mbps}, tick)
	huge, fitting := e.Hint(unit.Gbps), e.Hint(600*unit.Mbps)
	huge.Expect(1)
	fitting.Expect(1)
	if huge.class != fitting.class {
		t.Fatalf("the classes are %d and %d", huge.class, fitting.class)
	}
	if e.Swamped(now, Request{ID: 1, Rate: 200 * unit.Mbps}) || !e.Swamped(now, Request{ID: 2, Rate: 400 * unit.Mbps}) {
		t.Error("a request is not weighed beside just the hint that fits")
	}
	if fitting.End(); e.Swamped(now, Request{ID: 2, Rate: 400 * unit.Mbps}) {
		t.Error("a hint that has ended is still in the way")
	}
}
