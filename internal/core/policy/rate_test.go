package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestASurgeIsSeenWithinOneRefillHoweverSlow(t *testing.T) {
	for _, refill := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		var p eventRate
		var now unit.Mono
		run := func(perSecond int, length time.Duration) float64 {
			for end := now.Add(length); now < end; now = now.Add(time.Second / time.Duration(perSecond)) {
				p.tick(now, refill)
			}
			return p.perSecond(now, refill)
		}
		if got := run(100, 10*time.Second); got < 80 || got > 120 {
			t.Errorf("refill %v: 100 a second are taken for %.0f", refill, got)
		}
		// What came in one quick refill counts as spread over two.
		if got := run(2000, refill); got < 600 {
			t.Errorf("refill %v: 2,000 a second are taken for %.0f", refill, got)
		}
	}
}

func TestABurstIsForgottenAsSoonAsAnythingElse(t *testing.T) {
	var p eventRate
	var now unit.Mono
	run := func(events int, apart time.Duration) {
		for range events {
			now = now.Add(apart)
			p.tick(now, firstRefill)
		}
	}
	run(1000, 100*time.Microsecond)
	run(4*remembered, 100*time.Millisecond)
	if got := p.perSecond(now, firstRefill); got < 9 || got > 11 {
		t.Errorf("10 a second are taken for %.0f", got)
	}
}
