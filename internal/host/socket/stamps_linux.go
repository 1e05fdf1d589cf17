package socket

import (
	"syscall"
	"time"
	"unsafe"
)

// Stamp has the kernel note when data reaches a socket, for ReadStamped.
func Stamp(fd uintptr) error {
	return syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMP, 1)
}

// ReadStamped is Read, and also says for how long the last of those bytes lay unread.
func ReadStamped(fd uintptr, b []byte) (n int, lay time.Duration, err error) {
	var stamp struct {
		syscall.Cmsghdr
		syscall.Timeval
	}
	buffer := syscall.Iovec{Base: unsafe.SliceData(b)}
	buffer.SetLen(len(b))
	message := syscall.Msghdr{Iov: &buffer, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&stamp))}
	message.SetControllen(int(unsafe.Sizeof(stamp)))
	if n, err = call(syscall.SYS_RECVMSG, fd, unsafe.Pointer(&message), 0); stamp.Type == syscall.SCM_TIMESTAMP {
		lay = max(0, time.Since(time.Unix(stamp.Unix()))) // The stamp is by the wall clock, which can step.
	}
	return n, lay, err
}
