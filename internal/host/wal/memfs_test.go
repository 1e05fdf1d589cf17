package wal

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

const sector = 512

var errKilled = errors.New("the process is dead")

// memFS is a file system with a page cache. Like Linux, it forgets that pages are dirty when a
// sync fails, and goes on showing them.
type memFS struct {
	mu    sync.Mutex
	rand  *rand.Rand
	root  *inode
	space int  // zero for no limit
	quota int  // likewise; as on ext4, Free does not show it
	ruins bool // A power cut may garble all of a block that is being written.
	onPut func(*inode, span)
	ops   int
	fault func(op int, name string) error // nil for none; an operation that fails may be partly done
}

type inode struct {
	fs *memFS

	cache, disk []byte
	dirty       map[int]bool // by sector
	refuses     bool         // Every write fails.
	badBlock    int          // Unless it is zero, every write that touches the block at this offset fails.

	entries, durable map[string]*inode // nil in a file
	changes          []func(map[string]*inode)
}

func newMemFS(seed uint64) *memFS {
	m := &memFS{rand: rand.New(rand.NewPCG(seed, 2))}
	m.root = m.newDir()
	return m
}

func (m *memFS) newDir() *inode {
	return &inode{fs: m, entries: map[string]*inode{}, durable: map[string]*inode{}}
}

// do runs one operation. Its effect learns whether it is to fail, and is skipped if the process is dead.
func (m *memFS) do(name string, effect func(failing bool) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ops++
	var err error
	if m.fault != nil {
		err = m.fault(m.ops, name)
	}
	if errors.Is(err, errKilled) {
		return err
	}
	return errors.Join(err, effect(err != nil))
}

// change runs an operation on a folder, which either happens or does not.
func (m *memFS) change(name, path string, op func(dir *inode, base string) error) error {
	return m.do(name, func(failing bool) error {
		dir := m.find(filepath.Dir(path))
		if dir == nil {
			return fs.ErrNotExist
		}
		if failing && m.rand.IntN(2) == 0 {
			return nil
		}
		return op(dir, filepath.Base(path))
	})
}

func (m *memFS) look(name, path string, op func(n *inode, failing bool)) error {
	return m.do(name, func(failing bool) error {
		n := m.find(path)
		if n == nil {
			return fs.ErrNotExist
		}
		op(n, failing)
		return nil
	})
}

func (m *memFS) find(path string) *inode {
	n := m.root
	for name := range strings.SplitSeq(filepath.ToSlash(path), "/") {
		if n != nil && name != "." {
			n = n.entries[name]
		}
	}
	return n
}

func (n *inode) apply(change func(map[string]*inode)) {
	change(n.entries)
	n.changes = append(n.changes, change)
}

func (n *inode) link(name string, to *inode) {
	n.apply(func(e map[string]*inode) { e[name] = to })
}

func (n *inode) names() []string { return slices.Sorted(maps.Keys(n.entries)) }

func (n *inode) bytes() int {
	size := len(n.cache)
	for _, child := range n.entries {
		size += child.bytes()
	}
	return size
}

func (m *memFS) MkdirAll(path string) error {
	return m.change("mkdir", path, func(dir *inode, base string) error {
		if dir.entries[base] == nil {
			dir.link(base, m.newDir())
		}
		return nil
	})
}

func (m *memFS) Create(path string) (file, error) {
	f := &inode{fs: m, dirty: map[int]bool{}}
	return f, m.change("create", path, func(dir *inode, base string) error {
		dir.link(base, f)
		return nil
	})
}

func (m *memFS) Rename(from, to string) error {
	return m.change("rename", from, func(dir *inode, base string) error {
		n := dir.entries[base]
		dir.apply(func(e map[string]*inode) {
			delete(e, base)
			e[filepath.Base(to)] = n
		})
		return nil
	})
}

func (m *memFS) RemoveAll(path string) error {
	return m.change("remove", path, func(dir *inode, base string) error {
		dir.apply(func(e map[string]*inode) { delete(e, base) })
		return nil
	})
}

func (m *memFS) List(path string) (names []string, err error) {
	err = m.look("list", path, func(n *inode, _ bool) { names = n.names() })
	return names, err
}

func (m *memFS) Open(path string) (f file, err error) {
	err = m.look("open", path, func(n *inode, _ bool) { f = n })
	return f, err
}

func (m *memFS) ReadFile(path string, into []byte) ([]byte, error) {
	err := m.look("read", path, func(n *inode, _ bool) { into = append(into[:0], n.cache...) })
	return into, err
}

func (m *memFS) ReadHead(path string, bytes int) ([]byte, error) {
	all, err := m.ReadFile(path, nil)
	return all[:min(bytes, len(all))], err
}

func (m *memFS) ReadBlock(path string, at int) (block []byte, err error) {
	err = m.look("read", path, func(n *inode, _ bool) {
		block = slices.Clone(n.cache[min(at, len(n.cache)):min(at+blockSize, len(n.cache))])
	})
	return block, err
}

func (m *memFS) Free(string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.space == 0 {
		return unlimited
	}
	return m.space - m.root.bytes()
}

func (m *memFS) SyncDir(path string) error {
	return m.look("syncdir", path, func(n *inode, failing bool) {
		if !failing {
			n.durable, n.changes = maps.Clone(n.entries), nil
		}
	})
}

func (n *inode) Close() error { return nil }

func (n *inode) Put(s span) error {
	b, at := s.data, s.offset
	return n.fs.do("write", func(failing bool) error {
		if n.refuses || n.badBlock > 0 && at < n.badBlock+blockSize && s.end() > n.badBlock {
			return syscall.EIO
		}
		if n.fs.onPut != nil {
			n.fs.onPut(n, s)
		}
		if failing {
			b = b[:n.fs.rand.IntN(len(b)+1)]
		}
		if grow := at + len(b) - len(n.cache); grow > 0 {
			if n.fs.space > 0 && n.fs.root.bytes()+grow > n.fs.space {
				return syscall.ENOSPC
			}
			if n.fs.quota > 0 && n.fs.root.bytes()+grow > n.fs.quota {
				return syscall.EDQUOT
			}
			n.cache = append(n.cache, make([]byte, grow)...)
		}
		copy(n.cache[at:], b)
		for s := at / sector; s*sector < at+len(b); s++ {
			n.dirty[s] = true
		}
		return nil
	})
}

func (n *inode) Save(first, second span) error {
	for _, s := range []span{first, second} {
		if len(s.data) == 0 {
			continue
		}
		if err := n.Put(s); err != nil {
			return err
		}
	}
	return n.fs.do("sync", func(failing bool) error {
		n.writeBack(!failing)
		return nil
	})
}

func (n *inode) SaveEach(first, second span) error {
	if err := n.Save(first, span{}); err != nil {
		return err
	}
	return n.Save(second, span{})
}

// WriteOut may do nothing, and losePower already keeps any part of what is unsynced.
func (*inode) WriteOut() {}

func (n *inode) Dirty() bool { return len(n.dirty) > 0 }

// writeBack saves all dirty sectors, or else none, most or a few of them.
func (n *inode) writeBack(all bool) {
	share := []float64{0, 0.5, 0.97, 1}[n.fs.rand.IntN(4)]
	for _, s := range slices.Sorted(maps.Keys(n.dirty)) {
		if end := min((s+1)*sector, len(n.cache)); all || n.fs.rand.Float64() < share {
			n.disk = append(n.disk, make([]byte, max(0, end-len(n.disk)))...)
			copy(n.disk[s*sector:], n.cache[s*sector:end])
		}
	}
	clear(n.dirty)
}

// losePower keeps what was synced, and any subset of the rest.
func (n *inode) losePower() {
	if n.entries == nil {
		unsynced := slices.Sorted(maps.Keys(n.dirty))
		if n.writeBack(false); n.fs.ruins {
			n.ruinSome(unsynced)
		}
		n.cache = slices.Clone(n.disk)
		return
	}
	for _, change := range n.changes {
		if n.fs.rand.IntN(2) == 0 {
			change(n.durable)
		}
	}
	n.entries, n.changes = maps.Clone(n.durable), nil
	for _, name := range n.names() {
		n.entries[name].losePower()
	}
}

func (n *inode) ruinSome(sectors []int) {
	for i := range sectors {
		sectors[i] = blockStart(sectors[i] * sector)
	}
	for _, block := range slices.Compact(sectors) {
		if n.fs.rand.IntN(2) == 0 && block < len(n.disk) {
			clear(n.disk[block:min(block+blockSize, len(n.disk))])
		}
	}
}
