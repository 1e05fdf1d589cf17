package edge

import (
	"errors"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file ends a run, either cleanly or because it cannot go on.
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

// ErrUnbacked says that a run has stopped, and that its disk must be kept.
var ErrUnbacked = errors.New("keep this folder")

// ErrSuperseded says why a run has stopped for good.
var ErrSuperseded = errors.New("a later start of this edge, on another disk or machine, has taken over; starting this one again would fence that one in turn")

var superseded = call.Answer{Outcome: call.Unavailable, Cause: "another machine has taken over this edge"}

type closing struct {
	begun    bool // The run is on its way to a close record.
	begunAt  unit.Mono
	hasty    bool      // It waits for no backup.
	sealedAt unit.Mono // The record was written then.
	from     unit.Time // The true time was no earlier then.
	until    unit.Time // The last reservation expires then.
}

// close stops the answering of requests, and begins to end the run.
func (e *Edge) close(alone bool) {
	e.closing.hasty = e.closing.hasty || alone
	if e.closing.begun {
		return
	}
	e.dismissWaiting()
	e.closing.begun, e.closing.begunAt = true, e.clock.Mono()
	for _, node := range e.shipper.Backups() {
		e.shipper.Retry(node)
	}
}

// abandon ends the run at once, with one answer to all that waits. What it has not yet written is lost.
func (e *Edge) abandon(answer *call.Answer) {
	e.markRun(false)
	e.dismissal = answer
	e.dismissWaiting()
	e.log.Abandon(answer)
}

// bypassDisk lets the backups have a close that the disk does not save. It returns the present if it gave them more.
func (e *Edge) bypassDisk(now unit.Mono) unit.Mono {
	if !e.closing.begun || !e.logStalled() || e.shipped == len(e.inFlight) {
		return unit.Never
	}
	e.markRun(false)
	for i := range e.inFlight {
		e.inFlight[i].Unsynced = true
	}
	e.ship(len(e.inFlight))
	e.closing.sealedAt = now
	return now
}

// sealAt is when to write the close record, unless the backups answer first.
func (e *Edge) sealAt(now unit.Mono) unit.Mono {
	var patience time.Duration
	switch {
	case e.closing.hasty:
	case e.compactionNeeded(now):
		patience = sealPatience
	case e.shipper.Unanswered(now) == 0:
	case e.shipper.Secured():
		patience = hearPatience
	default:
		patience = 2 * hearPatience
	}
	return e.closing.begunAt.Add(patience)
}

// seal writes the close record, and offers the slack to the stewards once that is synced.
func (e *Edge) seal(now unit.Mono) {
	e.state.Closed = true
	e.records.saveState()
	e.writeFrame(now, false)
	e.log.Seal()
	e.closing.sealedAt, e.closing.from, e.closing.until = now, e.clock.Earliest(), e.clock.Now()
	e.each(func(_ book.Key, _ []byte, entry book.Entry) { e.closing.until = max(e.closing.until, entry.Expires) })
	e.quota.beginOffers()
}

// offer says what a steward must keep for the closed run. A clock that is not trusted cannot say for how long.
func (e *Edge) offer(a *account) *wire.Closing {
	c := &wire.Closing{Keep: *a.keep(func(s *share) unit.Kbps { return s.used })}
	if e.clock.Trusted() {
		c.From, c.Lasts = e.closing.from, e.closing.until.Sub(e.closing.from)
	}
	return c
}

func (e *Edge) flushClosed(now unit.Mono) unit.Mono {
	return min(e.log.Watch(now), e.bypassDisk(now), e.shipper.Flush(now), e.quota.flushOffers(now))
}

// closed reports whether a stopping process has nothing more to wait for.
func (e *Edge) closed() bool {
	switch {
	case !e.log.Sealed():
		return false
	case e.log.Busy():
		return e.closeShipped() && e.shipper.Complete()
	case !e.quota.registered, e.quota.home == nil:
		return true
	}
	now := e.clock.Mono()
	if now.Sub(e.closing.sealedAt) >= closePatience {
		return e.shipper.Secured() || !e.shipper.Securing(now, e.closing.sealedAt)
	}
	return e.shipper.Complete() && !e.quota.offering()
}

// closeShipped reports whether the shipper has the close record.
func (e *Edge) closeShipped() bool { return e.log.Sealed() && e.shipped == len(e.inFlight) }
