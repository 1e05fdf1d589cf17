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
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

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

var le = binary.LittleEndian

// Mark is one node's mark, locked by this process. It is not safe for concurrent use.
type Mark struct {
	path   string
	header []byte
	lock   *os.File
	file   *os.File

	values      map[disk.LogID][]byte
	size, limit int
	scratch     []byte
}

// dir returns the folder for marks, which it makes if need be.
func dir() (string, error) {
	path := defaultDir()
	for _, name := range []string{"RUNTIME_DIRECTORY", DirVariable} { // The first is systemd's.
		if set := os.Getenv(name); set != "" {
			path = set
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	var s unix.Stat_t
	if err := unix.Stat(path, &s); err != nil {
		return "", &os.PathError{Op: "stat", Path: path, Err: err}
	}
	if owner := int(s.Uid); owner != os.Geteuid() && owner != 0 {
		return "", fmt.Errorf("%s belongs to another user", path)
	}
	return path, checkVolatile(path)
}

func pathOf(cluster string, node unit.NodeID) (string, error) {
	folder, err := dir()
	return filepath.Join(folder, fmt.Sprintf("%s-%d", cluster, node)), err
}

// Open locks a node's mark and returns what it holds. If another process has the lock, the
// Mark is nil and the Boot is Contested.
func Open(cluster string, node unit.NodeID) (*Mark, disk.Boot, error) {
	path, err := pathOf(cluster, node)
	if err != nil {
		return nil, disk.Boot{}, err
	}
	id, err := bootID()
	if err != nil {
		return nil, disk.Boot{}, err
	}
	m := &Mark{path: path, header: []byte(magic + id + "\n"), values: map[disk.LogID][]byte{}}
	if m.lock, err = os.OpenFile(path+".lock", os.O_CREATE|os.O_RDONLY, 0o600); err != nil {
		return nil, disk.Boot{}, err
	}
	err = unix.Flock(int(m.lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, disk.Boot{Contested: true}, m.lock.Close()
	}
	boot := disk.Boot{}
	if err == nil {
		boot.Marks, err = m.read()
	}
	if err == nil {
		err = m.rewrite()
	}
	if err != nil {
		return nil, disk.Boot{}, errors.Join(err, m.Abandon(), m.Close())
	}
	return m, boot, nil
}

func (m *Mark) read() (map[disk.LogID][]byte, error) {
	content, err := os.ReadFile(m.path)
	rest, sameBoot := bytes.CutPrefix(content, m.header)
	if !sameBoot {
		return nil, unlessMissing(err)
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
	return found, nil
}

func appendRecord(b []byte, key disk.LogID, value []byte) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(b, 0), uint32(len(value)))
	b = append(le.AppendUint32(append(b, byte(key.Kind)), key.N), value...)
	le.PutUint32(b[start:], crc32.ChecksumIEEE(b[start+4:]))
	return b
}

// Set replaces a value. After an error the mark is out of date, and must be abandoned.
func (m *Mark) Set(key disk.LogID, value []byte) error {
	m.values[key] = append(m.values[key][:0], value...)
	if m.size > m.limit {
		return m.rewrite()
	}
	m.scratch = appendRecord(m.scratch[:0], key, value)
	m.size += len(m.scratch)
	return write(m.file, m.scratch)
}

// rewrite replaces the file with one that holds only the latest values.
func (m *Mark) rewrite() error {
	content := bytes.Clone(m.header)
	for key, value := range m.values {
		content = appendRecord(content, key, value)
	}
	f, err := os.OpenFile(m.path+".new", os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	if err = write(f, content); err == nil {
		err = os.Rename(f.Name(), m.path)
	}
	if err != nil {
		return errors.Join(err, f.Close())
	}
	if m.file != nil {
		_ = m.file.Close() // It is in memory, and has been replaced.
	}
	m.file, m.size, m.limit = f, len(content), 2*len(content)+growth
	return nil
}

// Abandon removes the mark, so that the next start is as after a reboot. The lock stays held.
func (m *Mark) Abandon() error { return unlessMissing(os.Remove(m.path)) }

// Close unlocks the mark, and leaves it for the next process.
func (m *Mark) Close() error {
	if m.file != nil {
		_ = m.file.Close() // It is in memory, so nothing can be lost.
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
