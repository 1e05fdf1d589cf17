// Package commitlog groups an edge's records into frames, and holds answers back until all that
// they rest on is synced.
//
// It keeps two invariants. Every record that is appended is in a frame that is due to be written,
// so nothing can linger in memory. And no answer given to AnswerSaved leaves before every record
// appended ahead of it is synced.
package commitlog

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/env"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
)

// StallAfter is how long a write may take before the disk counts as not saving.
const StallAfter = 2 * time.Second

// stallGrace is the last part of that. It counts from a step that found the write unfinished, since a process that
// was paused has yet to hear that it is done.
const stallGrace = StallAfter / 4

// ID names the edge's log.
var ID = disk.LogID{Kind: disk.Edge}

// NotSaving is the answer to a request whose records the disk has failed to sync.
var NotSaving = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk is not saving; the request may yet take effect, so repeat it"}

// unmirrored is past every frame.
const unmirrored = ^unit.Position(0)

// Log is the writing end of an edge's log.
type Log struct {
	env     env.Env
	buf     []byte // These are the records of the next frame.
	blocks  blocks
	sealed  bool
	reserve int

	next    unit.Position // The next frame will have this position.
	written unit.Position // This is the last frame handed to the disk.
	mirror  unit.Position // The standby has synced this one. It is unmirrored unless answers wait for that.
	saved   unit.Position // This is the last frame synced wherever it must be.
	needed  unit.Position // This frame holds the latest change.
	freedAt unit.Position // This is the last written frame that holds a release or an expiry.
	freed   bool          // The next frame will hold one.

	flights []flight // Written but not synced, oldest first.
	stored  int      // So many of them are synced here, and wait for the standby.
	waiters []waiter // In order of position.
}

type flight struct {
	pos      unit.Position
	at       unit.Mono
	stallsAt unit.Mono // It is Never until the write has been found slow.
}

type waiter struct {
	after  unit.Position
	ticket call.Ticket
	answer call.Answer
}

// New continues a log that is synced up to a position.
func New(e env.Env, end unit.Position) *Log {
	return &Log{env: e, next: end + 1, written: end, mirror: unmirrored, saved: end, blocks: blocks{first: end + 1}}
}

// Spare returns an empty slice to encode a record onto. Appending that record then copies nothing.
func (l *Log) Spare() []byte { return l.buf[len(l.buf):] }

// Append adds records to the next frame. It is the only way into the log.
func (l *Log) Append(records []byte) {
	l.buf = append(l.buf, records...)
	l.Touch()
}

// Touch makes the next frame due even if it has no records, for the sake of its watermark.
func (l *Log) Touch() {
	invariant.Check(!l.sealed, "nothing is logged after a close record")
	l.needed = l.next
}

// NoteFreed says that bandwidth has been freed by a record or by the next watermark.
func (l *Log) NoteFreed() { l.freed = true }

// Pending returns how many bytes of records wait for the next frame.
func (l *Log) Pending() int { return len(l.buf) }

// Waiting returns how many answers wait for a sync.
func (l *Log) Waiting() int { return len(l.waiters) }

// Due reports whether a frame must be written.
func (l *Log) Due() bool { return l.needed > l.written }

// Busy reports whether a frame is on its way to the disk.
func (l *Log) Busy() bool { return len(l.flights) > l.stored }

// Unsaved counts the frames that the disk has yet to sync.
func (l *Log) Unsaved() int { return len(l.flights) - l.stored }

// Next returns the position of the frame that is being filled.
func (l *Log) Next() unit.Position { return l.next }

// Synced returns the position of the last frame that is synced.
func (l *Log) Synced() unit.Position { return l.saved }

// Latest returns the frame that must be synced before every change so far is.
func (l *Log) Latest() unit.Position { return max(l.needed, l.written) }

// LastFree returns the frame that must be synced before present slack may be given away.
func (l *Log) LastFree() unit.Position {
	if l.freed {
		return l.Latest() // An expiry that an earlier watermark covers needs no new frame.
	}
	return l.freedAt
}

// StallsAt returns when the disk will count as not saving, unless a sync ends first.
func (l *Log) StallsAt() unit.Mono {
	if !l.Busy() {
		return unit.Never
	}
	return l.flights[l.stored].stallsAt
}

// Watch looks at how long the disk is taking, and returns when to do so again.
func (l *Log) Watch(now unit.Mono) unit.Mono {
	if now >= l.StallsAt() || !l.Busy() {
		return unit.Never
	}
	f := &l.flights[l.stored]
	if slowAt := f.at.Add(StallAfter - stallGrace); now < slowAt {
		return slowAt
	}
	f.stallsAt = min(f.stallsAt, now.Add(stallGrace))
	return f.stallsAt
}

// AnswerSaved gives a copy of an answer once every change so far is synced.
func (l *Log) AnswerSaved(now unit.Mono, t call.Ticket, a *call.Answer) {
	if l.Mirrored() { // Only a new frame shows that the standby has not taken over.
		l.Touch()
	}
	switch {
	case l.saved >= l.needed:
		l.env.Answer(t, a)
	case now >= l.StallsAt():
		l.env.Answer(t, &NotSaving)
	default:
		n := len(l.waiters)
		l.waiters = slices.Grow(l.waiters, 1)[:n+1] // An answer is large, and append would copy it twice.
		w := &l.waiters[n]
		w.after, w.ticket = l.needed, t
		w.answer = *a
	}
}

// Abandon gives every waiting request the same answer.
func (l *Log) Abandon(a *call.Answer) {
	for _, w := range l.waiters {
		l.env.Answer(w.ticket, a)
	}
	l.waiters = nil
}

// Write hands the pending records to the disk as one frame. The frame that it returns has the
// following frames in its spare capacity, and is valid until Release.
func (l *Log) Write(now unit.Mono, base, trim bool) disk.Frame {
	f := disk.Frame{Base: base, Trim: trim, Data: l.buf}
	l.buf = l.Spare()
	if cap(l.buf) < min(2*len(f.Data), largestBlock/2) {
		l.buf = l.blocks.next(l.next, len(f.Data))
	}
	l.written, l.next = l.next, l.next+1
	if l.freed {
		l.freedAt, l.freed = l.written, false
	}
	l.flights = append(l.flights, flight{l.written, now, unit.Never})
	l.env.Write(ID, disk.Frame{Base: base, Trim: trim, Data: slices.Clip(f.Data), Reserve: l.reserve, Lent: true})
	return f
}

// Reserve has the next frames ask the disk to hold so many bytes ready for the log.
func (l *Log) Reserve(bytes int) { l.reserve = bytes }

// Seal forbids any more records.
func (l *Log) Seal() { l.sealed = true }

// Sealed reports whether Seal has been called.
func (l *Log) Sealed() bool { return l.sealed }

// Saved takes the news that more frames are synced, and gives the answers that waited for them.
func (l *Log) Saved(frames int) {
	invariant.Check(frames > 0 && l.stored+frames <= len(l.flights), "only written frames are synced")
	l.stored += frames
	l.confirm()
}

// AwaitMirror has no frame after one count as synced, since a standby has no more.
func (l *Log) AwaitMirror(has unit.Position) {
	l.mirror = has
	l.confirm()
}

// DropMirror undoes AwaitMirror.
func (l *Log) DropMirror() { l.AwaitMirror(unmirrored) }

// Mirrored reports whether frames wait for a standby.
func (l *Log) Mirrored() bool { return l.mirror != unmirrored }

func (l *Log) confirm() {
	frames := l.stored
	for frames > 0 && l.flights[frames-1].pos > l.mirror {
		frames--
	}
	if frames == 0 {
		return
	}
	l.saved = l.flights[frames-1].pos
	l.flights, l.stored = slices.Delete(l.flights, 0, frames), l.stored-frames
	n := 0
	for ; n < len(l.waiters) && l.waiters[n].after <= l.saved; n++ {
		l.env.Answer(l.waiters[n].ticket, &l.waiters[n].answer)
	}
	l.waiters = slices.Delete(l.waiters, 0, n)
}
