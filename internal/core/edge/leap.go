package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
)

// After a freeze that stopped both clocks, an edge goes on by its old time until a peer answers. An id that ends
// meanwhile is dated by that time, and would be forgotten as the time leaps. So a leap begins every id's minute afresh.

// leap watches for that.
type leap struct {
	origin  unit.Time     // This is the time less the monotonic reading. It is zero until the clock has been trusted.
	notedAt unit.Position // This frame tells of the last leap.
	cursor  uint64

	releasedAt  unit.Mono // The last release was acknowledged then.
	confirmedAt unit.Mono // The log has been told of the peers' answers up to then.

	steppedAt, readBy unit.Mono
}

func (e *Edge) origin() unit.Time { return e.clock.Now().Add(-time.Duration(e.clock.Mono())) }

// noticeLeap comes before anything stores the time, so that no start finds the new time without word of the leap.
// It reports whether a crash would leave a log that knows of the last leap.
func (e *Edge) noticeLeap() (saved bool) {
	l, origin := &e.leap, e.origin()
	if l.origin != 0 && origin.Sub(l.origin) > clock.Accuracy && e.book.Dead() > 0 {
		e.records.setRedating(true)
		l.notedAt, l.cursor = e.log.Latest(), 0
	}
	if l.origin != 0 || e.clock.Trusted() {
		l.origin = origin
	}
	return l.notedAt <= e.log.Synced()
}

func (rec *recorder) setRedating(underWay bool) {
	rec.redating = underWay
	var word uint64
	if underWay {
		word = 1
	}
	rec.Word(record.NoteRedating, word)
}

// outlastLeap does its share of dating the tombstones afresh, and reports whether any may be forgotten.
func (e *Edge) outlastLeap() (mayForget bool) {
	if e.redating && e.clock.Trusted() && !e.records.backlogged() && e.pacer.Run(e.redatePiece) {
		e.records.setRedating(false)
	}
	e.confirmReleases()
	return e.noteStep() == 0 && !e.redating
}

// After a pause, a Reserve that came within its id's minute may still lie in a socket.
const (
	longestIdle = 2 * time.Second // A running edge takes a step sooner, to ping a peer or to tick its own steward.
	readWithin  = 5 * time.Second
)

// unreadFor returns how much longer it may take to read what came during a pause.
func (e *Edge) unreadFor() time.Duration {
	l, now := &e.leap, e.clock.Mono()
	if l.steppedAt != 0 && now.Sub(l.steppedAt) > longestIdle {
		return readWithin
	}
	return max(0, l.readBy.Sub(now))
}

// noteStep is called in each step, and returns unreadFor.
func (e *Edge) noteStep() time.Duration {
	l, now, unread := &e.leap, e.clock.Mono(), e.unreadFor()
	l.steppedAt, l.readBy = now, now.Add(unread)
	return unread
}

func (e *Edge) redatePiece() (done bool) {
	var early []book.Key
	e.leap.cursor = e.book.ScanDead(e.leap.cursor, forgetPiece, func(k book.Key, until unit.Time) {
		if until < e.clock.Now().Add(call.DeadTime) {
			early = append(early, k)
		}
	})
	for _, k := range early {
		e.endID(k)
	}
	return e.leap.cursor == 0
}
