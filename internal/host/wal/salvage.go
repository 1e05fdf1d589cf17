package wal

import (
	"errors"
	"path/filepath"

	"headroom/internal/core/disk"
)

// salvage returns the latest state that the sound pieces of a damaged log still show. It changes no file.
func salvage(fsys fileSystem, dir string) ([]disk.Frame, error) {
	names, err := fsys.List(dir)
	if err != nil {
		return nil, unlessMissing(err)
	}
	r, h := &reader{fs: fsys}, newHistory()
	for _, name := range names {
		if _, ok := segmentNumber(name); !ok {
			continue
		}
		s := &segment{path: filepath.Join(dir, name)}
		content, err := r.read(s.path)
		if err != nil {
			return nil, err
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
	return r.frames(h.latestChain(func(pieceName) bool { return true }))
}
