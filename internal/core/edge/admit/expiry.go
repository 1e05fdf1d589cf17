package admit

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
)

const expiryGrain = 10 * time.Millisecond // Expiries this close together share a wake-up and a sync.

// expire frees what has expired, and returns when to look again. Clients see a reservation end
// without it, by the watermark of any later frame.
func (d *Desk) expire() unit.Mono {
	d.ForgetTombstones(d.Backlogged())
	now := d.Clock.Now()
	allowance := d.Allowance()
	for turn := d.Pacer.Turn(); ; {
		next, ok := d.Book.NextExpiry()
		switch due := next.Add(allowance); {
		case !ok:
			return unit.Never
		case due > now:
			return d.Clock.At(due).Add(expiryGrain)
		case d.endsMustWait(), !turn.Lasts(): // The sync or the pacer wakes the edge.
			return unit.Never
		case d.awaitsForfeits():
			return d.Clock.Mono().Add(expiryGrain)
		}
		d.Book.Expire(now.Add(-allowance), d.lapse)
	}
}

// endsMustWait is Backlogged for work that only ends reservations, for which the disk keeps space.
func (d *Desk) endsMustWait() bool { return d.aheadOfDisk() || d.Disk.CompactionFirst() }

// endOfExpired is the kind of event that ends an entry whose expiry has passed.
func (d *Desk) endOfExpired(entry *book.Entry) call.EventKind {
	if d.Quota.EndedBefore(d.Router.RouteOf(entry).Shares, entry.Expires) {
		return call.Dropped
	}
	return call.Expired
}

// awaitsForfeits reports whether what is due may have been ended before that by an operator, and so must not be recorded as expired.
// One silent steward must not hold up the other links' expiries for long.
func (d *Desk) awaitsForfeits() bool {
	const patience = 3 * time.Second
	if d.forfeiting != nil || !d.Quota.ExpectsForfeit() {
		return d.forfeiting != nil
	}
	d.forfeitsBy = cmp.Or(d.forfeitsBy, d.Clock.Mono().Add(patience))
	return d.Clock.Mono() < d.forfeitsBy
}

// countLapse is called as a reservation ends. One whose renewal was refused is often released just before its expiry.
func (d *Desk) countLapse(k book.Key) {
	if d.refusedExtends && d.Book.Refused(k) {
		d.lapsed++
	}
}

func (d *Desk) lapse(k book.Key, entry book.Entry) {
	d.countLapse(k)
	d.Free(k, entry, d.endOfExpired(&entry), d.due(entry.Term()).Add(clock.MaxLead+call.DeadTime))
}

func (d *Desk) due(began, expires unit.Time) unit.Time { return d.Due(d.Router.Plan, began, expires) }

// mayHaveExpired reports whether a request's answer turns on an expiry that only one of the edge's clocks has reached.
func (d *Desk) mayHaveExpired(r call.Request) bool {
	if !namesID(r.Op) || r.Op == call.Release || r.Op == call.Hint {
		// An Ensure is screened in its turn, since it may use an id that an earlier part has released.
		return slices.ContainsFunc(r.Parts, func(part call.Request) bool { return part.Op != call.Ensure && d.mayHaveExpired(part) })
	}
	entry, state := d.Find(keyOf(&r))
	return state == book.Live && entry.Expires <= d.Clock.Now() && !d.expired(entry)
}

// showOverdue answers such a request. A Get is also shown the reservation, so that its holder can take the room back.
func (d *Desk) showOverdue(r *call.Request) *call.Answer {
	k := keyOf(r)
	entry, _ := d.Find(k)
	if r.Op != call.Get || d.Book.IsAnothers(k, r.Tenant, r.ID) || !d.Router.RouteOf(&entry).Named {
		return &maybeOver
	}
	d.reply = maybeOver
	d.reply.Plan = d.Router.Plan
	d.present(&d.reply.Reservation, k, string(d.Text(k)), &entry)
	return &d.reply
}

// CaughtUpOnExpiry reports whether use is free of all that has expired. After a start it is not:
// the log holds everything since its last base.
func (d *Desk) CaughtUpOnExpiry() bool {
	next, ok := d.Book.NextExpiry()
	return !ok || d.Clock.Trusted() && next > d.replayedTo && next.Add(d.Allowance()) > d.Clock.Now()
}
