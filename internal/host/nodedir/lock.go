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

// lockBeside waits for its turn at a file that gets replaced. The lock is a second file, since 'up' holds the folder's. Unlock removes it.
func lockBeside(path string) (unlock func(), _ error) {
	for {
		f, err := os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, private)
		if err != nil {
			return nil, err
		}
		held, err := f.Stat()
		if err = cmp.Or(err, waitForLock(f)); err != nil {
			return nil, errors.Join(err, f.Close())
		}
		if named, err := os.Stat(f.Name()); err == nil && os.SameFile(held, named) {
			return func() { _, _ = os.Remove(f.Name()), f.Close() }, nil
		}
		_ = f.Close() // Its last holder has removed it.
	}
}

// Identity tells a lock file from its copies. It outlasts a change of owner or mode, unless the file system keeps no birth times.
func Identity(path string) (string, error) {
	f, err := identify(path)
	return fmt.Sprintf("%d-%d", f.Inode, cmp.Or(f.Born, f.Changed)), err
}
