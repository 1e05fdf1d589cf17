package shelf

import (
	"math/bits"
	"slices"

	"headroom/internal/core/unit"
)

// This file has the memory that volumes lie in. A busy edge makes over ten a second, which would otherwise be most of its garbage.

// buffers belong to the shelf. One that holds a stored volume is used again once the disk has synced that, and it is no longer open.
type buffers struct {
	filled []filled
	idle   [][]byte
	usedAt unit.Mono
}

type filled struct {
	place
	buffer []byte
}

// takeBuffer returns an empty one with room for so many bytes.
func (s *Shelf) takeBuffer(bytes int) []byte {
	b := &s.buffers
	s.reclaimBuffers()
	b.usedAt = s.now
	if i := slices.IndexFunc(b.idle, func(buffer []byte) bool { return cap(buffer) >= bytes }); i >= 0 {
		buffer := b.idle[i]
		b.idle = slices.Delete(b.idle, i, i+1)
		return buffer
	}
	b.idle = slices.Delete(b.idle, 0, min(len(b.idle), 1)) // Those that are too small must not pile up.
	step := 1 << max(bits.Len(uint(bytes))-4, 0)           // The next volume is likely to be about as long.
	return make([]byte, 0, (bytes/step+1)*step)
}

// giveBuffer takes one back. It is cleared, so that a use after this shows at once.
func (s *Shelf) giveBuffer(buffer []byte) {
	if clear(buffer); len(s.buffers.idle) < maxUnsaved {
		s.buffers.idle = append(s.buffers.idle, buffer[:0])
	}
}

func (s *Shelf) reclaimBuffers() {
	s.buffers.filled = slices.DeleteFunc(s.buffers.filled, func(f filled) bool {
		if s.unsaved[f.slot] > 0 || slices.ContainsFunc(s.open, func(o *opened) bool { return o.label == f.label }) {
			return false
		}
		s.giveBuffer(f.buffer)
		return true
	})
}

// tidyBuffers lets a shelf that has gone quiet do without them.
func (s *Shelf) tidyBuffers() {
	if s.now.Sub(s.buffers.usedAt) >= openFor {
		s.reclaimBuffers()
		s.buffers.idle = nil
	}
}
