package wal

import (
	"os"
	"runtime"
	"syscall"
	_ "unsafe" // This is for linkname.
)

// syncFolder gives up Go's processor first. An ordinary call keeps it until the runtime's monitor has seen the call twice,
// and in a busy process that looks only every 10 ms. On one core, no request would be read meanwhile.
func syncFolder(f *os.File) error {
	defer runtime.KeepAlive(f)
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		errno = syncWithoutProcessor(f.Fd())
	}
	if errno != 0 {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: errno}
	}
	return nil
}

//go:nosplit
//go:norace
func syncWithoutProcessor(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FSYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime keeps this too for use from outside.
//
//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
