package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

const (
	sweepSlice    = 512 // entries restated in one frame
	frameOverhead = 48
	tombstoneSize = 28
	slackBytes    = 1 << 20 // a log is never compacted for less gain than this
)

// sweep compacts the log by restating the book into it, a slice in each frame, so that no
// request waits for a snapshot. The same frames bring a new backup up to date.
type sweep struct {
	wanted bool // begin at the next chance, even if one is under way
	base   bool // the next frame is the first of a sweep
	phase  phase
	cursor uint64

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

// planSweep begins a sweep if one is called for. That can happen only at the start of a frame:
// records ahead of the base would rest on notes that the trim is going to drop.
func (e *Edge) planSweep(now unit.Mono) {
	s := &e.sweep
	if len(e.log.buf) > 0 {
		return
	}
	if !s.wanted {
		worth := e.book.Live()*((s.putBytes+48)/(s.puts+1)) + e.book.Dead()*tombstoneSize + len(e.routes.byKey)*64
		if s.phase != resting || e.log.saved < e.log.written && e.log.flight.Frame.Trim ||
			s.logBytes < 2*worth+slackBytes && !e.shipper.NeedsBase(now) {
			return
		}
	}
	*s = sweep{base: true, phase: sweepingLive, logBytes: s.logBytes}
	e.log.buf = appendState(e.log.buf, e.state)
	e.restateRoutes()
}

// advanceSweep restates the next slice, and reports whether it was the last.
func (e *Edge) advanceSweep() (done bool) {
	s, l := &e.sweep, &e.log
	if s.phase == sweepingLive {
		before := len(l.buf)
		s.cursor = e.book.Scan(s.cursor, sweepSlice, func(_ book.Key, id []byte, entry book.Entry) {
			l.buf = book.AppendPut(l.buf, id, entry)
			s.puts++
		})
		s.putBytes += len(l.buf) - before
		if s.cursor != 0 {
			return false
		}
		s.phase = sweepingDead
	}
	s.cursor = e.book.ScanDead(s.cursor, 2*sweepSlice, func(k book.Key, until unit.Time) {
		l.buf = book.AppendEnd(l.buf, k, until)
	})
	if s.cursor != 0 {
		return false
	}
	s.phase = resting
	if !s.wanted {
		e.finishMerge()
	}
	return true
}
