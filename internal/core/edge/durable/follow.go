package durable

import (
	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/wire"
)

// This file has what a standby needs of a log that it goes on replaying for days.

func memoryOf(f disk.Frame) int {
	const overhead = 512 // So a tail has no more frames than a stream keeps.
	return len(f.Data) + overhead
}

// Follow is Replay, and keeps only the frames that the next run could use: a tail for its backups and its own
// standby, and those of a compaction that it may have to finish.
func (l *Replayed) Follow(f disk.Frame) error {
	for ; l.tailBytes > backup.TailBytes; l.stale++ {
		l.tailBytes -= memoryOf(l.frames[l.stale])
	}
	gone := min(l.stale, len(l.frames)-l.sinceBase)
	clear(l.frames[:gone])
	l.frames, l.ends, l.stale = l.frames[gone:], l.ends[gone:], l.stale-gone
	err := l.Image.Follow(f)
	l.keep(f)
	return err
}

// Last returns the log's last frame.
func (l *Replayed) Last() (_ wire.Part, ok bool) {
	n := len(l.ends)
	if n == 0 {
		return wire.Part{}, false
	}
	return wire.Part{End: l.ends[n-1], Frame: l.frames[n-1]}, true
}

// SpaceWanted is how much the disk is to hold ready, so that a run could go on with the log.
func (l *Replayed) SpaceWanted() int { return spaceWanted(l.Owed(), l.compaction.logBytes) }
