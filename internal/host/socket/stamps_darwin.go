package socket

import "time"

// Stamp does nothing, as macOS notes arrivals only of datagrams.
func Stamp(uintptr) error { return nil }

// ReadStamped is Read.
func ReadStamped(fd uintptr, b []byte) (n int, lay time.Duration, err error) {
	n, err = Read(fd, b)
	return n, 0, err
}
