package store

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

func (rec *Store) origin() unit.Time { return rec.clock.Now().Add(-time.Duration(rec.clock.Mono())) }

// NoticeLeap comes before anything stores the time, so that no start finds the new time without word of the leap.
// It reports whether a crash would leave a log that knows of the last leap.
func (rec *Store) NoticeLeap() (saved bool) {
	l, origin := &rec.leap, rec.origin()
	if l.origin != 0 && origin.Sub(l.origin) > clock.Accuracy && rec.Book.Dead() > 0 {
		rec.setRedating(true)
		l.notedAt, l.cursor = rec.log.Latest(), 0
	}
	if l.origin != 0 || rec.clock.Trusted() {
		l.origin = origin
	}
	return max(l.notedAt, rec.count.leaptAt) <= rec.log.Synced()
}

func (rec *Store) setRedating(underWay bool) {
	rec.redating = underWay
	var word uint64
	if underWay {
		word = 1
	}
	rec.enc.Word(record.NoteRedating, word)
}

// outlastLeap does its share of dating the tombstones afresh, and reports whether any may be forgotten.
func (rec *Store) outlastLeap(backlogged bool) (mayForget bool) {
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
func (rec *Store) unreadFor() time.Duration {
	l, now := &rec.leap, rec.clock.Mono()
	if l.steppedAt != 0 && now.Sub(l.steppedAt) > longestIdle {
		return readWithin
	}
	return max(0, l.readBy.Sub(now))
}

// noteStep is called in each step, and returns unreadFor.
func (rec *Store) noteStep() time.Duration {
	l, now, unread := &rec.leap, rec.clock.Mono(), rec.unreadFor()
	l.steppedAt, l.readBy = now, now.Add(unread)
	return unread
}

func (rec *Store) redatePiece() (done bool) {
	var early []book.Key
	rec.leap.cursor = rec.Book.ScanDead(rec.leap.cursor, forgetPiece, func(k book.Key, until unit.Time) {
		if until < rec.clock.Now().Add(call.DeadTime) {
			early = append(early, k)
		}
	})
	for _, k := range early {
		rec.EndID(k)
	}
	return rec.leap.cursor == 0
}

// EndID leaves a tombstone for an id that is not live.
func (rec *Store) EndID(k book.Key) { rec.EndUntil(k, rec.DeadUntil()) }

// EndUntil is EndID for another time.
func (rec *Store) EndUntil(k book.Key, until unit.Time) {
	rec.End(k, until)
	rec.RestateTombstone(k, until)
}

// StillDead reports whether a key has a tombstone that may not be forgotten yet. One that is dated in the past can outlast its time by many seconds.
func (rec *Store) StillDead(k book.Key) bool {
	until, dead := rec.Book.DeadUntil(k)
	return dead && (until > rec.clock.Earliest() || !rec.clock.Trusted() || rec.redating || len(rec.undated) > 0 || rec.unreadFor() > 0)
}

// DeadUntil is how long an id that ends now must stay dead.
func (rec *Store) DeadUntil() unit.Time {
	if !rec.clock.Trusted() {
		return Undated
	}
	return rec.clock.Now().Add(call.DeadTime)
}

// dateTombstone gives a time to one that was made while the clock was not trusted.
func (rec *Store) dateTombstone() (done bool) {
	k := rec.undated[0]
	if _, state := rec.Book.Find(k); state == book.Dead {
		rec.EndID(k)
	}
	rec.undated = rec.undated[1:]
	if len(rec.undated) == 0 {
		rec.undated = nil
	}
	return rec.undated == nil
}

// DateTombstones does a slice of dating those that have waited for a trusted clock.
func (rec *Store) DateTombstones() {
	if len(rec.undated) > 0 && rec.clock.Trusted() {
		rec.pacer.Run(rec.dateTombstone)
	}
}

const forgetPiece = 32

// ForgetTombstones does a slice of forgetting the ids that have been dead for long enough.
func (rec *Store) ForgetTombstones(backlogged bool) {
	now, mayForget := rec.clock.Now(), rec.outlastLeap(backlogged)
	for turn := rec.pacer.Turn(); mayForget && len(rec.undated) == 0 && rec.Book.Forget(now, 0) && turn.Lasts(); {
		rec.Book.Forget(now, forgetPiece)
	}
}
