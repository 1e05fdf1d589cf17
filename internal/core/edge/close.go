package edge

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

const (
	hearPatience  = 500 * time.Millisecond // A close waits this long for a backup's word, or twice that if none has a whole copy.
	sealPatience  = 4 * time.Second        // It waits this long for a refill.
	closePatience = time.Second            // Once its record is on its own disk, it waits this long for the other nodes.
)

type closing struct {
	begun    bool // The run is on its way to a close record.
	begunAt  unit.Mono
	hasty    bool      // It waits for no backup.
	sealedAt unit.Mono // The record was written then.
}

// bypassDisk lets the backups have a close that the disk does not save. It returns the present if it gave them more.
func (l *durableLog) bypassDisk(now unit.Mono) unit.Mono {
	if !l.closing.begun || !l.logStalled() || l.shipped == len(l.inFlight) {
		return unit.Never
	}
	l.bypassed()
	for i := range l.inFlight {
		l.inFlight[i].Unsynced = true
	}
	l.ship(len(l.inFlight))
	l.closing.sealedAt = now
	return now
}

// sealAt is when to write the close record, unless the backups answer first.
func (l *durableLog) sealAt(now unit.Mono) unit.Mono {
	var patience time.Duration
	switch {
	case l.closing.hasty:
	case l.compactionNeeded(now):
		patience = sealPatience
	case l.shipper.Unanswered(now) == 0:
	case l.shipper.Secured():
		patience = hearPatience
	default:
		patience = 2 * hearPatience
	}
	return l.closing.begunAt.Add(patience)
}

// beginClose has the log wait for its backups, and then write its close record. One that is alone waits for none.
func (l *durableLog) beginClose(alone bool) {
	l.closing.hasty = l.closing.hasty || alone
	if l.closing.begun {
		return
	}
	l.closing.begun, l.closing.begunAt = true, l.clock.Mono()
	for _, node := range l.shipper.Backups() {
		l.shipper.Retry(node)
	}
}

// isClosing reports whether the close has begun.
func (l *durableLog) isClosing() bool { return l.closing.begun }

func (l *durableLog) seal(now unit.Mono) {
	l.records.state.Closed = true
	l.records.saveState()
	l.writeFrame(now, false)
	l.log.Seal()
	l.closing.sealedAt = now
}

// secured reports whether a backup has synced the whole log, with its close record.
func (l *durableLog) secured() bool { return l.closeShipped() && l.shipper.Secured() }

// closed reports whether a stopping process has nothing more to wait for. It waits a little for stewards that are being offered the slack.
func (l *durableLog) closed(offering bool) bool {
	switch {
	case !l.log.Sealed():
		return false
	case l.log.Busy():
		return l.closeShipped() && l.shipper.Complete()
	case !l.shipping:
		return true
	}
	now := l.clock.Mono()
	if now.Sub(l.closing.sealedAt) >= closePatience {
		return l.shipper.Secured() || !l.shipper.Securing(now, l.closing.sealedAt)
	}
	return l.shipper.Complete() && !offering
}

// closeShipped reports whether the shipper has the close record.
func (l *durableLog) closeShipped() bool { return l.log.Sealed() && l.shipped == len(l.inFlight) }
