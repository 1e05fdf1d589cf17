package stopwatch

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheStopwatchCountsSuspensionsAndIgnoresSlews(t *testing.T) {
	var ran, slewed, suspended time.Duration
	u := newUnslewed(func(clock uintptr) int64 {
		return int64(map[uintptr]time.Duration{
			unix.CLOCK_MONOTONIC_RAW: ran,
			unix.CLOCK_MONOTONIC:     ran + slewed,
			unix.CLOCK_BOOTTIME:      ran + slewed + suspended,
		}[clock])
	})
	for _, step := range []struct{ ran, slewed, suspended time.Duration }{
		{time.Hour, 0, 0}, {time.Minute, 5 * time.Second, 0}, {time.Second, 0, time.Hour}, {time.Minute, -5 * time.Second, time.Second},
	} {
		ran, slewed, suspended = ran+step.ran, slewed+step.slewed, suspended+step.suspended
		if got := u.now(); got != ran+suspended {
			t.Errorf("after %+v the stopwatch reads %v, want %v", step, got, ran+suspended)
		}
	}
}
