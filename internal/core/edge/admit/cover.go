package admit

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
)

// This file holds the one test of whether the stewards still charge the edge for a reservation in its book. The book alone
// does not prove that: a break may have fenced the quota, an operator may have freed it while the edge was off, or a steward may have reclaimed it
// while the edge's clocks stood still. A reservation that fails the test reads as unconfirmed.

// vouchesFor reports whether an answer may call a live entry confirmed.
func (d *Desk) vouchesFor(entry *book.Entry) bool {
	return d.Clock.Trusted() && d.Router.RouteOf(entry).Uncovered(entry) == nil
}

// unconfirmable rejects a call that would leave a live entry as it is, if that is not confirmed. Any other reason would say that it holds nothing.
func (d *Desk) unconfirmable(entry *book.Entry) *call.Answer {
	if d.vouchesFor(entry) {
		return nil
	}
	r := d.Router.RouteOf(entry)
	return cmp.Or(r.Uncovered(entry), r.Shares[0]).Rejection(call.CatchingUp, retryCatchingUp)
}

// reaffirm answers a call that asks for what a live entry has already.
func (d *Desk) reaffirm(id string, k book.Key, entry *book.Entry) *call.Answer {
	if refusal := d.unconfirmable(entry); refusal != nil {
		return refusal
	}
	return d.describe(id, k, entry)
}
