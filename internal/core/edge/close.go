package edge

import (
	"errors"
	"fmt"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file ends a run, either cleanly or because a later incarnation has taken over.
//
// A close record says that the log is complete, so nothing is written after it, and no backup can be
// refilled after it. It waits a little for the backups' word, and for the refills that this calls for.
// That record and those refills go to the backups without waiting for the disk, which may be dead.
// Nothing else does, since a copy that is ahead of the disk and not closed would disprove the next start.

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
	tellAt   unit.Mono // The stewards are next told then of a close that the disk has not saved.
	sealedAt unit.Mono // The record was written then.
	from     unit.Time // The true time was no earlier then.
	until    unit.Time // The last reservation expires then.
}

// RunEnded reports whether the run is closed or superseded, so that nothing can change it any more.
func (e *Edge) RunEnded() bool {
	stage := e.recovery.Stage()
	return stage == recovery.Closed || stage == recovery.Superseded
}

// Close stops the answering of requests, and begins to end the run.
func (e *Edge) Close() {
	if e.RunEnded() {
		return
	}
	e.dismissWaiting()
	e.closing.begun = e.recovery.Close()
	if !e.closing.begun {
		e.log.Seal()
		return
	}
	e.closing.begunAt = e.clock.Mono()
	for _, node := range e.backups() {
		e.shipper.Retry(node)
	}
	e.recoverer.copies.abandon()
	e.trail.Insist(commitlog.ID)
}

// CloseAlone is Close for when the backups are stopping too.
func (e *Edge) CloseAlone() {
	e.closing.hasty = true
	e.Close()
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
	e.recovery.Seal()
	e.writeFrame(now, false)
	e.ship()
	e.log.Seal()
	e.shipper.Finish()
	e.closing.sealedAt, e.closing.from, e.closing.until = now, e.clock.Earliest(), e.clock.Now()
	e.each(func(_ book.Key, _ []byte, entry book.Entry) { e.closing.until = max(e.closing.until, entry.Expires) })
	if e.state.Ending == nil {
		e.quota.beginOffers()
	}
}

// offer says what a steward must keep for the closed run. A clock that is not trusted cannot say for how long.
func (e *Edge) offer(a *account) *wire.Closing {
	c := &wire.Closing{Keep: *a.keep(func(s *share) unit.Kbps { return s.used })}
	if e.clock.Trusted() {
		c.From, c.Lasts = e.closing.from, e.closing.until.Sub(e.closing.from)
	}
	return c
}

func (e *Edge) hearClosed(from unit.NodeID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Receipt:
		if e.closing.begun {
			e.recoverer.hearReceipt(from, m)
		}
	case *wire.Redirect:
		e.quota.hearRedirect(m)
	case *wire.Standing:
		e.quota.hearOfferTaken(from, m)
	}
}

func (e *Edge) flushClosed(now unit.Mono) unit.Mono {
	if !e.closing.begun {
		return unit.Never
	}
	if !e.log.Busy() { // The disk has every merge.
		e.shipper.SetFloor(0)
	}
	return min(e.announceClose(now), e.shipper.Flush(now), e.quota.flushOffers(now), e.log.Watch(now))
}

// Sealed reports whether the run has written its last frame.
func (e *Edge) Sealed() bool { return e.log.Sealed() }

// Closed reports whether a stopping process has nothing more to wait for.
func (e *Edge) Closed() bool {
	switch {
	case !e.log.Sealed():
		return false
	case !e.closing.begun:
		return true
	case e.log.Busy():
		return e.logStalled() && e.shipper.Complete()
	}
	now := e.clock.Mono()
	if now.Sub(e.closing.sealedAt) >= closePatience {
		return e.shipper.Secured() || !e.shipper.Securing(now, e.closing.sealedAt)
	}
	return e.shipper.Complete() && !e.quota.offering()
}

// Unbacked returns ErrUnbacked if the run is closing, and a new folder could not take over from it.
func (e *Edge) Unbacked() error {
	unbacked := !e.log.Sealed() || !e.shipper.Secured()
	if !e.closing.begun { // A run that was never vouched for writes no close record, and knows of no backup that has one.
		unbacked = e.recovery.Stage() == recovery.Closed && e.recovery.HoldsAnswers()
	}
	if unbacked && len(e.quota.accounts) > 0 {
		return fmt.Errorf("%w: no backup has confirmed a whole copy of the closed log, so a new folder would be fenced and may lack reservations", ErrUnbacked)
	}
	return nil
}

// standDown ends a run that has been superseded. Its disk is no longer the edge's, so the next
// start from it is in doubt, even in this boot.
func (e *Edge) standDown() {
	e.env.Note("this run has been superseded, and stops for good")
	e.trail.Void(commitlog.ID)
	e.dismissWaiting()
	e.log.Abandon(&superseded)
	e.log.Seal()
}

// Superseded returns ErrSuperseded once the process must stop.
func (e *Edge) Superseded() error {
	if e.recovery.Stage() == recovery.Superseded {
		return ErrSuperseded
	}
	return nil
}
