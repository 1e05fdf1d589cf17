// Package fsync puts files on the disk before a process relies on them. Whatever was copied, installed or restored
// is in the page cache alone for half a minute or so, and a loss of power would leave it empty.
package fsync

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
)

// together is how many syncs wait at once, so that they share the device's flushes.
const together = 32

// WriteFile is Replace, and syncs the file's name too.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	if err := Replace(path, data, mode); err != nil {
		return err
	}
	return one(filepath.Dir(path))
}

// Replace writes and syncs a file, whole or not at all. One that was there keeps its mode, and its owner if this user may give files away.
func Replace(path string, data []byte, mode os.FileMode) (err error) {
	f, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Cleanup()) }()
	var old syscall.Stat_t
	if syscall.Stat(path, &old) == nil {
		_, _ = f.Chown(-1, int(old.Gid)), f.Chown(int(old.Uid), -1) // Any member may set the group, but only root the owner.
	}
	return Commit(f, data)
}

// Pending is a file that has yet to take another's place, as a renameio.PendingFile is.
type Pending interface {
	io.WriterAt
	Sync() error
	CloseAtomicallyReplace() error // It syncs first.
}

// Commit writes and syncs a file twice before it takes its place. A drive may drop one sync, and the earlier file is then gone too.
func Commit(f Pending, data []byte) error {
	for _, sync := range []func() error{f.Sync, f.CloseAtomicallyReplace} {
		if _, err := f.WriteAt(data, 0); err != nil {
			return err
		}
		if err := sync(); err != nil {
			return err
		}
	}
	return nil
}

// Folder is Paths for a folder and what it holds, down to so many levels.
func Folder(dir string, levels int) error { return Paths(within(dir, levels)...) }

func within(path string, levels int) []string {
	paths := []string{path}
	if info, err := os.Stat(path); levels > 0 && err == nil && info.IsDir() {
		entries, _ := os.ReadDir(path) // As with a file that does not open.
		for _, e := range entries {
			paths = append(paths, within(filepath.Join(path, e.Name()), levels-1)...)
		}
	}
	return paths
}

// Paths syncs files or folders, and every folder that leads to them. It passes over an empty path, and over what
// it cannot open: nothing is read from that either, and its reader says so.
func Paths(paths ...string) error {
	var group errgroup.Group
	group.SetLimit(together)
	begun := map[string]bool{}
	for _, path := range paths {
		target, err := filepath.EvalSymlinks(path)
		if path == "" || err != nil {
			continue
		}
		for _, name := range []string{path, target} {
			for name, err := filepath.Abs(name); err == nil && !begun[name]; name = filepath.Dir(name) {
				begun[name] = true
				group.Go(func() error { return one(name) })
			}
		}
	}
	return group.Wait()
}

func one(path string) error {
	f := open(path)
	if f == nil {
		return nil
	}
	defer f.Close()
	err := File(f)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) { // By fsync(2), there is nothing to sync, as in a read-only image.
		return nil
	}
	return err
}

// open leaves a pipe alone, whose writer would take that for its reader.
func open(path string) *os.File {
	if info, err := os.Stat(path); err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return nil
	}
	f, _ := os.Open(path)
	return f
}
