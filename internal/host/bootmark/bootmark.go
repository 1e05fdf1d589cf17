// Package bootmark keeps a node's boot mark: a few small values in a file that lies in memory, so
// that it outlives the process but not the boot, and is in no copy of the data disk. Package
// recovery decides what the values prove.
//
// The file is a header and then records, each of which replaces the last with its key. A process
// that is killed in mid-write leaves a torn last record, which is ignored: nothing that rests on
// it has left yet. The folder's lock file shows whether another process of the node is alive.
package bootmark

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// DirVariable names the environment variable that chooses the folder for marks.
const DirVariable = "HEADROOM_RUN_DIR"

const (
	magic = "headroom boot mark 1 "
	// A record is a checksum of the rest (4 bytes), the value's length (4), the key's kind (1) and number (4), and the value.
	recordOverhead = 13
	// The file is written afresh when it has grown by this much.
	growth = 128 << 10
)

// ErrStale says that a mark is out of date and cannot be removed either.
var ErrStale = errors.New("the boot mark is out of date")

var errContested = errors.New("another process of this node holds the boot mark")

// clockKey is the one entry that holds readings of the monotonic clock. A time namespace shifts that clock
// without changing the boot's id, so the entry is stored behind the namespace's offsets, and counts only under the same ones.
var clockKey = disk.LogID{Kind: disk.Clock}

var le = binary.LittleEndian

// Mark is one node's mark, locked by this process. It is not safe for concurrent use.
type Mark struct {
	path   string
	header []byte
	lock   *os.File
	file   *os.File // Nil while the mark is lost.

	values      map[disk.LogID][]byte
	size, limit int
	scratch     []byte
}

// dir returns the folder for marks, which it makes if need be.
func dir() (string, error) {
	systemds, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":") // A unit may list several.
	path := cmp.Or(os.Getenv(DirVariable), systemds, defaultDir())
	return path, prepare(path)
}

func prepare(folder string) error {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	var s unix.Stat_t
	if err := unix.Stat(folder, &s); err != nil {
		return &os.PathError{Op: "stat", Path: folder, Err: err}
	}
	if owner := int(s.Uid); owner != os.Geteuid() && owner != 0 {
		return fmt.Errorf("%s belongs to another user", folder)
	}
	return checkVolatile(folder)
}

func pathOf(cluster string, node unit.NodeID) (string, error) {
	folder, err := dir()
	return filepath.Join(folder, fmt.Sprintf("%s-%d", cluster, node)), err
}

// Open locks a node's mark and returns what it holds. If another process has the lock, the
// Mark is nil and the Boot is Contested. A Mark that comes with an error is empty, and lost until Restore.
func Open(cluster string, node unit.NodeID) (*Mark, disk.Boot, error) {
	id, err := bootID()
	if err != nil {
		return nil, disk.Boot{}, err
	}
	path, err := pathOf(cluster, node)
	m := &Mark{path: path, header: []byte(magic + id + "\n"), values: map[disk.LogID][]byte{}}
	if err == nil {
		err = m.takeLock()
	}
	switch {
	case errors.Is(err, errContested):
		return nil, disk.Boot{Contested: true}, nil
	case err != nil:
		return m, disk.Boot{}, err
	}
	marks, whole, err := m.read()
	if err == nil {
		err = m.rewrite()
	}
	if whole > 0 && (errors.Is(err, unix.ENOSPC) || errors.Is(err, io.ErrShortWrite)) {
		err = m.carryOn(whole)
	}
	if err != nil {
		clear(m.values) // This process has not heeded them, and so must not pass them on.
		return m, disk.Boot{}, errors.Join(err, m.abandon())
	}
	return m, disk.Boot{Marks: marks}, nil
}

// takeLock locks the file that is now at the lock's path, in place of any that was removed from there.
func (m *Mark) takeLock() error {
	if isAt(m.lock, m.path+".lock") {
		return nil
	}
	lock, err := os.OpenFile(m.path+".lock", os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return err
	}
	if err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = errContested
	}
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	discard(m.lock)
	m.lock = lock
	return nil
}

func isAt(f *os.File, path string) bool {
	if f == nil {
		return false
	}
	open, openErr := f.Stat()
	named, namedErr := os.Stat(path)
	return openErr == nil && namedErr == nil && os.SameFile(open, named)
}

// discard closes a file, if there is one. It is in memory, so nothing can be lost.
func discard(f *os.File) {
	if f != nil {
		_ = f.Close()
	}
}

// read returns this boot's values, and how many bytes of the file are whole.
func (m *Mark) read() (map[disk.LogID][]byte, int, error) {
	content, err := os.ReadFile(m.path)
	rest, sameBoot := bytes.CutPrefix(content, m.header)
	if !sameBoot {
		return nil, 0, unlessMissing(err)
	}
	found := map[disk.LogID][]byte{}
	for len(rest) >= recordOverhead {
		end := recordOverhead + int(le.Uint32(rest[4:]))
		if end > len(rest) || le.Uint32(rest) != crc32.ChecksumIEEE(rest[4:end]) {
			break
		}
		found[disk.LogID{Kind: disk.Kind(rest[8]), N: le.Uint32(rest[9:])}], rest = rest[recordOverhead:end], rest[end:]
	}
	for key, value := range found {
		m.values[key] = bytes.Clone(value)
	}
	offsets, err := clockOffsets()
	memo, sameClock := bytes.CutPrefix(found[clockKey], offsets)
	delete(found, clockKey)
	if sameClock {
		found[clockKey] = memo
	}
	return found, len(content) - len(rest), err
}

// carryOn appends to the file of an earlier process. Unlike a new file, that takes no space.
func (m *Mark) carryOn(whole int) error {
	f, err := os.OpenFile(m.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	m.use(f, whole, m.content())
	return f.Truncate(int64(whole))
}

func (m *Mark) use(f *os.File, size int, content []byte) {
	discard(m.file)
	m.file, m.size, m.limit = f, size, 2*len(content)+growth
}

// content is a file that holds only the latest values.
func (m *Mark) content() []byte {
	content := bytes.Clone(m.header)
	for key, value := range m.values {
		content = appendRecord(content, key, value)
	}
	return content
}

func appendRecord(b []byte, key disk.LogID, value []byte) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(b, 0), uint32(len(value)))
	b = append(le.AppendUint32(append(b, byte(key.Kind)), key.N), value...)
	le.PutUint32(b[start:], crc32.ChecksumIEEE(b[start+4:]))
	return b
}

// Set replaces a value. After an error the mark is lost until Restore.
func (m *Mark) Set(key disk.LogID, value []byte) error {
	if err := m.set(key, value); err != nil {
		return errors.Join(err, m.abandon())
	}
	return nil
}

func (m *Mark) set(key disk.LogID, value []byte) error {
	if key == clockKey {
		offsets, err := clockOffsets() // They change under a process that is checkpointed and restored.
		if err != nil {
			delete(m.values, key)
			return err
		}
		value = append(offsets, value...)
	}
	m.values[key] = append(m.values[key][:0], value...)
	switch {
	case m.file == nil:
		return nil
	case m.size > m.limit:
		return m.Restore()
	}
	m.scratch = appendRecord(m.scratch[:0], key, m.values[key])
	m.size += len(m.scratch)
	return write(m.file, m.scratch)
}

// Intact reports whether the next process would find the mark and its lock as this one has left them.
func (m *Mark) Intact() bool {
	if !isAt(m.lock, m.path+".lock") || !isAt(m.file, m.path) {
		return false
	}
	info, err := m.file.Stat()
	return err == nil && info.Size() == int64(m.size)
}

// Restore writes the whole mark again, with its folder and lock if they are gone.
func (m *Mark) Restore() error {
	if err := prepare(filepath.Dir(m.path)); err != nil {
		return err
	}
	if err := m.takeLock(); err != nil {
		return err
	}
	return m.rewrite()
}

// rewrite replaces the file with its shortest form.
func (m *Mark) rewrite() error {
	content := m.content()
	f, err := os.OpenFile(m.path+".new", os.O_CREATE|os.O_TRUNC|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if err = write(f, content); err == nil {
		err = os.Rename(f.Name(), m.path)
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	m.use(f, len(content), content)
	return nil
}

// abandon removes the mark, so that the next start is as after a reboot. The lock stays held.
func (m *Mark) abandon() error {
	foreign := m.lock == nil || m.file != nil && !isAt(m.lock, m.path+".lock") && !isAt(m.file, m.path)
	discard(m.file)
	m.file = nil
	if foreign {
		return nil // This process's mark is gone already, and the path may be another's by now.
	}
	if err := unlessMissing(os.Remove(m.path)); err != nil {
		return fmt.Errorf("%w: %w", ErrStale, err)
	}
	return nil
}

// Close unlocks the mark, and leaves it for the next process.
func (m *Mark) Close() error {
	discard(m.file)
	if m.lock == nil {
		return nil
	}
	return m.lock.Close()
}

// Forget does to a node's mark what a reboot does. The node's process must have ended.
func Forget(cluster string, node unit.NodeID) error {
	path, err := pathOf(cluster, node)
	if err != nil {
		return nil //nolint:nilerr // Where there is no folder for marks, there is no mark.
	}
	return errors.Join(unlessMissing(os.Remove(path)), unlessMissing(os.Remove(path+".lock")))
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
