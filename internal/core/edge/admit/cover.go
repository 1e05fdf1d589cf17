package admit

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
)

// This file holds the one test of whether the stewards still charge the edge for a reservation in its book. The book alone
// does not prove that: a break may have fenced the quota, an operator may have freed it while the edge was off, or a steward may have reclaimed it
// while the edge's clocks stood still. A reservation that fails the test reads as unconfirmed.

// vouchesFor reports whether an answer may call a live entry confirmed.
func (d *Desk) vouchesFor(k book.Key, entry *book.Entry, why charge.Occasion) bool {
	unloggable := d.State.Breaks.Apart && !d.IsCovered(k) && d.Disk.Stalled()
	return d.Clock.Trusted() && !unloggable && d.Confirm(k, entry, why)
}

// unconfirmable rejects a call that would leave a live entry as it is, if that is not confirmed. Any other reason would say that it holds nothing.
func (d *Desk) unconfirmable(k book.Key, entry *book.Entry) *call.Answer {
	if d.vouchesFor(k, entry, charge.Asked) {
		return nil
	}
	return d.awaitedBy(entry).Rejection(call.CatchingUp, retryCatchingUp)
}

// awaitedBy returns the share to blame for an entry that is not confirmed.
func (d *Desk) awaitedBy(entry *book.Entry) *quota.Share {
	r := d.Router.RouteOf(entry)
	return cmp.Or(r.Uncovered(entry, (*quota.Share).Scarce), r.Shares[0])
}

// reaffirm answers a call that asks for what a live entry has already.
func (d *Desk) reaffirm(r *call.Request, k book.Key, entry *book.Entry) *call.Answer {
	if refusal := d.unconfirmable(k, entry); refusal != nil {
		return refusal
	}
	return d.describe(r, k, entry)
}
