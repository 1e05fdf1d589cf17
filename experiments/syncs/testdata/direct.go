package wal

import "golang.org/x/sys/unix"

// These make their system calls from the log's own goroutine. Another file here supplies Sync.

func (f osFile) Put(b []byte, offset int) error {
	_, err := f.WriteAt(b, int64(offset))
	return err
}

func (f osFile) Save(b []byte, offset int) error {
	if err := f.Put(b, offset); err != nil {
		return err
	}
	return f.Sync()
}

func (f osFile) WriteOut() { _ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) }
