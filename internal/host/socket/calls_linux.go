package socket

import (
	"syscall"
	"unsafe"
)

// Read is read(2) on a descriptor that never blocks.
//
// Go's usual call tells the scheduler that it might. That wakes the monitor thread, which then
// looks in every 20 µs, and on one core each look is two context switches.
func Read(fd uintptr, b []byte) (int, error) {
	return call(syscall.SYS_READ, fd, unsafe.Pointer(unsafe.SliceData(b)), len(b))
}

// receive reads what a socket has, however little.
func receive(fd uintptr, b []byte) (int, error) { return Read(fd, b) }

// Write is write(2), in the manner of Read.
func Write(fd uintptr, b []byte) (int, error) {
	return call(syscall.SYS_WRITE, fd, unsafe.Pointer(unsafe.SliceData(b)), len(b))
}

func call(number, fd uintptr, second unsafe.Pointer, third int) (int, error) {
	for {
		n, _, errno := syscall.RawSyscall(number, fd, uintptr(second), uintptr(third))
		if errno == 0 {
			return int(n), nil
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func setOption(fd uintptr, level, name, value int) error {
	v := int32(value)
	if _, _, errno := syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, fd, uintptr(level), uintptr(name), uintptr(unsafe.Pointer(&v)), unsafe.Sizeof(v), 0); errno != 0 {
		return errno
	}
	return nil
}

// yieldCore offers the core to another thread. It keeps Go's processor, since handing that over
// would cost more than the yield.
func yieldCore() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
