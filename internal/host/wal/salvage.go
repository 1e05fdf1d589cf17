package wal

import (
	"errors"
	"path/filepath"
	"slices"

	"headroom/internal/core/disk"
)

// salvage returns the latest state that the sound pieces of a damaged log still show, and the files that have it. It changes none.
func salvage(fsys fileSystem, dir string) (_ []disk.Frame, paths []string, _ error) {
	names, err := fsys.List(dir)
	if err != nil {
		return nil, nil, unlessMissing(err)
	}
	r, h := &reader{fs: fsys}, newHistory()
	for _, name := range names {
		if _, ok := segmentNumber(name); !ok {
			continue
		}
		s := &segment{path: filepath.Join(dir, name)}
		content, err := r.read(s.path)
		if err != nil {
			return nil, nil, err
		}
		switch s.marker, err = parseSegmentHeader(content); {
		case err == nil:
			s.size = len(content)
			s.restore(content)
		case !errors.Is(err, errCut):
			continue
		}
		h.add(s, content)
	}
	chain := h.soundChain()
	for _, f := range chain {
		paths = append(paths, f.segment.path)
	}
	frames, err := r.frames(chain)
	return frames, slices.Compact(paths), err
}

func (h *history) soundChain() []*found { return h.latestChain(func(pieceName) bool { return true }) }

// withSoundPart adds that to a copy which was found damaged. If it cannot be read, the copy is unread.
func (w *writer) withSoundPart(c disk.Contents) (*writer, disk.Contents) {
	if !w.lost {
		return w, c
	}
	var err error
	if c.Salvaged, _, err = salvage(w.pool.fs, w.pool.dir+damagedSuffix); err != nil {
		w.close()
		return unreadLog(w.pool.fs, w.pool.dir)
	}
	return w, c
}
