package socket

import "syscall"

// Read is read(2) on a descriptor that never blocks.
func Read(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

// Write is write(2) on a descriptor that never blocks.
func Write(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

func setOption(fd uintptr, level, name, value int) error {
	return syscall.SetsockoptInt(int(fd), level, name, value)
}

// yieldCore does nothing, as no Mac has one core.
func yieldCore() {}
