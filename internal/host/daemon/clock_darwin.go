package daemon

import "golang.org/x/sys/unix"

// bootClock reads a clock that counts sleep on macOS, unlike the one of the same name on Linux.
func bootClock() (ts unix.Timespec, err error) {
	err = unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
	return ts, err
}
