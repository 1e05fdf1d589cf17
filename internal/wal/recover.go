package wal

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"headroom/internal/core/disk"
)

// damagedSuffix marks the folder of a log that was set aside. It stands for the verdict, too,
// until the log's new folder holds a frame.
const damagedSuffix = ".damaged"

// openLog reads a log and readies it for writing.
func openLog(fsys fileSystem, dir string, log *slog.Logger) (*writer, disk.Contents, error) {
	w := newWriter(fsys, dir)
	frames, err := w.recover()
	if errors.Is(err, errDamaged) {
		log.Error("a log is damaged and starts afresh", "cause", err, "moved_to", dir+damagedSuffix)
		w.close()
		w, err = newWriter(fsys, dir), setAside(fsys, dir)
	}
	if err == nil && len(frames) == 0 {
		_, err = fsys.List(dir + damagedSuffix)
		w.lost, err = err == nil, unlessMissing(err)
	}
	if err != nil {
		w.close()
		return nil, disk.Contents{}, err
	}
	return w, disk.Contents{Frames: frames, Damaged: w.lost}, nil
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func setAside(fsys fileSystem, dir string) error {
	if err := fsys.RemoveAll(dir + damagedSuffix); err != nil {
		return err
	}
	if err := fsys.Rename(dir, dir+damagedSuffix); err != nil {
		return err
	}
	return fsys.SyncDir(filepath.Dir(dir))
}

func (w *writer) recover() ([]disk.Frame, error) {
	names, err := w.pool.fs.List(w.pool.dir)
	if err != nil {
		return nil, unlessMissing(err)
	}
	h, err := w.pool.load(names)
	if err != nil {
		return nil, err
	}
	chain, err := h.chain()
	if err != nil {
		return nil, err
	}
	if err := w.pool.settle(h, chain); err != nil {
		return nil, err
	}
	w.resume(h.run+1, chain)
	return framesOf(chain), nil
}

// load opens the named files as spares, and reads them.
func (p *pool) load(names []string) (*history, error) {
	h := newHistory()
	var damage error
	for _, name := range names {
		path := filepath.Join(p.dir, name)
		if strings.HasSuffix(name, unfinishedSuffix) {
			if err := p.fs.RemoveAll(path); err != nil {
				return nil, err
			}
		}
		number, ok := segmentNumber(name)
		if !ok {
			continue
		}
		p.lastNumber = max(p.lastNumber, number)
		s, content, err := openSegment(p.fs, path)
		switch {
		case errors.Is(err, errDamaged):
			damage = err // but look on: if another file is in a newer format, nothing may be touched
		case err != nil:
			return nil, err
		default:
			p.spares = append(p.spares, s)
			h.add(s, content)
		}
	}
	return h, damage
}

// settle makes the disk agree with what was read, which may have come from the page cache.
// Pieces not known to be synced are written again first: after a sync that failed, the cache
// goes on showing them but no longer means to save them.
func (p *pool) settle(h *history, chain []*found) error {
	var buf []byte
	for _, f := range chain {
		if h.unproven(f.name) {
			buf = f.appendTo(buf[:0], f.segment.marker)
			if err := f.segment.writeAt(buf, f.offset); err != nil {
				return err
			}
		}
	}
	for _, s := range p.spares {
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	return p.fs.SyncDir(p.dir)
}

// resume takes the chain's segments out of the pool, and goes on after its last piece.
func (w *writer) resume(run uint32, chain []*found) {
	w.run = run
	for _, f := range chain {
		s := f.segment
		if s.last == 0 {
			w.live = append(w.live, s)
		}
		s.last, s.end = f.name.seq, max(s.end, f.offset+pieceOverhead+len(f.data))
		w.advance(&f.piece)
	}
	slices.SortFunc(w.live, func(a, b *segment) int { return cmp.Compare(a.last, b.last) })
	w.pool.claim(w.live)
	w.commit()
	w.seal()
}
