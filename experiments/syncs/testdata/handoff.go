package wal

import (
	"os"
	"syscall"
	_ "unsafe" // for go:linkname
)

// Sync leaves out the file's times, which would cost a second write to the disk.
func (f osFile) Sync() error {
	if errno := fdatasync(f.Fd()); errno != 0 {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: errno}
	}
	return nil
}

// fdatasync tells the scheduler that it will block. An ordinary system call keeps its processor
// until a monitor thread notices, which under load takes longer than the sync. On one core
// nothing else would run meanwhile, so no requests would gather to share the next sync.
//
//go:nosplit
//go:norace
func fdatasync(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FDATASYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime keeps these two for use from outside: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
