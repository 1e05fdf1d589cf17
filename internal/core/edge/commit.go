package edge

import (
	"slices"
	"time"

	"headroom/internal/core/commitlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// saved takes the news that more frames are synced.
func (l *durableLog) saved(frames int) {
	l.ship(frames)
	l.synced, l.shipped = l.inFlight[frames-1].End, l.shipped-frames
	l.inFlight = slices.Delete(l.inFlight, 0, frames)
	l.measureSpace()
	l.log.Saved(frames)
}

// ship passes the first so many frames in flight to the backups.
func (l *durableLog) ship(frames int) {
	for ; l.shipped < frames; l.shipped++ {
		l.shipper.Append(l.inFlight[l.shipped])
	}
	if l.closeShipped() {
		l.shipper.Finish()
	}
}

// trimming reports whether the last frame in flight ends a compaction.
func (l *durableLog) trimming() bool {
	return len(l.inFlight) > l.shipped && l.inFlight[len(l.inFlight)-1].Frame.Trim
}

func (l *durableLog) stalled() bool { return l.planStalled() || l.logStalled() || l.outOfSpace() }

func (l *durableLog) logStalled() bool { return l.clock.Mono() >= l.log.StallsAt() }

// commit writes the next frame if there is anything to write, or if it is frameAt or later.
// One frame is in flight at a time,
// except while the run closes, when the backups must not have to wait for a disk that has stalled.
func (l *durableLog) commit(now, frameAt unit.Mono) unit.Mono {
	if l.logStalled() {
		l.log.Abandon(&commitlog.NotSaving)
	}
	wake := min(l.log.Watch(now), l.bypassDisk(now))
	if l.log.Busy() && !l.closing.begun {
		return wake
	}
	l.planCompaction(now)
	l.shipper.Hurry(l.compaction.hurried)
	if l.closing.begun {
		at := l.sealAt(now)
		if now >= at {
			l.seal(now)
			return now
		}
		frameAt = unit.Never
		refills := l.logStalled() && l.compactionNeeded(now)
		if wake = min(wake, at); l.log.Busy() && !refills {
			return wake
		}
	}
	if due := min(l.ownFrameAt(now), frameAt); !l.log.Due() && now < due {
		return min(wake, due)
	}
	if at := l.gatherUntil(); now < at {
		return min(wake, at)
	}
	l.wroteAt = now
	l.writeFrame(now, l.compaction.phase != resting)
	l.planCompaction(now)
	if l.closing.begun {
		return now
	}
	return l.log.Watch(now)
}

func (l *durableLog) writeFrame(now unit.Mono, compacting bool) {
	base := l.compaction.base
	l.compaction.base = false
	trim := compacting && l.advanceCompaction(now)
	end := l.records.endFrame(l.witnesses())
	l.log.Reserve(l.spaceWanted())
	f := l.log.Write(now, base, trim)
	l.compaction.count(f)
	l.inFlight = append(l.inFlight, wire.Part{End: end, Frame: f})
}

// gatherUntil is how long the records of sliced work may wait for a request's frame. With a sync for each slice
// the disk would never rest, and every admit would wait for the end of one before its own.
func (l *durableLog) gatherUntil() unit.Mono {
	const longest, largest = 5 * time.Millisecond, 64 << 10
	if !l.pacer.Behind() || l.log.Waiting() > 0 || l.closing.begun || l.compaction.hurried || l.log.Pending() > largest {
		return 0
	}
	return l.wroteAt.Add(longest)
}
