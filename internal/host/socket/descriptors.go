package socket

import (
	"os"

	"golang.org/x/sys/unix"
)

// MakeRoom grows the process's table of descriptors to hold so many, which must be within its limit.
//
// Linux doubles that table when it is full, at 64, 128, 256 and so on. In a process with threads, whoever opens or accepts
// then waits for an RCU grace period, of 10 to 60 ms. HTTP/1 callers open more connections just when answers are late.
func MakeRoom(descriptors int) error {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	last, err := unix.FcntlInt(null.Fd(), unix.F_DUPFD_CLOEXEC, descriptors-1)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	return unix.Close(last)
}
