package policy

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestASurgeIsSeenWithinTwoStretchesHoweverSlowTheRefill(t *testing.T) {
	for _, refill := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		var p eventRate
		var now unit.Mono
		run := func(perSecond, events int) float64 {
			for range events {
				now = now.Add(time.Second / time.Duration(perSecond))
				p.tick(now, refill)
			}
			return p.perSecond(now, refill)
		}
		if got := run(100, 1000); got < 80 || got > 120 {
			t.Errorf("refill %v: 100 a second are taken for %.0f", refill, got)
		}
		if got := run(2000, 2*stretch); got < 600 {
			t.Errorf("refill %v: 2,000 a second are taken for %.0f", refill, got)
		}
	}
}

// The slack that a quiet edge would get for such a rate admits nobody, for as long as it is believed.
func TestALargeClumpIsNoSurge(t *testing.T) {
	var p eventRate
	var now unit.Mono
	for clump := range 40 {
		now = now.Add(10 * time.Second)
		for range 20 {
			now = now.Add(3 * time.Millisecond)
			p.tick(now, firstRefill)
		}
		if got := p.perSecond(now, firstRefill); clump > 0 && differs(got, 2, 1.3) {
			t.Fatalf("2 a second are taken for %.1f after clump %d", got, clump)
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
	run(4*rateMemory, 100*time.Millisecond)
	if got := p.perSecond(now, firstRefill); got < 9 || got > 11 {
		t.Errorf("10 a second are taken for %.0f", got)
	}
}
