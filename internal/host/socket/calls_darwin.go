package socket

import "syscall"

// Read is read(2) on a descriptor that never blocks.
func Read(fd uintptr, b []byte) (int, error) { return syscall.Read(int(fd), b) }

// receive reads what a socket has, however little. Here read(2) would find nothing below SO_RCVLOWAT, even if it may not block.
func receive(fd uintptr, b []byte) (int, error) {
	n, _, err := syscall.Recvfrom(int(fd), b, syscall.MSG_DONTWAIT)
	return n, err
}

// Write is write(2) on a descriptor that never blocks.
func Write(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

func setOption(fd uintptr, level, name, value int) error {
	return syscall.SetsockoptInt(int(fd), level, name, value)
}

// yieldCore does nothing, as no Mac has one core.
func yieldCore() {}
