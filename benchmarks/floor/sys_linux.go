package main

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleep is the kernel's, since an idle Go runtime rounds its own up to a millisecond.
func sleep(d time.Duration) {
	left := unix.NsecToTimespec(int64(d))
	for unix.Nanosleep(&left, &left) != nil { // only a signal cuts it short
	}
}

func syncData(f *os.File) error { return unix.Fdatasync(int(f.Fd())) }
