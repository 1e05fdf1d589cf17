package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
)

const (
	// A backlog is worked off at one entry for each expiryPace, which leaves most of the core to
	// requests. A busy edge wakes more often, and so works in smaller slices.
	expiryPace  = time.Microsecond
	expirySlice = 1024                   // At most this many entries end between two looks at the requests.
	lookCost    = 2                      // Searching the book takes as long as ending this many.
	expiryRest  = 200 * time.Microsecond // Slices are at least this far apart.
	expiryGrain = 10 * time.Millisecond  // Expiries this close together share a wake-up and a sync.
)

// expire frees what has expired, and returns when to look again. Clients see a reservation end
// without it, by the watermark of any later frame.
func (e *Edge) expire(now unit.Mono) unit.Mono {
	if now < e.expireAt {
		return e.expireAt
	}
	most := int(min(max(now.Sub(e.expiredAt)/expiryPace, 1), expirySlice))
	most += (1 + lookCost) * int(e.admits-e.expireAdmits) // Admits can then never outrun expiry.
	e.expiredAt, e.expireAdmits = now, e.admits
	more := len(e.undated) == 0 && e.book.Forget(e.clock.Now(), 2*most)
	if next := e.expireSlice(most); !more && next > now {
		return next
	}
	e.expireAt = now.Add(expiryRest)
	return e.expireAt
}

func (e *Edge) expireSlice(most int) unit.Mono {
	allowance := e.clock.Lead() // Capacity stays held for this long, in case the clock is ahead.
	for {
		next, ok := e.book.NextExpiry()
		switch due := next.Add(allowance); {
		case !ok:
			return unit.Never
		case due > e.clock.Now():
			return e.clock.At(due).Add(expiryGrain)
		case most <= 0, e.backlogged():
			return e.clock.Mono()
		}
		most -= e.book.Expire(e.clock.Now().Add(-allowance), e.lapse) + lookCost
	}
}

func (e *Edge) lapse(k book.Key, entry book.Entry) {
	e.end(k, entry, call.Expired, entry.Expires.Add(clock.MaxLead+call.DeadTime))
}

// caughtUpOnExpiry reports whether use is free of all that has expired. After a start it is not:
// the log holds everything since its last base.
func (e *Edge) caughtUpOnExpiry() bool {
	next, ok := e.book.NextExpiry()
	return !ok || e.clock.Trusted() && next > e.replayedTo && next.Add(e.clock.Lead()) > e.clock.Now()
}

// lapsedKey is where a restored reservation leaves its tombstone when it expires. A delayed
// Reserve must not bring it back, yet the id stays unknown: it may have been extended.
func lapsedKey(k book.Key) book.Key { return book.Key{k[0], ^k[1]} }

func (e *Edge) lapsed(k book.Key) bool {
	if !e.recovery.EverRestored() {
		return false
	}
	_, state := e.book.Find(lapsedKey(k))
	return state == book.Dead
}
