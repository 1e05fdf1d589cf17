package main

import (
	"container/heap"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/host/wal"
)

// table is a store's memory.
type table interface {
	has(id string) bool
	put(id string, e book.Entry)
	drop(id string)
}

// logged is a table with a log. Compaction is left out, as it is the same work with either log.
type logged struct {
	table
	buf  []byte
	save func([]byte)
}

func (s *logged) put(id string, e book.Entry) {
	s.table.put(id, e)
	s.buf = book.AppendPut(s.buf, id, e)
}

func (s *logged) drop(id string) {
	s.table.drop(id)
	s.buf = book.AppendEnd(s.buf, book.KeyOf(id), 0)
}

func (s *logged) sync() {
	s.save(slices.Clone(s.buf))
	s.buf = s.buf[:0]
}

func openWAL(dir string) store { return &logged{table: bookTable{book.New()}, save: walSaver(dir)} }

func openMap(dir string) store {
	return &logged{table: &mapTable{byID: map[string]*mapEntry{}}, save: walSaver(dir)}
}

func walSaver(dir string) func([]byte) {
	saved := make(chan int, 1)
	s, _, err := wal.Open(wal.Config{Dir: dir, Saved: func(_ disk.LogID, n int) { saved <- n }})
	check(err)
	return func(data []byte) {
		s.Write(disk.LogID{Kind: disk.Edge}, disk.Frame{Data: data})
		<-saved
	}
}

// openRecord uses pebble's framing, in one file that is filled with zeros before the clock starts.
func openRecord(dir string) store {
	path := filepath.Join(dir, "log")
	f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	check(err)
	zeros := make([]byte, 64<<10)
	for at := int64(0); at < 256<<20; at += int64(len(zeros)) {
		_, err := f.WriteAt(zeros, at)
		check(err)
	}
	check(f.Sync())
	w := record.NewLogWriter(f, 1, record.LogWriterConfig{WriteWALSyncOffsets: func() bool { return true }})
	return &logged{table: bookTable{book.New()}, save: func(data []byte) {
		var done sync.WaitGroup
		var syncErr error
		done.Add(1)
		_, err := w.SyncRecord(data, &done, &syncErr)
		check(err)
		done.Wait()
		check(syncErr)
	}}
}

type bookTable struct{ *book.Book }

func (t bookTable) has(id string) bool {
	_, state := t.Find(book.KeyOf(id))
	return state == book.Live
}

func (t bookTable) put(id string, e book.Entry) { t.Put(book.KeyOf(id), id, e) }
func (t bookTable) drop(id string)              { t.Drop(book.KeyOf(id)) }

// mapTable is the table that one would write first.
type mapTable struct {
	byID     map[string]*mapEntry
	byExpiry []*mapEntry
}

type mapEntry struct {
	book.Entry
	id    string
	place int
}

func (t *mapTable) has(id string) bool { return t.byID[id] != nil }

func (t *mapTable) put(id string, e book.Entry) {
	entry := &mapEntry{Entry: e, id: id, place: t.Len()}
	t.byID[id] = entry
	heap.Push(t, entry)
}

func (t *mapTable) drop(id string) {
	heap.Remove(t, t.byID[id].place)
	delete(t.byID, id)
}

func (t *mapTable) Len() int           { return len(t.byExpiry) }
func (t *mapTable) Less(i, j int) bool { return t.byExpiry[i].Expires < t.byExpiry[j].Expires }
func (t *mapTable) Push(e any)         { t.byExpiry = append(t.byExpiry, e.(*mapEntry)) }
func (t *mapTable) Pop() any           { t.byExpiry = t.byExpiry[:t.Len()-1]; return nil }

func (t *mapTable) Swap(i, j int) {
	h := t.byExpiry
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}
