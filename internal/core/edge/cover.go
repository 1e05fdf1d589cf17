package edge

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// This file holds the one test of whether the stewards still charge the edge for a reservation in its book. The book alone
// does not prove that: a break may have fenced the quota, an operator may have freed it while the edge was off, or a steward may have reclaimed it
// while the edge's clocks stood still. A reservation that fails the test reads as unconfirmed.

// uncovered returns a link on which the edge is not known to be charged for an entry until it expires, or nil.
func (r *route) uncovered(entry *book.Entry) *share {
	for _, s := range r.shares {
		if !s.checkedIn() || entry.Expires > s.account.horizon || s.overdrawn() {
			return s
		}
	}
	return nil
}

// vouchesFor reports whether an answer may call a live entry confirmed.
func (e *Edge) vouchesFor(entry *book.Entry) bool {
	return e.clock.Trusted() && e.routeOf(entry).uncovered(entry) == nil
}

// unconfirmable rejects a call that would leave a live entry as it is, if that is not confirmed. Any other reason would say that it holds nothing.
func (e *Edge) unconfirmable(entry *book.Entry) *call.Answer {
	if e.vouchesFor(entry) {
		return nil
	}
	r := e.routeOf(entry)
	return cmp.Or(r.uncovered(entry), r.shares[0]).rejection(call.CatchingUp, retryCatchingUp)
}

// reaffirm answers a call that asks for what a live entry has already.
func (e *Edge) reaffirm(id string, k book.Key, entry *book.Entry) *call.Answer {
	if refusal := e.unconfirmable(entry); refusal != nil {
		return refusal
	}
	return e.describe(id, k, entry)
}

// givenAway is the time up to which a steward may have taken the edge's reservations for expired, and granted their bandwidth
// to others. It goes by the standing that is to be answered, and so does not rest on the edge's own clock.
func (q *quota) givenAway(a *account) unit.Time {
	switch m := a.standing; {
	case m.Epoch == 0 && a.Group.Generation > 0:
		return q.plan.Stewards[a.Group.Steward].FoundedAt
	case m.Epoch > 0 && !m.Open && !m.Forfeited:
		return m.Horizon
	}
	return 0
}

// holdsExpired reports whether the book has an entry that expires by a time.
func (e *Edge) holdsExpired(by unit.Time) bool {
	next, ok := e.book.NextExpiry()
	return ok && next <= by
}
