package wal

import "headroom/internal/core/disk"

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
	return disk.Space{Spare: p.left + capacityOf(p.spares), Full: p.failure != nil}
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
