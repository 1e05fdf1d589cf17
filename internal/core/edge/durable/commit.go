package durable

import (
	"slices"
	"time"

	"headroom/internal/core/commitlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Saved takes the news that more frames are synced.
func (l *Frames) Saved(frames int) {
	l.Log.Saved(frames)
	l.PassOn()
}

// PassOn gives the backups the frames that have come to count as synced. It belongs in the step that has released their answers.
func (l *Frames) PassOn() {
	l.leads = l.leads || l.checkedIn && !l.muted()
	frames := 0
	for frames < len(l.inFlight) && l.inFlight[frames].Position() <= l.Log.Synced() {
		frames++
	}
	if frames == 0 {
		return
	}
	l.ship(frames)
	last := &l.inFlight[frames-1]
	l.synced, l.syncedEvents, l.shipped = last.End, last.nextEvent, l.shipped-frames
	l.Log.Release(last.oldestHeld)
	l.inFlight = slices.Delete(l.inFlight, 0, frames)
	l.MeasureSpace()
}

// ship passes the first so many frames in flight to the backups, ahead of their answers.
func (l *Frames) ship(frames int) {
	for ; l.shipped < frames; l.shipped++ {
		l.Shipper.Append(l.inFlight[l.shipped].Part)
	}
	if l.closeShipped() {
		l.Shipper.Finish()
	}
	if !l.muted() {
		l.Shipper.Ship(l.Clock.Mono())
	}
}

// trimming reports whether the end of a compaction has yet to go to the backups. A leader writes on while that waits for its standby.
func (l *Frames) trimming() bool {
	return len(l.inFlight) > l.shipped && l.inFlight[l.shipped].Position() <= l.trimmedAt
}

func (l *Frames) Stalled() bool { return l.PlanStalled() || l.logStalled() || l.OutOfSpace() }

func (l *Frames) logStalled() bool { return l.Clock.Mono() >= l.Log.StallsAt() }

// Commit writes the next frame if there is anything to write, or if it is frameAt or later.
// One frame is in flight at a time,
// except while the run closes, when the backups must not have to wait for a disk that has stalled.
func (l *Frames) Commit(now, frameAt unit.Mono) unit.Mono {
	if l.logStalled() {
		l.Log.Abandon(&commitlog.NotSaving)
	}
	wake := min(l.Log.Watch(now), l.bypassDisk(now))
	if (l.Log.Busy() || l.Records.History.HoldsLog) && !l.closing.begun {
		return wake
	}
	l.planCompaction(now)
	l.Shipper.Hurry(l.compaction.hurried)
	if l.closing.begun {
		at := l.sealAt(now)
		if now >= at {
			l.seal(now)
			return now
		}
		frameAt = unit.Never
		refills := l.logStalled() && l.compactionNeeded(now)
		if wake = min(wake, at); l.Log.Busy() && !refills {
			return wake
		}
	}
	if due := min(l.ownFrameAt(now), frameAt); !l.Log.Due() && now < due {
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
	return l.Log.Watch(now)
}

func (l *Frames) writeFrame(now unit.Mono, compacting bool) {
	base := l.compaction.base
	l.compaction.base = false
	trim := compacting && l.advanceCompaction(now)
	if l.Mirror != nil {
		l.Records.SetUnshared(l.unshared())
	}
	end := l.Records.EndFrame(l.Witnesses())
	l.Log.Reserve(l.SpaceWanted())
	f := l.Log.Write(now, base, trim)
	l.compaction.count(f)
	l.inFlight = append(l.inFlight, flight{wire.Part{End: end, Frame: f}, l.Records.History.Next, l.oldestHeld(end.In(end.Run))})
	l.mirror(wire.Part{End: end, Frame: f})
	if trim { // The log is shorter from here on, and what it has of a copy's size must go by that.
		l.trimmedAt = end.In(end.Run)
		l.MeasureSpace()
	}
}

// oldestHeld returns the first frame whose data the disk, the backups or the standby may yet be given, or else the latest.
func (l *Frames) oldestHeld(latest unit.Position) unit.Position {
	oldest := latest
	if len(l.inFlight) > 0 {
		oldest = l.inFlight[0].Position()
	}
	if pos, holds := l.Shipper.Oldest(); holds {
		oldest = min(oldest, pos)
	}
	if l.Mirror != nil {
		if pos, holds := l.Mirror.Oldest(); holds {
			oldest = min(oldest, pos)
		}
	}
	return oldest
}

// unshared is the first event that the edge's other machine may go on without, or zero.
func (l *Frames) unshared() uint64 {
	_, paired := l.Plan.Partner(l.Self)
	switch earlier := l.Records.Unshared; {
	case earlier != 0 && !l.leads:
		return earlier
	case !paired && !l.Log.Mirrored(), l.syncedEvents == l.Records.History.Next:
		return 0
	}
	return l.syncedEvents
}

// gatherUntil is how long the records of sliced work may wait for a request's frame. With a sync for each slice
// the disk would never rest, and every admit would wait for the end of one before its own.
func (l *Frames) gatherUntil() unit.Mono {
	const longest, largest = 5 * time.Millisecond, 64 << 10
	if !l.Pacer.Behind() || l.Log.Waiting() > 0 || l.closing.begun || l.compaction.hurried || l.Log.Pending() > largest {
		return 0
	}
	return l.wroteAt.Add(longest)
}
