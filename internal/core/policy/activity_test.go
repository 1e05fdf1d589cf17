package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

// A link gets one request in 200. Its own requests would take a minute to show either change.
func TestAQuietLinkFollowsItsEdgesRate(t *testing.T) {
	var edge Activity
	e := Estimator{Edge: &edge}
	now, requests := unit.Mono(time.Second), 0
	e.Signal(now, 0)
	e.Advised(now, Advice{TooLarge: unit.Gbps}, hop)
	for _, phase := range []struct {
		name      string
		perSecond float64
		lasts     time.Duration
	}{{"a bulk load", 4000, 2 * time.Second}, {"a lull", 50, 3 * time.Second}, {"waking", 500, time.Second}} {
		for end := now.Add(phase.lasts); now < end; now = now.Add(time.Duration(float64(time.Second) / phase.perSecond)) {
			requests++
			changed, here := edge.Request(now), requests%200 == 0
			if here {
				e.Admitted(now, Request{Rate: unit.Mbps})
			}
			if (changed || here) && e.Review(now, 0, 0).Send != Silent {
				e.Signal(now, 0)
			}
		}
		want := phase.perSecond / 200
		if got, told := e.perSecond(now), float64(e.told.Requests)/1000; differs(got, want, 1.5) || differs(told, want, 3) {
			t.Errorf("after %s it has %.2f requests a second, believes %.2f and has told of %.2f", phase.name, want, got, told)
		}
	}
}

// A steward that went on believing a bulk load's rates would take slack from the edges that wake first.
func TestALullIsReportedAndForgottenOnWaking(t *testing.T) {
	var edge Activity
	now := unit.Mono(time.Second)
	offer := func(requests int, gap time.Duration) {
		for range requests {
			now = now.Add(gap)
			edge.Request(now)
		}
	}
	offer(4000, 250*time.Microsecond)
	reports := 0
	for _, next := edge.Review(now); next != unit.Never; {
		var changed bool
		if changed, next = edge.Review(next); changed {
			reports++
		}
	}
	if now = now.Add(15 * time.Second); reports == 0 || edge.perSecond(now) > 10 {
		t.Errorf("the lull was reported %d times, and leaves %.1f requests a second", reports, edge.perSecond(now))
	}
	if offer(20, 10*time.Millisecond); differs(edge.perSecond(now), 100, 2) {
		t.Errorf("0.2 s after waking to 100 requests a second, it believes %.1f", edge.perSecond(now))
	}
	offer(4000, 250*time.Microsecond)
	for range 200 { // Every gap would be a lull at the old rate.
		edge.Review(now.Add(400 * time.Millisecond))
		offer(1, 500*time.Millisecond)
	}
	if differs(edge.perSecond(now), 2, 1.2) {
		t.Errorf("at 2 requests a second, it believes %.1f", edge.perSecond(now))
	}
}

// A rate that is reported too low makes the steward see clumps in random arrivals.
func TestALinkThatGetsAllOfItsEdgesRequestsReportsTheEdgesRate(t *testing.T) {
	var edge Activity
	e := Estimator{Edge: &edge}
	now := unit.Mono(time.Second)
	for range 500 {
		now = now.Add(250 * time.Millisecond)
		edge.Request(now)
		e.Admitted(now, Request{Rate: unit.Mbps})
	}
	if told := float64(e.Signal(now, 0).Requests) / 1000; differs(told, 4, 1.05) {
		t.Errorf("it reports %.2f requests a second, and has 4", told)
	}
}
