package edge

import (
	"slices"
	"time"

	"headroom/internal/core/commitlog"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// saved takes the news that more frames are synced.
func (e *Edge) saved(frames int) {
	e.ship(frames)
	e.synced, e.shipped = e.inFlight[frames-1].End, e.shipped-frames
	e.inFlight = slices.Delete(e.inFlight, 0, frames)
	e.measureSpace()
	e.log.Saved(frames)
	e.quota.saved()
}

// ship passes the first so many frames in flight to the backups.
func (e *Edge) ship(frames int) {
	for ; e.shipped < frames; e.shipped++ {
		e.shipper.Append(e.inFlight[e.shipped])
	}
	if e.closeShipped() {
		e.shipper.Finish()
	}
}

// trimming reports whether the last frame in flight ends a compaction.
func (e *Edge) trimming() bool {
	return len(e.inFlight) > e.shipped && e.inFlight[len(e.inFlight)-1].Frame.Trim
}

func (e *Edge) stalled() bool { return e.planStalled() || e.logStalled() || e.outOfSpace() }

func (e *Edge) logStalled() bool { return e.clock.Mono() >= e.log.StallsAt() }

// commit writes the next frame if there is anything to write. One frame is in flight at a time,
// except while the run closes, when the backups must not have to wait for a disk that has stalled.
func (e *Edge) commit(now unit.Mono) unit.Mono {
	if e.logStalled() {
		e.log.Abandon(&commitlog.NotSaving)
	}
	wake := min(e.log.Watch(now), e.bypassDisk(now))
	if e.log.Busy() && !e.closing.begun {
		return wake
	}
	e.planCompaction(now)
	e.shipper.Hurry(e.compaction.hurried)
	if e.closing.begun {
		at := e.sealAt(now)
		if now >= at {
			e.seal(now)
			return now
		}
		refills := e.logStalled() && e.compactionNeeded(now)
		if wake = min(wake, at); e.log.Busy() && !refills {
			return wake
		}
	}
	if due := min(e.ownFrameAt(now), e.witnessFrameAt()); !e.log.Due() && now < due {
		return min(wake, due)
	}
	if at := e.gatherUntil(); now < at {
		return min(wake, at)
	}
	e.wroteAt = now
	e.writeFrame(now, e.compaction.phase != resting)
	e.planCompaction(now)
	if e.closing.begun {
		return now
	}
	return e.log.Watch(now)
}

func (e *Edge) writeFrame(now unit.Mono, compacting bool) {
	base := e.compaction.base
	e.compaction.base = false
	trim := compacting && e.advanceCompaction(now)
	e.logWitnesses()
	end := e.records.endFrame()
	e.log.Reserve(e.spaceWanted())
	f := e.log.Write(now, base, trim)
	e.compaction.count(f)
	e.inFlight = append(e.inFlight, wire.Part{End: end, Frame: f})
}

// gatherUntil is how long the records of sliced work may wait for a request's frame. With a sync for each slice
// the disk would never rest, and every admit would wait for the end of one before its own.
func (e *Edge) gatherUntil() unit.Mono {
	const longest, largest = 5 * time.Millisecond, 64 << 10
	if !e.pacer.Behind() || e.log.Waiting() > 0 || e.closing.begun || e.compaction.hurried || e.log.Pending() > largest {
		return 0
	}
	return e.wroteAt.Add(longest)
}
