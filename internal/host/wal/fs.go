package wal

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"headroom/internal/host/fsync"
)

// fileSystem is all that the package asks of the machine. Tests use one that fails and loses power.
type fileSystem interface {
	MkdirAll(dir string) error
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	Create(path string) (file, error)
	Open(path string) (file, error)
	ReadFile(path string, into []byte) ([]byte, error) // It overwrites into, if that has room.
	ReadHead(path string, bytes int) ([]byte, error)   // It gives fewer only if the file has no more.
	ReadBlock(path string, at int) ([]byte, error)     // Likewise. It fails only if that very block does.
	Rename(from, to string) error
	RemoveAll(path string) error
	Free(dir string) int // So many more bytes fit on its disk.
}

type file interface {
	io.Closer
	Put(s span) error
	Save(first, second span) error     // Put of each, which may be empty, and then a sync of the whole file.
	SaveEach(first, second span) error // Save of the first, and then of the second.
	WriteOut()                         // It starts what Save would write, and promises nothing.
	Dirty() bool                       // Some of the file is known to be in the page cache alone.
}

// span is some bytes, and their place in a file.
type span struct {
	data   []byte
	offset int
}

func (s span) end() int { return s.offset + len(s.data) }

// cut returns the part of a span that lies between two places in the file.
func (s span) cut(from, to int) span {
	from, to = max(from, s.offset), min(to, s.end())
	return span{s.data[from-s.offset : to-s.offset], from}
}

// makeDir makes sure that dir exists, also after a power cut.
func makeDir(fs fileSystem, dir string) error {
	if err := fs.MkdirAll(dir); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(dir))
}

type osFileSystem struct{}

type osFile struct{ *os.File }

func (osFileSystem) MkdirAll(dir string) error    { return os.MkdirAll(dir, 0o700) }
func (osFileSystem) Rename(from, to string) error { return os.Rename(from, to) }
func (osFileSystem) RemoveAll(path string) error  { return os.RemoveAll(path) }

func (osFileSystem) ReadFile(path string, into []byte) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return into, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return into, err
	}
	into = slices.Grow(into[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(f, into)
	return into, err
}

func (osFileSystem) ReadHead(path string, bytes int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, int64(bytes)))
}

// ReadBlock passes the page cache by, since that reads up to hundreds of blocks as one, and fails them all for one that is bad.
func (osFileSystem) ReadBlock(path string, at int) ([]byte, error) {
	f, err := openUncached(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	aligned, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Munmap(aligned) }()
	n, err := unix.Pread(int(f.Fd()), aligned, int64(at)) // After a short block, ReadAt would go on at an offset that is not aligned.
	if err != nil {
		return nil, &os.PathError{Op: "read", Path: path, Err: err}
	}
	return slices.Clone(aligned[:n]), nil
}

func (osFileSystem) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

// unlimited is what is free on a disk that does not say. Its limit shows when a write fails.
const unlimited = math.MaxInt >> 16

func (osFileSystem) Free(dir string) int {
	var s syscall.Statfs_t
	if err := syscall.Statfs(dir, &s); err != nil || s.Blocks == 0 {
		return unlimited
	}
	return int(min(s.Bavail, unlimited/uint64(s.Bsize))) * int(s.Bsize)
}

func (osFileSystem) SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(fsync.File(f), f.Close())
}

func (osFileSystem) Create(path string) (file, error) {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return osFile{f}, err
}

func (osFileSystem) Open(path string) (file, error) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	return osFile{f}, err
}
