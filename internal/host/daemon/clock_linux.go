package daemon

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// bootClock does not use unix.ClockGettime, which would wake Go's monitor thread at every turn.
func bootClock() (ts unix.Timespec, err error) {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 {
		return ts, errno
	}
	return ts, nil
}
