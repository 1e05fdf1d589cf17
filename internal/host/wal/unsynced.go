package wal

import (
	"errors"
	"path/filepath"
	"slices"
)

// DropUnsynced takes from the logs in a folder the frames that a loss of power would, as far as the kernel tells. It is
// for trying faults out. The process that wrote them must have ended, and not in the middle of a write.
func DropUnsynced(dir string) error { return dropUnsynced(osFileSystem{}, dir) }

func dropUnsynced(fsys fileSystem, dir string) error {
	names, err := fsys.List(dir)
	for _, name := range names {
		if _, isLog := parseName(name); isLog {
			err = errors.Join(err, newWriter(fsys, filepath.Join(dir, name)).dropUnsynced())
		}
	}
	return unlessMissing(err)
}

// dropUnsynced relies on every write saying how far the log was synced. So if a file has been written to since its last
// sync, none of its unproven pieces is synced.
func (w *writer) dropUnsynced() error {
	defer w.close()
	r := &reader{fs: w.pool.fs}
	names, err := r.fs.List(w.pool.dir)
	if err != nil {
		return err
	}
	h, err := w.pool.load(r, names)
	if errors.Is(err, errDamaged) || errors.Is(err, ErrFormat) {
		return nil // What is synced cannot be told.
	}
	for _, s := range w.pool.spares {
		if err == nil && s.file.Dirty() {
			err = s.eraseUnproven(r.fs, h)
		}
	}
	return err
}

func (s *segment) eraseUnproven(fsys fileSystem, h *history) error {
	content, err := fsys.ReadFile(s.path, nil)
	if err != nil {
		return err
	}
	erase := func(offset, length int) { err = errors.Join(err, s.file.Put(span{zeros[:length], offset})) }
	scanPieces(content, s.marker, func(p piece, offset int) {
		if h.mayBeUnsynced(p.name, p.flags) {
			erase(offset, pieceOverhead+len(p.data))
		}
	})
	for turn := range 2 {
		if slices.ContainsFunc(piecesUnder(s.readSlot(content, turn), content, s.marker), func(p placed) bool { return h.mayBeUnsynced(p.name, p.flags) }) {
			erase(s.slotOffset(turn), slotOverhead)
		}
	}
	return err
}
