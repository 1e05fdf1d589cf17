package wal

import "syscall"

// Sync is an ordinary system call, which keeps its processor until the runtime notices.
func (f osFile) Sync() error { return syscall.Fdatasync(int(f.Fd())) }
