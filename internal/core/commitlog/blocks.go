package commitlog

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Frames are built end to end in blocks, so that they can be shipped to backups without copying.
const (
	framesPerBlock = 64
	leastBlock     = 8 << 10
	largestBlock   = 256 << 10
	mostIdle       = 16 // A busy log's backups confirm about so many blocks at once.
)

// blocks is the memory that frames lie in. A block is used again once Release has named its last frame.
type blocks struct {
	current []byte
	first   unit.Position // The current block begins with this frame.
	filled  work.Queue[filledBlock]
	idle    [][]byte
}

type filledBlock struct {
	bytes []byte
	last  unit.Position
}

// next ends the current block with a frame of some length, and returns an empty one. The size changes seldom, so that the idle ones fit.
func (b *blocks) next(last unit.Position, length int) []byte {
	size := len(b.current)
	if size > 0 {
		b.filled.Push(filledBlock{b.current, last})
	}
	switch frames := last + 1 - b.first; {
	case frames < framesPerBlock:
		size *= 2
	case frames > 8*framesPerBlock:
		size /= 2
	}
	for size = min(max(size, leastBlock), largestBlock); size < min(4*length, largestBlock); {
		size *= 2
	}
	if b.first = last + 1; len(b.current) != size {
		b.idle = nil
	}
	if n := len(b.idle) - 1; n >= 0 {
		b.current, b.idle = b.idle[n], b.idle[:n]
	} else {
		b.current = make([]byte, size)
	}
	return b.current[:0]
}

// Release says that nothing refers to the data of any frame before one. It clears that, so that a use after this shows at once.
func (l *Log) Release(before unit.Position) {
	for b := &l.blocks; b.filled.Len() > 0 && b.filled.First().last < before; {
		if block := b.filled.Pop().bytes; len(block) == len(b.current) && len(b.idle) < mostIdle {
			clear(block)
			b.idle = append(b.idle, block)
		}
	}
}
