package wal

import "golang.org/x/sys/unix"

// WriteOut neither waits nor flushes the disk's cache. The next Sync reports whether the writes failed.
func (f osFile) WriteOut() { _ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) }
