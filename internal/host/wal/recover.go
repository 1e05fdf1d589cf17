package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"headroom/internal/core/disk"
)

// damagedSuffix marks the folder of a log that was set aside. It stands for the verdict, too,
// until the log's new folder holds a frame.
const damagedSuffix = ".damaged"

// openLog reads a log and readies it for writing. To skim is to return only the last frame.
func openLog(fsys fileSystem, dir string, skim bool, log *slog.Logger) (*writer, disk.Contents, error) {
	w := newWriter(fsys, dir)
	frames, err := w.recover(skim)
	if skim && errors.Is(err, syscall.EIO) {
		w.close()
		w, contents := unreadLog(fsys, dir)
		return w, contents, nil
	}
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

// A start gives a device that fails to read so many tries, before it ends with the folder as it was.
const (
	readTries = 12
	readPause = 250 * time.Millisecond
)

func patiently(read func() error) error {
	err := read()
	for try := 1; try < readTries && errors.Is(err, syscall.EIO); try++ {
		time.Sleep(readPause)
		err = read()
	}
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w; nothing was given up: start again once the disk is mended, or from a copy on another disk of all that still reads", err)
	}
	return err
}

// openAtStart is openLog with patience. It adds what is sound of an edge's damaged log or copy, until another has replaced that.
func (s *Store) openAtStart(id disk.LogID) (w *writer, c disk.Contents, err error) {
	try := func() (err error) {
		w, c, err = openLog(s.fs, s.dirOf(id), s.config.SkimBackups && isCopy(id), s.config.Log)
		if err == nil && id.Kind.Binding() {
			if err = w.guardEnd(); err != nil {
				w.close()
			}
		}
		return err
	}
	if err = patiently(try); errors.Is(err, syscall.EIO) || c.Unread {
		if blocks := clearBadBlocks(s.fs, s.dirOf(id)); blocks > 0 {
			s.config.Log.Warn("the disk has bad blocks, which held nothing; replace it", "log", nameOf(id), "blocks", blocks)
			err = patiently(try)
		}
	}
	if err != nil || id.Kind != disk.Edge || slices.ContainsFunc(c.Frames, func(f disk.Frame) bool { return f.Trim }) {
		if err == nil && isCopy(id) {
			w, c = w.withSoundPart(c)
		}
		return w, c, err
	}
	err = patiently(func() (err error) {
		c.Salvaged, w.pool.salvaged, err = salvage(s.fs, s.dirOf(id)+damagedSuffix)
		return err
	})
	if err != nil {
		w.close()
	}
	return w, c, err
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

func (w *writer) recover(skim bool) ([]disk.Frame, error) {
	r := &reader{fs: w.pool.fs}
	h, chain, err := w.pool.readChain(r)
	if h == nil {
		return nil, err
	}
	wanted := chain
	if skim {
		wanted = lastFrame(chain)
	}
	frames, err := r.frames(wanted)
	if err != nil {
		return nil, err
	}
	if err := w.pool.settle(r, h, chain); err != nil {
		return nil, err
	}
	return frames, w.resume(h.run+1, chain)
}

// readChain finds the log's pieces. It gives no history if that fails, or if the log has no folder.
func (p *pool) readChain(r *reader) (*history, []*found, error) {
	names, err := p.fs.List(p.dir)
	if err != nil {
		return nil, nil, unlessMissing(err)
	}
	h, err := p.load(r, names)
	if err != nil {
		return nil, nil, err
	}
	chain, err := h.chain()
	if err == nil {
		err = checkReceipt(p.fs, p.dir, chain)
	}
	if err != nil {
		return nil, nil, err
	}
	return h, chain, nil
}

// load opens the named files as spares, and reads them.
func (p *pool) load(r *reader, names []string) (*history, error) {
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
		s, content, err := openSegment(r, path)
		switch {
		case errors.Is(err, errDamaged):
			damage = err // The search goes on, since nothing may be touched if another file is in a newer format.
		case err != nil:
			return nil, err
		default:
			p.spares = append(p.spares, s)
			h.restored[s], s.turn = s.restore(content)
			h.add(s, content)
		}
	}
	return h, damage
}

// settle makes the disk agree with what was read, which may have come from the page cache.
// Pieces not known to be synced are written again first: after a sync that failed, the cache
// goes on showing them but no longer means to save them. So is all that a slot has.
//
// Only those files are synced, and the last. A sync costs a flush of the device even if its file is clean.
func (p *pool) settle(r *reader, h *history, chain []*found) error {
	var buf []byte
	var unsettled []*segment
	for i, f := range chain {
		if h.mayBeUnsynced(f.name, f.flags) {
			again, err := r.piece(f)
			if err != nil {
				return err
			}
			buf = again.appendTo(buf[:0], f.segment.marker)
			if err := f.segment.file.Put(span{buf, int(f.offset)}); err != nil {
				return err
			}
		}
		if lastHere := i == len(chain)-1 || chain[i+1].segment != f.segment; !lastHere || slices.Contains(unsettled, f.segment) {
			continue
		}
		if h.unproven(f.name) || i == len(chain)-1 || len(h.restored[f.segment]) > 0 {
			unsettled = append(unsettled, f.segment)
		}
	}
	for _, s := range unsettled {
		for _, part := range h.restored[s] {
			if err := s.file.Put(part); err != nil {
				return err
			}
		}
		if err := s.sync(); err != nil {
			return err
		}
	}
	return p.fs.SyncDir(p.dir)
}

// resume takes the chain's segments out of the pool, and goes on after its last piece.
func (w *writer) resume(run uint32, chain []*found) error {
	w.run = run
	for _, f := range chain {
		s := f.segment
		if s.last == 0 {
			w.live = append(w.live, s)
		}
		s.last, s.end = f.name.seq, max(s.end, int(f.offset)+pieceOverhead+int(f.length))
		w.advance(f.name, f.flags)
	}
	slices.SortFunc(w.live, func(a, b *segment) int { return cmp.Compare(a.last, b.last) })
	w.pool.claim(w.live)
	w.commit()
	if len(chain) > 0 && chain[len(chain)-1].flags&flagTwice != 0 {
		return w.setMirrored(true)
	}
	w.seal()
	return nil
}
