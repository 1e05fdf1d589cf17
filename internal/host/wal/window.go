package wal

import (
	"fmt"
	"slices"
	"syscall"

	"headroom/internal/core/disk"
)

// index says where the saved frames of a log lie, so that a window of it is read without reading the rest again.
// It holds until the next trim.
type index struct {
	frames []disk.Frame // They have their flags, and no data.
	pieces [][]*found
	reader *reader
}

// makeIndex passes over bad blocks. The writer knows the last piece, so it notices if one of them held any.
func (w *writer) makeIndex() (*index, disk.Contents, error) {
	fs := holedFS{w.pool.fs, map[string][]int{}}
	x, h := &index{reader: &reader{fs: fs}}, newHistory()
	for _, s := range w.live[:w.savedLive] {
		content, err := x.reader.segment(s)
		if err != nil {
			return nil, disk.Contents{Damaged: true, Unread: true}, err
		}
		h.add(s, content)
	}
	chain, err := h.chainTo(w.saved.tip)
	if err != nil && len(fs.holes) > 0 {
		return nil, disk.Contents{Damaged: true, Unread: true}, fmt.Errorf("%s has a bad block: %w", w.pool.dir, syscall.EIO)
	}
	if err != nil {
		sound, unread := x.reader.frames(h.soundChain())
		return nil, disk.Contents{Damaged: true, Unread: unread != nil, Salvaged: sound}, err
	}
	first := 0
	for i, last := range chain {
		if last.flags&flagMore == 0 {
			x.frames = append(x.frames, disk.Frame{Base: chain[first].flags&flagBase != 0, Trim: last.flags&flagTrim != 0})
			x.pieces, first = append(x.pieces, chain[first:i+1]), i+1
		}
	}
	return x, disk.Contents{}, nil
}

// readWindow returns some of the saved frames and of that many unsaved ones. An error says why the result is Damaged.
func (w *writer) readWindow(unsaved int, window disk.Window) (disk.Contents, error) {
	if w.lost && unsaved == 0 {
		return disk.Contents{Damaged: true}, nil
	}
	x, waiting := w.index, w.unsaved[:unsaved]
	w.index = nil
	if x == nil || window.From == 0 || window.From >= len(x.frames) || slices.ContainsFunc(waiting, func(f disk.Frame) bool { return f.Trim }) {
		var c disk.Contents
		var err error
		if x, c, err = w.makeIndex(); err != nil {
			return c, err
		}
	} else {
		waiting = nil // Frames may have been saved since the index was made.
	}
	all := slices.Concat(x.frames, waiting)
	at, size := len(all)-len(afterTrim(all))+window.From, 0
	var chain []*found
	for ; at < len(x.frames) && size < window.Bytes; at++ {
		chain, size = append(chain, x.pieces[at]...), size+lengthOf(x.pieces[at])
	}
	frames, err := x.reader.frames(chain)
	if err != nil {
		return disk.Contents{Damaged: true, Unread: true}, err
	}
	if at < len(x.frames) {
		w.index = x
	}
	for ; at < len(all) && size < window.Bytes; at++ {
		frames, size = append(frames, all[at].Kept()), size+len(all[at].Data)
	}
	return disk.Contents{Frames: frames}, nil
}
