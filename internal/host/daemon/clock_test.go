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

func TestStepsShareAReadingOnlyWhileItIsFresh(t *testing.T) {
	const µs = time.Microsecond
	var passed, stopwatch time.Duration
	readings, zero := 0, time.Unix(1e9, 0)
	var c clocks
	read := func() (unit.Instant, time.Time) {
		readings++
		return unit.Instant{Mono: unit.Mono(stopwatch), Wall: unit.TimeOf(zero.Add(passed))}, zero.Add(passed)
	}
	for _, step := range []struct {
		name                    string
		passed, stopwatch, want time.Duration
		readings                int
	}{
		{"the first step", 0, 0, 0, 1},
		{"one soon after, under a slew", 200 * µs, 180 * µs, 200 * µs, 1},
		{"the next, which must not go back", 210 * µs, 189 * µs, 200 * µs, 2},
		{"a later one", 1000 * µs, 900 * µs, 900 * µs, 3},
		{"one after the wall clock is set back", -time.Hour, 910 * µs, 910 * µs, 4},
	} {
		passed, stopwatch = step.passed, step.stopwatch
		got, _ := c.at(zero.Add(passed), read)
		if got != (unit.Instant{Mono: unit.Mono(step.want), Wall: unit.TimeOf(zero.Add(passed))}) || readings != step.readings {
			t.Errorf("%s got %+v, after %d readings", step.name, got, readings)
		}
	}
}
