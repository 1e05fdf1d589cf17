package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

const (
	sweepSlice    = 32 << 10         // bytes restated in one frame, in a hurry
	sweepRest     = time.Millisecond // between such slices
	frameOverhead = 48
	tombstoneSize = 28
	slackBytes    = 1 << 20 // a log is never compacted for less gain than this

	// Tombstones get only this part of the room. They last a minute, so the slower they are restated,
	// the fewer are left to restate. So do live entries where they are few beside the tombstones, as at
	// the top rates: doubling every frame for their sake would hardly shorten the log.
	tombstoneShare = 4
)

// sweep compacts the log by restating the book into it, a slice in each frame, so that no
// request waits for a snapshot. The same frames bring a new backup up to date.
//
// As a rule it causes no sync: a frame that is being written anyway takes as many bytes again as
// it holds. It hurries, in frames of its own, only if something waits for it or the log is far too long.
type sweep struct {
	wanted  bool // begin at the next chance, even if one is under way
	hurried bool
	base    bool // the next frame is the first of a sweep
	phase   phase
	cursor  uint64
	sliceAt unit.Mono // when a hurried sweep takes its next slice

	logBytes  int // in the log as a restart would read it
	baseBytes int // since the latest base
	puts      int // entries restated by the latest sweep
	putBytes  int
}

type phase uint8

const (
	resting phase = iota
	sweepingLive
	sweepingDead
)

func (s *sweep) count(f disk.Frame) {
	if f.Base {
		s.baseBytes = 0
	}
	s.logBytes += len(f.Data) + frameOverhead
	s.baseBytes += len(f.Data) + frameOverhead
	if f.Trim {
		s.logBytes = s.baseBytes
	}
}

// ownFrameAt is when a sweep that is under way needs a frame, even if nothing else does.
func (s *sweep) ownFrameAt() unit.Mono {
	if s.hurried || s.base {
		return s.sliceAt
	}
	return unit.Never
}

// entrySize is how many bytes it takes to restate a live entry.
func (s *sweep) entrySize() int { return (s.putBytes + 48) / (s.puts + 1) }

// worth is how many bytes it would take to restate what is live, and the tombstones.
func (e *Edge) worth() (live, dead int) {
	return e.book.Live()*e.sweep.entrySize() + len(e.routes.byKey)*64, e.book.Dead() * tombstoneSize
}

// planSweep begins a sweep if one is called for. That can happen only at the start of a frame:
// records ahead of the base would rest on notes that the trim is going to drop.
func (e *Edge) planSweep(now unit.Mono) {
	s := &e.sweep
	live, dead := e.worth()
	worth := live + dead
	// An unhurried sweep ends with the log at four or five times its worth.
	hurry := s.wanted || e.shipper.NeedsTrim() || s.logBytes > 6*worth+2*slackBytes
	s.hurried = s.phase != resting && (s.hurried || hurry)
	trimming := e.log.saved < e.log.written && e.log.flight.Frame.Trim
	switch {
	case len(e.log.buf) > 0:
		return
	case s.wanted:
	case s.hurried, trimming:
		return
	case e.shipper.NeedsBase(now):
		hurry = true
	case s.phase != resting, !hurry && s.logBytes < 2*worth+slackBytes:
		return
	}
	*s = sweep{base: true, hurried: hurry, phase: sweepingLive, sliceAt: now, logBytes: s.logBytes}
	e.log.buf = appendState(e.log.buf, e.state)
	e.restateRoutes()
}

// advanceSweep restates the next slice, and reports whether it was the last.
func (e *Edge) advanceSweep(now unit.Mono) (done bool) {
	s, l := &e.sweep, &e.log
	room := len(l.buf) + frameOverhead
	if live, dead := e.worth(); s.phase == sweepingDead || dead > tombstoneShare*live {
		room /= tombstoneShare
	}
	if s.hurried && now >= s.sliceAt {
		room, s.sliceAt = max(room, sweepSlice), now.Add(sweepRest)
	}
	if s.phase == sweepingLive {
		before := len(l.buf)
		s.cursor = e.book.Scan(s.cursor, room/s.entrySize()+1, func(_ book.Key, id []byte, entry book.Entry) {
			l.buf = book.AppendPut(l.buf, id, entry)
			s.puts++
		})
		s.putBytes += len(l.buf) - before
		if s.cursor != 0 {
			return false
		}
		s.phase = sweepingDead
	}
	s.cursor = e.book.ScanDead(s.cursor, room/tombstoneSize+1, func(k book.Key, until unit.Time) {
		l.buf = book.AppendEnd(l.buf, k, until)
	})
	if s.cursor != 0 {
		return false
	}
	s.phase, s.hurried = resting, false
	if !s.wanted {
		e.finishMerge()
	}
	return true
}
