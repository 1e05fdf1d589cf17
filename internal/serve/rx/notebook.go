package rx

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"headroom/internal/host/fsync"
	"headroom/internal/serve/intake"
)

const (
	// writeTime is how much a crash may lose of what the gateway has only seen.
	writeTime = 200 * time.Millisecond
	// An answer that leaves a debt waits this long for the disk.
	syncPatience = 500 * time.Millisecond

	entriesPerTurn = 1024    // So many are copied under the table's lock.
	spareEntries   = 1 << 16 // The file is written anew once it has twice what is needed, and this many more.
)

// notebook keeps the table in a file for the gateway's next start, since a dead edge cannot be listed, and no edge knows what is owed to it.
// The file is a stream of entries, of which the last for each session counts.
type notebook struct {
	path     string // With none, nothing is kept.
	table    *table
	urgent   chan chan struct{}
	failures intake.SparseLog

	// Only the writer uses these.
	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder
	entries int
	failed  time.Time
}

// read passes on the entries up to any that a crash has cut short.
func (n *notebook) read(each func(entry)) {
	file, err := os.Open(n.path)
	if err == nil {
		defer file.Close()
	}
	for decoder := gob.NewDecoder(file); err == nil; {
		var e entry
		if err = decoder.Decode(&e); err == nil {
			each(e)
		}
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		n.failures.Warn("Rx cannot read all that it knew before this start", "file", n.path, "cause", err)
	}
}

// keep returns once a session is on the disk, or that has taken too long.
func (n *notebook) keep(call *session) {
	n.table.locked(func() { n.table.changed[call] = struct{}{} })
	synced, late := make(chan struct{}), time.After(syncPatience)
	select {
	case n.urgent <- synced:
	case <-late:
		return
	}
	select {
	case <-synced:
	case <-late:
	}
}

// run writes until stop is closed, and then once more.
func (n *notebook) run(stop <-chan struct{}) {
	defer n.close()
	for tick, stopping := time.Tick(writeTime), false; !stopping; {
		var waiting []chan struct{}
		select {
		case <-tick:
		case <-stop:
			stopping, n.failed = true, time.Time{}
		case first := <-n.urgent:
			for waiting = append(waiting, first); len(n.urgent) > 0; {
				waiting = append(waiting, <-n.urgent)
			}
		}
		if err := n.write(stopping || len(waiting) > 0); err != nil {
			n.close()
			n.failed = time.Now()
			n.failures.Warn("Rx cannot save its sessions, so a restart would forget what it owes", "file", n.path, "cause", err)
		}
		for _, synced := range waiting {
			close(synced)
		}
	}
}

func (n *notebook) close() {
	if n.file != nil {
		_ = n.file.Close() // All that matters has been synced, or is written anew.
		n.file = nil
	}
}

func (n *notebook) write(sync bool) error {
	t := n.table
	t.mu.Lock()
	changed, needed := slices.Collect(maps.Keys(t.changed)), len(t.sessions)+len(t.graves.oldestFirst)
	t.changed = map[*session]struct{}{}
	t.mu.Unlock()
	switch {
	case n.path == "", time.Since(n.failed) < retryDebts:
		return nil
	case n.file == nil, n.entries > 2*needed+spareEntries:
		return n.rewrite()
	}
	return n.append(changed, sync)
}

func (n *notebook) rewrite() (err error) {
	n.close()
	if err := os.MkdirAll(filepath.Dir(n.path), 0o700); err != nil {
		return err
	}
	if n.file, err = os.OpenFile(n.path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	var sessions []*session
	var graves []grave
	n.table.locked(func() { sessions, graves = slices.Collect(maps.Values(n.table.sessions)), n.table.graves.oldestFirst })
	n.buffer = bufio.NewWriterSize(n.file, 64<<10)
	n.encoder, n.entries = gob.NewEncoder(n.buffer), len(graves)
	for _, g := range graves {
		if err := n.encoder.Encode(entry{Grave: g, Written: n.table.uptimeAt(time.Now())}); err != nil {
			return err
		}
	}
	if err := n.append(sessions, true); err != nil {
		return err
	}
	if err := os.Rename(n.file.Name(), n.path); err != nil {
		return err
	}
	return fsync.Paths(n.path)
}

func (n *notebook) append(sessions []*session, sync bool) error {
	for some := range slices.Chunk(sessions, entriesPerTurn) {
		entries := make([]entry, len(some))
		n.table.locked(func() {
			for i, call := range some {
				entries[i] = n.table.entryOf(call)
			}
		})
		for i := range entries {
			if err := n.encoder.Encode(&entries[i]); err != nil {
				return err
			}
		}
	}
	n.entries += len(sessions)
	if err := n.buffer.Flush(); err != nil || !sync {
		return err
	}
	return n.file.Sync()
}
