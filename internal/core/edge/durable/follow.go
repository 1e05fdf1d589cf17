package durable

import (
	"errors"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/wire"
)

// This file has what a standby needs of a log that it goes on replaying for days.

func letGo(func(disk.Frame) error) error {
	return errors.New("a standby keeps only the end of its log")
}

// Follow is Replay, and keeps only as many frames as the next run's backups could use.
func (l *Replayed) Follow(f disk.Frame) error {
	const frameMemory = 128
	for c := &l.contents; l.bytes+frameMemory*len(c.Frames) > backup.TailBytes; {
		l.bytes, c.Frames[0] = l.bytes-len(c.Frames[0].Data), disk.Frame{}
		c.Earlier, c.Frames, l.ends = letGo, c.Frames[1:], l.ends[1:]
	}
	l.ForgetDated()
	return l.Replay(f)
}

// Last returns the log's last frame.
func (l *Replayed) Last() (_ wire.Part, ok bool) {
	n := len(l.ends)
	if n == 0 {
		return wire.Part{}, false
	}
	return wire.Part{End: l.end, Frame: l.contents.Frames[n-1]}, true
}

// SpaceWanted is how much the disk is to hold ready, so that a run could go on with the log.
func (l *Replayed) SpaceWanted() int { return spaceWanted(l.Owed(), l.compaction.logBytes) }
