package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"headroom/internal/core/disk"
)

// leftToOthers is how much of the disk an edge's log and the copies do not take for their spares. The edge stalls if it cannot save a new plan.
const leftToOthers = 1 << 20

// Space says how much more the edge's log or a copy can be given. It never waits for the disk.
func (s *Store) Space(log disk.LogID) disk.Space {
	if log.Kind == disk.Edge {
		s.worker(log) // A log that has never been written to has no pool yet.
	}
	if p := s.neighbours.find(log); p != nil {
		return p.space()
	}
	return disk.Space{}
}

// usable leaves out the end of a segment, which a piece may not fit.
func usable(room int) int { return max(room-maxPiece, 0) }

func (s *segment) capacity() int { return usable(s.size - segmentOverhead - pieceOverhead) }

func (p *pool) space() disk.Space {
	p.mu.Lock()
	defer p.mu.Unlock()
	space := disk.Space{Spare: p.left + capacityOf(p.spares), Starved: p.starved() && p.waits(), Held: p.owned() * 3 / 4, Allowance: p.outlook.allowance}
	if p.failure == nil || errors.Is(p.failure, errKept) {
		// Callers can write faster than segments are made, so the end of the disk must be known before it is met.
		free := max(p.outlook.free-p.outlook.free/64-minSegment, 0)
		space.Spare, space.Claimed = space.Spare+free, min(p.outlook.claimed, free)
	}
	return space
}

// waits reports whether the writer cannot go on until a segment is made.
func (p *pool) waits() bool {
	room := 0
	for _, s := range p.spares {
		room += (s.size - segmentOverhead - pieceOverhead) / maxPiece * maxPiece
	}
	return p.wanted > room
}

// isFull reports whether an error says that the disk, or this user's quota of it, is used up.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// starved reports whether the disk has no room for what the pool needs.
func (p *pool) starved() bool {
	return isFull(p.failure) && (p.waits() || p.owned() < p.need())
}

func (p *pool) survey() outlook {
	return p.neighbours.outlookOf(p, p.fs.Free(filepath.Dir(p.dir)))
}

var (
	errClaimed = errors.New("the disk's free space is for other logs")
	errKept    = fmt.Errorf("%w, but for the least that is kept for other logs", syscall.ENOSPC)
)

// affordable cuts the size of a new segment down to what the pool may take. Some get a small one regardless: an edge's
// log that has less than it would leave, and a writer that waits, unless it is only going to lengthen a copy.
func (p *pool) affordable(size, taken int) (int, error) {
	o := p.survey()
	p.mu.Lock()
	defer p.mu.Unlock()
	room := o.free - taken - o.claimed
	if p.isCopy {
		size = min(size, o.segment)
	}
	if p.isCopy && p.waits() { // Unlike an edge, it cannot plan to stay within its claim.
		room = max(room, p.need()-p.owned()+minSegment-1, minSegment)
	}
	size = min(size, o.free-taken-o.kept, room) / minSegment * minSegment
	switch {
	case p.waits() && (!p.isCopy || p.erasing), !p.isCopy && p.owned() < p.leaves:
		return max(size, minSegment), nil
	case size > 0:
		return size, nil
	case o.free-o.kept >= minSegment:
		return 0, errClaimed
	case o.free >= minSegment:
		return 0, errKept
	}
	return 0, syscall.ENOSPC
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
