package wal

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func openUncached(path string) (*os.File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(f.Fd(), unix.F_NOCACHE, 1); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f osFile) Put(s span) error {
	_, err := f.WriteAt(s.data, int64(s.offset))
	return err
}

func (f osFile) Save(first, second span) error {
	if err := errors.Join(f.Put(first), f.Put(second)); err != nil {
		return err
	}
	return f.Sync()
}

func (f osFile) SaveEach(first, second span) error {
	if err := f.Save(first, span{}); err != nil {
		return err
	}
	return f.Save(second, span{})
}

// WriteOut does nothing. macOS has only a sync, which would take an error that the next Save must report.
func (osFile) WriteOut() {}

func (osFile) Dirty() bool { return false }
