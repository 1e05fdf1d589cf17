package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

const (
	expiryGrain = 10 * time.Millisecond // Expiries this close together share a wake-up and a sync.
	forgetPiece = 32
)

// expire frees what has expired, and returns when to look again. Clients see a reservation end
// without it, by the watermark of any later frame.
func (e *Edge) expire() unit.Mono {
	now, mayForget := e.clock.Now(), e.outlastLeap()
	for turn := e.pacer.Turn(); mayForget && len(e.undated) == 0 && e.book.Forget(now, 0) && turn.Lasts(); {
		e.book.Forget(now, forgetPiece)
	}
	allowance := e.clock.Lead() // Capacity stays held for this long, in case the clock is ahead.
	for turn := e.pacer.Turn(); ; {
		next, ok := e.book.NextExpiry()
		switch due := next.Add(allowance); {
		case !ok:
			return unit.Never
		case due > now:
			return e.clock.At(due).Add(expiryGrain)
		case e.records.overfull(), e.compactionFirst(), !turn.Lasts(): // The sync or the pacer wakes the edge.
			return unit.Never
		}
		e.book.Expire(now.Add(-allowance), e.lapse)
	}
}

func (e *Edge) lapse(k book.Key, entry book.Entry) {
	restored, carried := e.carriedFrom(k, &entry)
	switch {
	case carried:
		e.recordOverdue(k, &entry, restored)
	case entry.Restored && e.sawExpire(&entry):
		e.records.recordEnding(ending{endedIDOf(k), entry.Stamp}.asConfirmed(), endedSurely)
	case entry.Restored:
		e.recordOverdue(k, &entry, entry.Stamp)
	case !e.recovery.Confirms(entry.Stamp):
		e.recordOverdue(k, &entry, entry.Stamp)
		e.records.recordEnding(ending{unsureIDOf(k), entry.Stamp}, endedSurely)
	default:
		e.recordEnd(k, &entry)
	}
	if e.endings.count() > 0 {
		e.keepLastTerms(k, e.book.Text(k), &entry, e.routeOf(&entry).routeNames)
	}
	e.end(k, entry, call.Expired, entry.Expires.Add(clock.MaxLead+call.DeadTime))
	if carried && !entry.Restored {
		e.allowRegain(k)
	}
}

// sawExpire reports whether a restored entry had expired within the log, which only held its capacity for a little longer.
func (e *Edge) sawExpire(entry *book.Entry) bool {
	record := e.recovery.Record()
	return record.Follows(entry.Stamp, entry.Expires)
}

// recordOverdue ends an entry only as far as a stamp, since a later change may yet turn up.
func (e *Edge) recordOverdue(k book.Key, entry *book.Entry, at lineage.Stamp) {
	e.records.recordEnding(ending{endedIDOf(k), at}, endedSurely)
	e.records.recordEnding(ending{holderIDOf(k, entry.Revised()), at}, endedSurely)
}

// caughtUpOnExpiry reports whether use is free of all that has expired. After a start it is not:
// the log holds everything since its last base.
func (e *Edge) caughtUpOnExpiry() bool {
	next, ok := e.book.NextExpiry()
	return !ok || e.clock.Trusted() && next > e.replayedTo && next.Add(e.clock.Lead()) > e.clock.Now()
}

// lapsedKey is where an id has its tombstone if it may not have ended at all: a restored reservation that expires
// may have been extended. A delayed Reserve must not bring it back, yet the id stays unknown.
// So a tombstone under an id's own key is always one that the book's own incarnation made.
func lapsedKey(k book.Key) book.Key { return book.Key{k[0], 0} }

// overdueKey is the lapsedKey of a restored reservation of which nothing is known but that its expiry has passed.
func overdueKey(k book.Key) book.Key { return book.Key{k[0], 1} }

// uncertainKey is where the tombstone goes when an event other than a release ends a restored reservation.
func uncertainKey(k book.Key, kind call.EventKind) book.Key {
	if kind == call.Expired {
		return overdueKey(k)
	}
	return lapsedKey(k)
}

func isLapsedKey(k book.Key) bool { return k == lapsedKey(k) || k == overdueKey(k) }

func (e *Edge) lapsed(k book.Key) bool { return e.endedBeforeLoss(k) || e.buried(overdueKey(k)) }

// endedBeforeLoss reports whether an earlier incarnation or an operator has ended an id lately.
func (e *Edge) endedBeforeLoss(k book.Key) bool {
	return e.buried(lapsedKey(k)) || e.buried(twinKey(k))
}

// buried reports whether one of an id's lapsed keys has a tombstone.
func (e *Edge) buried(k book.Key) bool {
	if !e.recovery.EverRestored() {
		return false
	}
	_, state := e.book.Find(k)
	return state == book.Dead
}

// lastExpiry is a time after which none of the edge's reservations is live.
func (e *Edge) lastExpiry() unit.Time { return e.book.Latest() }
