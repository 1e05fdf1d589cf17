package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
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
	e.end(k, entry, call.Expired, entry.Expires.Add(clock.MaxLead+call.DeadTime))
}

// caughtUpOnExpiry reports whether use is free of all that has expired. After a start it is not:
// the log holds everything since its last base.
func (e *Edge) caughtUpOnExpiry() bool {
	next, ok := e.book.NextExpiry()
	return !ok || e.clock.Trusted() && next > e.replayedTo && next.Add(e.clock.Lead()) > e.clock.Now()
}

// lastExpiry is a time after which none of the edge's reservations is live.
func (e *Edge) lastExpiry() unit.Time { return e.book.Latest() }
