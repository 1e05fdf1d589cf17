package daemon

import (
	"golang.org/x/sys/unix"

	"headroom/internal/core/unit"
)

// stopwatch reads a clock that is never slewed, and that on macOS also counts sleep.
func stopwatch() unit.Mono {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &ts); err != nil {
		panic(err) // every supported kernel has this clock
	}
	return unit.Mono(ts.Nano())
}
