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

func (rec *recorder) origin() unit.Time { return rec.clock.Now().Add(-time.Duration(rec.clock.Mono())) }

// noticeLeap comes before anything stores the time, so that no start finds the new time without word of the leap.
// It reports whether a crash would leave a log that knows of the last leap.
func (rec *recorder) noticeLeap() (saved bool) {
	l, origin := &rec.leap, rec.origin()
	if l.origin != 0 && origin.Sub(l.origin) > clock.Accuracy && rec.book.Dead() > 0 {
		rec.setRedating(true)
		l.notedAt, l.cursor = rec.log.Latest(), 0
	}
	if l.origin != 0 || rec.clock.Trusted() {
		l.origin = origin
	}
	return l.notedAt <= rec.log.Synced()
}

func (rec *recorder) setRedating(underWay bool) {
	rec.redating = underWay
	var word uint64
	if underWay {
		word = 1
	}
	rec.enc.Word(record.NoteRedating, word)
}

// outlastLeap does its share of dating the tombstones afresh, and reports whether any may be forgotten.
func (rec *recorder) outlastLeap(backlogged bool) (mayForget bool) {
	if rec.redating && rec.clock.Trusted() && !backlogged && rec.pacer.Run(rec.redatePiece) {
		rec.setRedating(false)
	}
	rec.confirmReleases()
	return rec.noteStep() == 0 && !rec.redating
}

// After a pause, a Reserve that came within its id's minute may still lie in a socket.
const (
	longestIdle = 2 * time.Second // A running edge takes a step sooner, to ping a peer or to tick its own steward.
	readWithin  = 5 * time.Second
)

// unreadFor returns how much longer it may take to read what came during a pause.
func (rec *recorder) unreadFor() time.Duration {
	l, now := &rec.leap, rec.clock.Mono()
	if l.steppedAt != 0 && now.Sub(l.steppedAt) > longestIdle {
		return readWithin
	}
	return max(0, l.readBy.Sub(now))
}

// noteStep is called in each step, and returns unreadFor.
func (rec *recorder) noteStep() time.Duration {
	l, now, unread := &rec.leap, rec.clock.Mono(), rec.unreadFor()
	l.steppedAt, l.readBy = now, now.Add(unread)
	return unread
}

func (rec *recorder) redatePiece() (done bool) {
	var early []book.Key
	rec.leap.cursor = rec.book.ScanDead(rec.leap.cursor, forgetPiece, func(k book.Key, until unit.Time) {
		if until < rec.clock.Now().Add(call.DeadTime) {
			early = append(early, k)
		}
	})
	for _, k := range early {
		rec.endID(k)
	}
	return rec.leap.cursor == 0
}

// endID leaves a tombstone for an id that is not live.
func (rec *recorder) endID(k book.Key) {
	until := rec.deadUntil()
	rec.End(k, until)
	rec.enc.End(k, until)
}

// deadUntil is how long an id that ends now must stay dead.
func (rec *recorder) deadUntil() unit.Time {
	if !rec.clock.Trusted() {
		return undated
	}
	return rec.clock.Now().Add(call.DeadTime)
}

// dateTombstone gives a time to one that was made while the clock was not trusted.
func (rec *recorder) dateTombstone() (done bool) {
	k := rec.undated[0]
	if _, state := rec.book.Find(k); state == book.Dead {
		rec.endID(k)
	}
	rec.undated = rec.undated[1:]
	if len(rec.undated) == 0 {
		rec.undated = nil
	}
	return rec.undated == nil
}

// dateTombstones does a slice of dating those that have waited for a trusted clock.
func (rec *recorder) dateTombstones() {
	if len(rec.undated) > 0 && rec.clock.Trusted() {
		rec.pacer.Run(rec.dateTombstone)
	}
}

const forgetPiece = 32

// forgetTombstones does a slice of forgetting the ids that have been dead for long enough.
func (rec *recorder) forgetTombstones(backlogged bool) {
	now, mayForget := rec.clock.Now(), rec.outlastLeap(backlogged)
	for turn := rec.pacer.Turn(); mayForget && len(rec.undated) == 0 && rec.book.Forget(now, 0) && turn.Lasts(); {
		rec.book.Forget(now, forgetPiece)
	}
}
