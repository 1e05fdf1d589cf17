package daemon

import (
	"testing"
	"time"

	"headroom/internal/core/unit"
)

func TestReadingsThatAStopHasPartedAreTakenAgain(t *testing.T) {
	const stop = 14 * time.Millisecond
	for stops, want := range map[int]time.Duration{0: 0, mostTries - 1: 0, 1000: stop} {
		var truth time.Duration
		got, _ := readTogether(func() (unit.Instant, time.Time) {
			first := truth
			if stops > 0 {
				truth, stops = truth+stop, stops-1
			}
			return unit.Instant{Mono: unit.Mono(first), Wall: unit.Time(truth)}, time.Time{}
		}, func() time.Duration { return truth })
		if apart := got.Wall.Sub(unit.Time(got.Mono)); apart != want {
			t.Errorf("the readings are %v apart, want %v", apart, want)
		}
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		now()
	}
}
