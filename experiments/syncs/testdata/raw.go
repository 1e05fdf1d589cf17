package wal

import (
	"strings"
	"syscall"
)

// Sync never gives up its processor for the edge's own log, as in a single-threaded event loop.
// A disk that hangs would freeze the whole process.
func (f osFile) Sync() error {
	if !strings.Contains(f.Name(), "log/edge-0") {
		return syscall.Fdatasync(int(f.Fd()))
	}
	if _, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, f.Fd(), 0, 0); errno != 0 {
		return errno
	}
	return nil
}
