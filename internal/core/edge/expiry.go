package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
)

const expiryGrain = 10 * time.Millisecond // Expiries this close together share a wake-up and a sync.

// expire frees what has expired, and returns when to look again. Clients see a reservation end
// without it, by the watermark of any later frame.
func (d *desk) expire() unit.Mono {
	d.forgetTombstones(d.backlogged())
	now := d.clock.Now()
	allowance := d.clock.Lead() // Capacity stays held for this long, in case the clock is ahead.
	for turn := d.pacer.Turn(); ; {
		next, ok := d.book.NextExpiry()
		switch due := next.Add(allowance); {
		case !ok:
			return unit.Never
		case due > now:
			return d.clock.At(due).Add(expiryGrain)
		case d.overfull(), d.disk.compactionFirst(), !turn.Lasts(): // The sync or the pacer wakes the edge.
			return unit.Never
		}
		d.book.Expire(now.Add(-allowance), d.lapse)
	}
}

func (d *desk) lapse(k book.Key, entry book.Entry) {
	d.free(k, entry, call.Expired, entry.Expires.Add(clock.MaxLead+call.DeadTime))
}

// caughtUpOnExpiry reports whether use is free of all that has expired. After a start it is not:
// the log holds everything since its last base.
func (d *desk) caughtUpOnExpiry() bool {
	next, ok := d.book.NextExpiry()
	return !ok || d.clock.Trusted() && next > d.replayedTo && next.Add(d.clock.Lead()) > d.clock.Now()
}
