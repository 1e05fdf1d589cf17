package fsync

import (
	"os"
	"syscall"
	_ "unsafe" // For go:linkname.
)

// File is f.Sync, but lets other goroutines have the caller's processor at once. Go would leave it idle until its monitor
// thread next looked, which on a busy core takes up to 10 ms. See journal/hot-edge-storage.md.
func File(f *os.File) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	errno := syscall.EINTR
	for errno == syscall.EINTR && err == nil {
		err = raw.Control(func(fd uintptr) { errno = syncAside(fd) })
	}
	if err == nil && errno != 0 {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: errno}
	}
	return err
}

// syncAside may not grow its stack or allocate, since it has no processor.
//
//go:nosplit
//go:norace
func syncAside(fd uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(syscall.SYS_FSYNC, fd, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// The runtime keeps these two for use from outside: see go.dev/issue/67401.
//
//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
