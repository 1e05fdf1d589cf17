package wal

import (
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This stands in for courier_linux.go by itself. The edge's log is written and synced on the thread that
// serves requests, unseen by the scheduler, as in benchmarks/bare. A disk that hangs would freeze the whole process.

func (f osFile) Put(b []byte, offset int) error {
	_, err := f.WriteAt(b, int64(offset))
	return err
}

func (f osFile) Save(b []byte, offset int) error {
	if len(b) == 0 || !strings.Contains(f.Name(), "log/edge-0") {
		if err := f.Put(b, offset); err != nil {
			return err
		}
		return syscall.Fdatasync(int(f.Fd()))
	}
	_, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(offset), 0, 0)
	if errno == 0 {
		_, _, errno = syscall.RawSyscall(syscall.SYS_FDATASYNC, f.Fd(), 0, 0)
	}
	if errno != 0 {
		return errno
	}
	return nil
}

func (f osFile) WriteOut() { _ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) }
