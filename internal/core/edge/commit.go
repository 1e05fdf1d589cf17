package edge

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// stallAfter is how long a write may take before the disk counts as not saving.
const stallAfter = 2 * time.Second

// Frames are built end to end in blocks, which the shipper sends on without copying.
const (
	framesPerBlock = 64
	leastBlock     = 8 << 10
	largestBlock   = 256 << 10
)

var logID = disk.LogID{Kind: disk.Edge}

var notSaving = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk is not saving; the request may yet take effect, so repeat it"}

// commitLog groups records into frames, one in flight at a time, and holds answers back until
// all that they rest on is synced.
type commitLog struct {
	buf     []byte        // the records of the next frame
	written unit.Position // the last frame handed to the disk
	saved   unit.Position // the last frame synced
	needed  unit.Position // the frame that holds the latest change
	freedAt unit.Position // the last written frame that holds a release or an expiry
	freed   bool          // the next frame will hold one

	flight   wire.Part
	flightAt unit.Mono
	waiters  []waiter // in order of position
}

type waiter struct {
	after  unit.Position
	ticket call.Ticket
	answer call.Answer
}

// changed notes that the next frame must be written, if only for its watermark.
func (l *commitLog) changed() { l.needed = l.written + 1 }

// cut returns the records so far, and begins the next frame behind them.
func (l *commitLog) cut() []byte {
	data := l.buf
	if l.buf = data[len(data):]; cap(l.buf) < len(data) {
		l.buf = make([]byte, 0, min(max(framesPerBlock*len(data), leastBlock), largestBlock))
	}
	return data
}

// lastFree is the frame that must be synced before present slack may be given away.
func (l *commitLog) lastFree() unit.Position {
	if l.freed {
		return max(l.needed, l.written) // an expiry that an earlier watermark covers needs no new frame
	}
	return l.freedAt
}

// Stalled reports whether the disk has stopped saving.
func (e *Edge) Stalled() bool {
	return e.log.saved < e.log.written && e.clock.Mono().Sub(e.log.flightAt) >= stallAfter
}

// answerSaved gives an answer once every change so far is synced.
func (e *Edge) answerSaved(t call.Ticket, a call.Answer) {
	switch l := &e.log; {
	case l.saved >= l.needed:
		e.answer(t, a)
	case e.Stalled():
		e.env.Answer(t, &notSaving)
	default:
		l.waiters = append(l.waiters, waiter{after: l.needed, ticket: t, answer: a})
	}
}

func (e *Edge) answer(t call.Ticket, a call.Answer) { e.env.Answer(t, &a) }

// Saved takes the news that the frame in flight is synced.
func (e *Edge) Saved() {
	l := &e.log
	l.saved = l.written
	n := 0
	for ; n < len(l.waiters) && l.waiters[n].after <= l.saved; n++ {
		e.env.Answer(l.waiters[n].ticket, &l.waiters[n].answer)
	}
	l.waiters = slices.Delete(l.waiters, 0, n)
	e.shipper.Append(l.flight)
	for _, a := range e.accounts {
		if len(a.outbox) > 0 {
			a.wake = 0
		}
	}
}

// commit writes the next frame if the disk is free and there is anything to write.
func (e *Edge) commit(now unit.Mono) unit.Mono {
	l := &e.log
	if e.Stalled() {
		for _, w := range l.waiters {
			e.env.Answer(w.ticket, &notSaving)
		}
		l.waiters = nil
		return unit.Never
	}
	if l.saved < l.written {
		return l.flightAt.Add(stallAfter)
	}
	e.planSweep(now)
	sweeping := e.sweep.phase != resting && !e.shipper.Congested(now)
	if l.needed <= l.written {
		if !sweeping {
			return unit.Never
		} else if due := e.sweep.ownFrameAt(); now < due {
			return due
		}
	}
	f := disk.Frame{Base: e.sweep.base}
	e.sweep.base = false
	if sweeping {
		f.Trim = e.advanceSweep(now)
	}
	if l.written++; l.freed {
		l.freedAt, l.freed = l.written, false
	}
	e.state.Lineage.Reach(l.written)
	e.watermark = e.clock.Now()
	l.buf = appendStamp(l.buf, l.written, e.watermark)
	f.Data = l.cut()
	l.flight, l.flightAt = wire.Part{End: e.state.Lineage.Head(), Frame: f}, now
	f.Data = slices.Clip(f.Data)
	e.sweep.count(f)
	e.env.Write(logID, f)
	e.planSweep(now)
	return now.Add(stallAfter)
}

func (e *Edge) saveState() {
	e.log.buf = appendState(e.log.buf, e.state)
	e.log.changed()
}
