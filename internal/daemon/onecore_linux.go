package daemon

import "golang.org/x/sys/unix"

// yieldCore keeps Go's processor, since handing that over would cost more than the yield.
func yieldCore() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
