package wal

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// aio is a kernel context for one sync at a time.
type aio struct {
	context uintptr
	doneFD  int
	done    *os.File
	request [8]uint64 // struct iocb
	list    *[8]uint64
	event   [4]int64 // struct io_event
}

var idleContexts = make(chan *aio, 64)

func takeContext() (*aio, error) {
	select {
	case a := <-idleContexts:
		return a, nil
	default:
	}
	a := new(aio)
	if _, _, errno := syscall.Syscall(syscall.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.context)), 0); errno != 0 {
		return nil, errno
	}
	var err error
	a.doneFD, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	a.done = os.NewFile(uintptr(a.doneFD), "eventfd")
	return a, err
}

// Sync hands the work to a kernel thread and waits in Go's network poller, so no thread blocks.
func (f osFile) Sync() error {
	const fdatasync, signalFD = 3, 1
	a, err := takeContext()
	if err != nil {
		return err
	}
	defer func() { idleContexts <- a }()
	a.request = [8]uint64{2: fdatasync | uint64(f.Fd())<<32, 7: signalFD | uint64(a.doneFD)<<32}
	a.list = &a.request
	if _, _, errno := syscall.Syscall(syscall.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&a.list))); errno != 0 {
		return errno
	}
	if _, err := a.done.Read(make([]byte, 8)); err != nil {
		return err
	}
	if _, _, errno := syscall.Syscall6(syscall.SYS_IO_GETEVENTS, a.context, 1, 1, uintptr(unsafe.Pointer(&a.event)), 0, 0); errno != 0 {
		return errno
	}
	if result := a.event[2]; result < 0 {
		return syscall.Errno(-result)
	}
	return nil
}
