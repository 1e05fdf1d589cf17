package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
)

const (
	expirySlice = 192                   // entries ended between two looks at the requests
	expiryRest  = time.Millisecond      // between the slices of a backlog, or the requests would never get a turn
	expiryGrain = 10 * time.Millisecond // expiries this close together share a wake-up and a sync
)

// expire frees what has expired, and returns when to look again. Expiries need no records:
// each frame's watermark implies them.
func (e *Edge) expire(now unit.Mono) unit.Mono {
	if !e.witness.vouched {
		return unit.Never // a backup may know of an extension
	}
	if now < e.expireAt {
		return e.expireAt
	}
	most := expirySlice + int(e.admits-e.expireAdmits) // so that admits can never outrun it
	e.expireAdmits = e.admits
	more := len(e.undated) == 0 && e.book.Forget(e.clock.Now(), 2*most)
	if next := e.expireSlice(most); !more && next > now {
		return next
	}
	e.expireAt = now.Add(expiryRest)
	return e.expireAt
}

func (e *Edge) expireSlice(most int) unit.Mono {
	allowance := e.clock.Lead() // capacity stays held for this long, in case the clock is ahead
	for range most {
		k, entry, ok := e.book.Earliest()
		if !ok {
			return unit.Never
		}
		due := entry.Expires.Add(allowance)
		if due > e.clock.Now() {
			return e.clock.At(due).Add(expiryGrain)
		}
		if due > e.watermark {
			e.log.changed()
		}
		e.free(entry)
		if entry.Restored {
			e.book.Drop(k)
			k = lapsedKey(k)
		}
		e.book.End(k, entry.Expires.Add(clock.MaxLead+call.DeadTime))
	}
	return e.clock.Mono()
}

// caughtUpOnExpiry reports whether use is free of all that has expired. After a start it is not:
// the log holds everything since its last base.
func (e *Edge) caughtUpOnExpiry() bool {
	_, first, ok := e.book.Earliest()
	return !ok || e.clock.Trusted() && first.Expires.Add(e.clock.Lead()) > e.clock.Now()
}

// lapsedKey is where a restored reservation leaves its tombstone when it expires. A delayed
// Reserve must not bring it back, yet the id stays unknown: it may have been extended.
func lapsedKey(k book.Key) book.Key { return book.Key{k[0], ^k[1]} }

func (e *Edge) lapsed(k book.Key) bool {
	if !e.state.Lost {
		return false
	}
	_, state := e.book.Find(lapsedKey(k))
	return state == book.Dead
}
