package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/unit"
)

// This file holds the one test of whether the stewards still charge the edge for a reservation in its book. The book alone
// does not prove that: an operator may have freed the quota while the edge was off, or a steward may have reclaimed it
// while the edge's clocks stood still. A reservation that fails the test reads as unconfirmed, and can only be released.

// uncovered returns a link on which the edge is not known to be charged for an entry until it expires, or nil.
// A link's charge stands for those of its class limits, which the ledger copies from it.
func (r *route) uncovered(entry *book.Entry) *share {
	for _, s := range r.shares {
		if !s.checkedIn() || entry.Expires > s.account.horizon || s.of.used > s.of.quota() {
			return s
		}
	}
	return nil
}

// vouchesFor reports whether an answer may call a live entry confirmed.
func (e *Edge) vouchesFor(entry *book.Entry) bool {
	return !entry.Restored && e.clock.Trusted() && e.recovery.Confirms(entry.Stamp) && e.routeOf(entry).uncovered(entry) == nil
}

// givenAway is the time up to which a steward may have taken the edge's reservations for expired, and granted their bandwidth
// to others. It goes by the standing that is to be answered, and so does not rest on the edge's own clock.
func (q *quota) givenAway(a *account) unit.Time {
	switch m := a.standing; {
	case m.Epoch == 0 && a.group.Generation > 0:
		return q.plan.Stewards[a.group.Steward].FoundedAt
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
