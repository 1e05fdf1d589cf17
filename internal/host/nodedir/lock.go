package nodedir

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ErrLocked says that another process is using a folder.
var ErrLocked = errors.New("in use by another headroom process")

// Lock keeps other processes from locking a folder, until the result is closed or this one ends.
func Lock(dir string) (*os.File, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = f.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s is %w", dir, ErrLocked)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return f, nil
}

func waitForLock(f *os.File) error { return unix.Flock(int(f.Fd()), unix.LOCK_EX) }

// Identity tells a lock file from its copies. It outlasts a change of owner or mode, unless the file system keeps no birth times.
func Identity(path string) (string, error) {
	f, err := identify(path)
	return fmt.Sprintf("%d-%d", f.Inode, cmp.Or(f.Born, f.Changed)), err
}
