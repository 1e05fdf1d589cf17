package wal

import (
	"errors"
	"fmt"
	"iter"
	"syscall"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
)

const (
	readTries = 3

	// blockBytes is how much the frames that are read share one allocation, and so keep each other in memory.
	blockBytes = 256 << 10
)

// reader reads segments one at a time, all into one buffer.
type reader struct {
	fs      fileSystem
	path    string
	content []byte
}

// read returns a file's content, which is valid until another is read. It calls a file damaged only if
// the device fails on it again and again, since that verdict fences the edge's quota for hours.
func (r *reader) read(path string) (_ []byte, err error) {
	if path == r.path {
		return r.content, nil
	}
	r.path = ""
	for range readTries {
		if r.content, err = r.fs.ReadFile(path, r.content); err == nil {
			r.path = path
		}
		if !errors.Is(err, syscall.EIO) {
			return r.content, err
		}
	}
	return nil, fmt.Errorf("%w: %w", errDamaged, err)
}

// segment is read for a segment that is open. Its content has what only the slots have on the disk.
func (r *reader) segment(s *segment) ([]byte, error) {
	if s.path == r.path {
		return r.content, nil
	}
	content, err := r.read(s.path)
	if err == nil && len(content) == s.size {
		s.restore(content)
	}
	return content, err
}

// piece reads a piece again. Its data is valid until the next call.
func (r *reader) piece(f *found) (piece, error) {
	content, err := r.segment(f.segment)
	if err != nil {
		return piece{}, err
	}
	p, ok := parsePiece(content[min(int(f.offset), len(content)):])
	if !ok || p.name != f.name {
		return piece{}, fmt.Errorf("%s changed while it was being read", f.segment.path)
	}
	return p, nil
}

// frames reads the frames that a chain of pieces makes up.
func (r *reader) frames(chain []*found) ([]disk.Frame, error) {
	left := lengthOf(chain)
	frames := make([]disk.Frame, 0, len(chain))
	var block []byte
	for pieces := range framesIn(chain) {
		length := lengthOf(pieces)
		if length > cap(block) {
			block = make([]byte, 0, max(length, min(left, blockBytes)))
		}
		f, err := r.frame(block[:0:length], pieces)
		if err != nil {
			return nil, err
		}
		frames, block, left = append(frames, f), block[length:length], left-length
	}
	return frames, nil
}

// frame reads one frame into an empty buffer.
func (r *reader) frame(data []byte, pieces []*found) (disk.Frame, error) {
	for _, f := range pieces {
		p, err := r.piece(f)
		if err != nil {
			return disk.Frame{}, err
		}
		data = append(data, p.data...)
	}
	return frameOf(pieces, data), nil
}

func frameOf(pieces []*found, data []byte) disk.Frame {
	return disk.Frame{Base: pieces[0].flags&flagBase != 0, Trim: pieces[len(pieces)-1].flags&flagTrim != 0, Data: data}
}

// framesIn yields the pieces of each frame in a chain.
func framesIn(chain []*found) iter.Seq[[]*found] {
	return func(yield func([]*found) bool) {
		first := 0
		for i, last := range chain {
			if last.flags&flagMore != 0 {
				continue
			}
			if !yield(chain[first : i+1]) {
				return
			}
			first = i + 1
		}
	}
}

func lengthOf(pieces []*found) (length int) {
	for _, f := range pieces {
		length += int(f.length)
	}
	return length
}

// stream reads the frames that a chain of pieces makes up, one at a time.
func (r *reader) stream(chain []*found) disk.Stream {
	return func(visit func(disk.Frame) error) error {
		var buf []byte
		for pieces := range framesIn(chain) {
			f, err := r.frame(buf[:0], pieces)
			if err != nil {
				return err
			}
			if err := visit(f); err != nil {
				return err
			}
			buf = f.Data
		}
		return nil
	}
}

// portion is how much of a log is read into memory when it is opened.
type portion uint8

const (
	allFrames portion = iota
	lastFrame         // It says where a copy ends.
	lastBytes         // They are as many as an edge keeps for backups that are behind.
)

// start returns the place in a chain at which the portion begins.
func (p portion) start(chain []*found) int {
	if p == allFrames || len(chain) == 0 {
		return 0
	}
	first := len(chain) - 1
	for bytes := 0; first > 0 && (chain[first-1].flags&flagMore != 0 || p == lastBytes && bytes <= backup.TailBytes); first-- {
		bytes += int(chain[first].length) + pieceOverhead
	}
	return first
}
