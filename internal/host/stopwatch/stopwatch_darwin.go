package stopwatch

import (
	"time"

	"golang.org/x/sys/unix"
)

// SinceBoot reads a clock that is never slewed, and that on macOS also counts sleep.
func SinceBoot() time.Duration { return readClock(unix.CLOCK_MONOTONIC_RAW) }

func goClock() time.Duration { return readClock(unix.CLOCK_UPTIME_RAW) }

func readClock(clock int32) time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(clock, &ts); err != nil {
		panic(err) // every supported kernel has these clocks
	}
	return time.Duration(ts.Nano())
}
