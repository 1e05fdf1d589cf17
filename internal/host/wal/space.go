package wal

import (
	"path/filepath"

	"headroom/internal/core/disk"
)

// leftToOthers is how much of the disk an edge's log does not take for its spares. The edge stalls if it cannot save a new plan.
const leftToOthers = 1 << 20

// Space says how much more a log can be given. It never waits for the disk.
func (s *Store) Space(log disk.LogID) disk.Space {
	if k := s.worker(log); k != nil {
		return k.writer.pool.space()
	}
	return disk.Space{}
}

// usable leaves out the end of a segment, which a piece may not fit.
func usable(room int) int { return max(room-maxPiece, 0) }

func (s *segment) capacity() int { return usable(s.size - segmentOverhead - pieceOverhead) }

func (p *pool) space() disk.Space {
	p.mu.Lock()
	defer p.mu.Unlock()
	spare := p.left + capacityOf(p.spares)
	if p.failure == nil {
		// Callers can write faster than segments are made, so the end of the disk must be known before it is met.
		spare += max(p.free-p.free/64-minSegment, 0)
	}
	return disk.Space{Spare: spare}
}

// survey returns how many bytes of the disk the pool may still take.
func (p *pool) survey() int { return p.fs.Free(filepath.Dir(p.dir)) - p.leaves }

// affordable cuts the size of a new segment down to that, which may be nothing. A writer that waits gets a small one
// regardless, and so does a log that has less than it would leave.
func (p *pool) affordable(size int) int {
	if p.leaves == 0 {
		return size
	}
	size = min(size, max(p.survey(), 0)/minSegment*minSegment)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted > capacityOf(p.spares) || p.used+sizeOf(p.spares) < p.leaves {
		return max(size, minSegment)
	}
	return size
}

func capacityOf(segments []*segment) (bytes int) {
	for _, s := range segments {
		bytes += s.capacity()
	}
	return bytes
}

// leave notes how much room the writer's last segment has after a sync.
func (p *pool) leave(room int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left = usable(room)
}

// hold has the pool keep so many bytes spare.
func (p *pool) hold(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if bytes = (bytes + minSegment - 1) / minSegment * minSegment; bytes != p.reserve {
		p.reserve = bytes
		p.wake.raise()
	}
}
