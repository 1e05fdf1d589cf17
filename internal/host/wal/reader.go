package wal

import (
	"fmt"

	"headroom/internal/core/disk"
)

// blockBytes is how much the frames that are read share one allocation, and so keep each other in memory.
const blockBytes = 256 << 10

// reader reads segments one at a time, all into one buffer.
type reader struct {
	fs      fileSystem
	path    string
	content []byte
}

// read returns a file's content, which is valid until another is read. A failure is no damage, since it may pass.
func (r *reader) read(path string) (_ []byte, err error) {
	if path == r.path {
		return r.content, nil
	}
	r.path = ""
	if r.content, err = r.fs.ReadFile(path, r.content); err != nil {
		return nil, err
	}
	r.path = path
	return r.content, nil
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
	first := 0
	for i, last := range chain {
		if last.flags&flagMore != 0 {
			continue
		}
		pieces := chain[first : i+1]
		length := lengthOf(pieces)
		if length > cap(block) {
			block = make([]byte, 0, max(length, min(left, blockBytes)))
		}
		for _, f := range pieces {
			p, err := r.piece(f)
			if err != nil {
				return nil, err
			}
			block = append(block, p.data...)
		}
		frames = append(frames, disk.Frame{Base: pieces[0].flags&flagBase != 0, Trim: last.flags&flagTrim != 0, Data: block[:length:length]})
		block, first, left = block[length:], i+1, left-length
	}
	return frames, nil
}

func lengthOf(pieces []*found) (length int) {
	for _, f := range pieces {
		length += int(f.length)
	}
	return length
}

// lastFrame returns the pieces of a chain's last frame.
func lastFrame(chain []*found) []*found {
	first := max(len(chain)-1, 0)
	for first > 0 && chain[first-1].flags&flagMore != 0 {
		first--
	}
	return chain[first:]
}
