package wal

import (
	"errors"
	"path/filepath"

	"headroom/internal/core/disk"
)

// Peek returns a log's frames as Open would, but mends and syncs nothing. The caller sees to it that no Store has the folder.
func Peek(dir string, id disk.LogID) (disk.Contents, error) {
	j := newJournal(osFileSystem{}, filepath.Clean(dir), fullScale)
	if replayed, err := j.load(); err != nil {
		return disk.Contents{}, err
	} else if replayed != nil && replayed.harmed&logOf(nameOf(id)) != 0 {
		return disk.Contents{Damaged: true}, nil
	}
	w := newWriter(paidUp{j.fs, j}, filepath.Join(dir, nameOf(id)))
	defer w.close()
	r := &reader{fs: w.pool.fs}
	var frames []disk.Frame
	h, chain, err := w.pool.readChain(r)
	if h != nil {
		frames, err = r.frames(chain)
	}
	if errors.Is(err, errDamaged) {
		return disk.Contents{Damaged: true}, nil
	}
	return disk.Contents{Frames: frames}, err
}
