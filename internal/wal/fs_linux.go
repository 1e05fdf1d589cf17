package wal

import (
	"os"
	"syscall"
)

// Sync leaves out the file's times, which would cost a second write to the disk.
func (f osFile) Sync() error {
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}
