package durable

import (
	"time"

	"headroom/internal/core/unit"
)

// This file ends a run cleanly.
//
// A close record says that the log is complete, so nothing is written after it, and no backup can be
// refilled after it. It waits a little for the backups' word, and for the refills that this calls for.
// That record and those refills go to the backups without the disk if that has stalled.
// Nothing else does, since a copy that is ahead of the disk contradicts the next start.
//
// A trusted disk's close record is the exception. If the disk lacked it, the edge could go on alone from that disk,
// while a new folder went on from the backups' copy, and both would spend the same quota.

const (
	hearPatience  = 500 * time.Millisecond // A close waits this long for a backup's word, or twice that if none has a whole copy.
	sealPatience  = 4 * time.Second        // It waits this long for a refill.
	closePatience = time.Second            // Once its record is on its own disk, it waits this long for the other nodes.
)

type closing struct {
	begun    bool // The run is on its way to a close record.
	begunAt  unit.Mono
	by       unit.Mono // It waits for no backup past this time.
	sealedAt unit.Mono // The record was written then.
}

// bypassDisk lets the backups have a close that the disk does not save. It returns the present if it gave them more.
func (l *Frames) bypassDisk(now unit.Mono) unit.Mono {
	if !l.closing.begun || !l.logStalled() {
		return unit.Never
	}
	frames := l.mayBypass(now)
	if l.shipped >= frames {
		return unit.Never
	}
	l.Bypassed()
	for i := range frames {
		l.inFlight[i].Unsynced = true
	}
	l.ship(frames)
	l.closing.sealedAt = now
	return now
}

// mayBypass counts the frames in flight that may go to the backups without the disk. With no close to follow, only a refill is worth that.
func (l *Frames) mayBypass(now unit.Mono) int {
	switch {
	case l.Log.Mirrored(): // The standby may go on without them.
		return 0
	case l.Plan.LeaseOf(l.Self) == 0:
	case l.shipped == 0 && !l.compactionNeeded(now):
		return 0
	case l.Log.Sealed():
		return len(l.inFlight) - 1
	}
	return len(l.inFlight)
}

// sealAt is when to write the close record, unless the backups answer first.
func (l *Frames) sealAt(now unit.Mono) unit.Mono {
	var patience time.Duration
	switch {
	case l.compactionNeeded(now):
		patience = sealPatience
	case l.Shipper.Unanswered(now) == 0:
	case l.Shipper.Secured():
		patience = hearPatience
	default:
		patience = 2 * hearPatience
	}
	return min(l.closing.begunAt.Add(patience), l.closing.by)
}

// BeginClose has the log wait for its backups, until some time at the latest, and then write its close record.
func (l *Frames) BeginClose(by unit.Mono) {
	if l.closing.by = by; l.closing.begun {
		return
	}
	l.closing.begun, l.closing.begunAt = true, l.Clock.Mono()
	l.Shipper.RetryAll()
}

// IsClosing reports whether the close has begun.
func (l *Frames) IsClosing() bool { return l.closing.begun }

func (l *Frames) seal(now unit.Mono) {
	l.Records.State.Closed = true
	l.Records.SaveState()
	l.writeFrame(now, false)
	l.Log.Seal()
	l.closing.sealedAt = now
}

// Secured reports whether a backup or the standby has synced the whole log, with its close record.
func (l *Frames) Secured() bool { return l.closeShipped() && (l.Log.Mirrored() || l.Shipper.Secured()) }

// Closed reports whether a stopping process has nothing more to wait for. It waits a little for stewards that are being offered the slack.
func (l *Frames) Closed(offering bool) bool {
	switch {
	case !l.Log.Sealed():
		return false
	case l.Log.Busy():
		return l.logStalled() && l.shipped >= l.mayBypass(l.Clock.Mono()) && l.Shipper.Complete()
	case !l.Shipper.Begun():
		return true
	case l.Log.Mirrored(): // The standby's run will feed the backups.
		return l.closeShipped() || l.Clock.Mono().Sub(l.closing.sealedAt) >= closePatience
	}
	now := l.Clock.Mono()
	if now.Sub(l.closing.sealedAt) >= closePatience {
		return l.Shipper.Secured() || !l.Shipper.Securing(now, l.closing.sealedAt)
	}
	return l.Shipper.Complete() && !offering
}

// closeShipped reports whether the shipper has the close record.
func (l *Frames) closeShipped() bool { return l.Log.Sealed() && l.shipped == len(l.inFlight) }
