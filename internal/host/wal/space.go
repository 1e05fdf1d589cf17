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

// replicaRoom is how much more they leave for each replica's log, which takes that much before its first compaction has freed any.
const replicaRoom = 2 << 20

// Space says how much more the edge's log can be given. It never waits for the disk, and after Close says what was last known.
func (s *Store) Space() disk.Space {
	if k, _ := s.worker(disk.LogID{Kind: disk.Edge}); k != nil {
		return k.writer.pool.space()
	}
	return disk.Space{}
}

// usable leaves out the end of a segment, which a piece may not fit.
func usable(room int) int { return max(room-maxPiece, 0) }

// In a mirrored log, up to one part in mirrorCost of a segment holds no frames: its slots, its header's block and its end.
const mirrorCost = 5

// gross is how many bytes of segments it takes to hold so many of frames.
func (p *pool) gross(bytes int) int {
	if p.mirrored {
		return bytes + bytes/(mirrorCost-1)
	}
	return bytes
}

// net is how many bytes of frames surely fit the segments that so much free space makes.
func (p *pool) net(free int) int {
	if p.mirrored {
		return max(free-free/mirrorCost-minSegment, 0)
	}
	return max(free-free/64-minSegment, 0)
}

func (p *pool) setMirrored(mirrored bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mirrored = mirrored
	p.wake.raise()
}

func (p *pool) space() disk.Space {
	p.mu.Lock()
	defer p.mu.Unlock()
	space := disk.Space{Spare: p.left + p.capacityOf(p.spares), Lacking: max(-p.outlook.free, 0)}
	switch free, unclaimed := p.net(p.outlook.free), p.net(p.outlook.free-p.outlook.claimed); {
	case p.failure == nil:
		// Callers can write faster than segments are made, so the end of the disk must be known before it is met.
		space.Spare, space.Claimed = space.Spare+free, free-unclaimed
	case !isFull(p.failure):
		space.Blocked = unclaimed
	}
	return space
}

// waits reports whether the writer cannot go on until a segment is made.
func (p *pool) waits() bool {
	room := 0
	for _, s := range p.spares {
		room += s.roomIfEmpty(p.mirrored) / maxPiece * maxPiece
	}
	return p.wanted > room
}

// isFull reports whether an error says that the disk, or this user's quota of it, is used up.
func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (p *pool) survey() outlook {
	return p.shared.outlookOf(p, p.fs.Free(filepath.Dir(p.dir)))
}

var (
	errClaimed = errors.New("the disk's free space is set aside for other logs")
	errNoRoom  = fmt.Errorf("%w, but for what is set aside for other logs", syscall.ENOSPC)
)

// affordable cuts the size of a new segment down to what the pool may take, while others are taking so many bytes.
func (p *pool) affordable(size, taken int) (int, error) {
	o := p.survey()
	p.mu.Lock()
	defer p.mu.Unlock()
	size = min(size, o.segment, o.free-taken-o.claimed) / minSegment * minSegment
	switch {
	case size > 0:
		return size, nil
	case !p.isCopy && (p.waits() || p.owned() < leftToOthers):
		return minSegment, nil // An edge must be able to end reservations.
	case p.waits() && p.erasing:
		return minSegment, nil // The frame frees all the rest.
	case o.free < minSegment:
		return 0, syscall.ENOSPC
	case p.waits():
		return 0, errNoRoom
	}
	return 0, errClaimed
}

func (p *pool) capacityOf(segments []*segment) (bytes int) {
	for _, s := range segments {
		bytes += usable(s.roomIfEmpty(p.mirrored))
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
