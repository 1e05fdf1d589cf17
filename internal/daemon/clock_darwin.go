package daemon

import "golang.org/x/sys/unix"

// bootClock counts sleep on macOS, unlike the clock of the same name on Linux.
const bootClock = unix.CLOCK_MONOTONIC
