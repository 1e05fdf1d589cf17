package stopwatch

import (
	"math"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux has no one clock that is both unslewed and counts time suspended. CLOCK_MONOTONIC_RAW is the
// first. CLOCK_BOOTTIME and CLOCK_MONOTONIC are slewed alike, and differ by just the time suspended.

// remeasureAt is how far CLOCK_BOOTTIME must move against the raw clock before a suspension is looked for.
const remeasureAt = int64(100 * time.Microsecond)

// unslewed combines those three clocks.
type unslewed struct {
	read func(clock uintptr) int64

	mu        sync.Mutex
	suspended int64 // A stop between two readings makes a measurement too low, so the highest is kept.
	gap       int64 // This is CLOCK_BOOTTIME less the raw clock, when suspended was last measured.
}

var kernel = newUnslewed(readClock)

// SinceBoot reads a clock that is never slewed, and that counts the time for which the machine was suspended.
func SinceBoot() time.Duration { return kernel.now() }

func goClock() time.Duration { return time.Duration(readClock(unix.CLOCK_MONOTONIC)) }

func newUnslewed(read func(uintptr) int64) *unslewed {
	return &unslewed{read: read, suspended: math.MinInt64, gap: math.MinInt64 / 2}
}

func (u *unslewed) now() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	raw := u.read(unix.CLOCK_MONOTONIC_RAW)
	boot := u.read(unix.CLOCK_BOOTTIME)
	if moved := boot - raw - u.gap; moved > remeasureAt || moved < -remeasureAt {
		u.suspended = max(u.suspended, boot-u.read(unix.CLOCK_MONOTONIC))
		if after := u.read(unix.CLOCK_MONOTONIC_RAW); after-raw < remeasureAt { // or else the next call measures again
			u.gap = boot - raw
		}
	}
	return time.Duration(raw + u.suspended)
}

// readClock does not use unix.ClockGettime, which would wake Go's monitor thread at every call.
func readClock(clock uintptr) int64 {
	var ts unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		panic(errno) // every supported kernel has these clocks
	}
	return ts.Nano()
}
