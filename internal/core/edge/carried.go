package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// A Modify makes a restored entry ordinary, and carries its expiry over. A lost extension may have moved that,
// so the entry must still lapse as an overdue one. See journal/bug-modify-in-doubt-ends-sessions.md.

// carriedIDOf is for an ending that ends nothing. It holds the stamp with which an entry was restored, and is found until the expiry moves.
func carriedIDOf(k book.Key, entry *book.Entry) endedID {
	return endedID(k[0] ^ k[1] ^ uint64(entry.Expires))
}

// noteCarried marks an entry that takes the place of a restored one, if it keeps that one's expiry.
func (e *Edge) noteCarried(k book.Key, entry, old *book.Entry) {
	if old.Restored && entry.Expires == old.Expires {
		e.records.recordEnding(ending{carriedIDOf(k, old), old.Stamp}, endedSurely)
	}
}

// carriedFrom returns the stamp with which an ordinary entry's expiry was restored, unless a late copy has shown an end since.
func (e *Edge) carriedFrom(k book.Key, entry *book.Entry) (restored lineage.Stamp, carried bool) {
	restored, carried = e.endings.find(carriedIDOf(k, entry))
	endedSince := func(id endedID) bool {
		at, found := e.endings.find(id)
		if !found {
			return false
		}
		runs := e.recovery.Record().Lineage.Index()
		return !lineage.Before(runs.Mark(at), runs.Mark(restored))
	}
	return restored, carried && !entry.Restored && !endedSince(endedIDOf(k)) && !endedSince(holderIDOf(k, entry.Revised()))
}

// hasRestoredExpiry reports whether an entry's expiry is only the last that a copy knew of.
func (e *Edge) hasRestoredExpiry(k book.Key, entry *book.Entry) bool {
	_, carried := e.carriedFrom(k, entry)
	return entry.Restored || carried
}

// version is a live entry as one history has it.
type version struct {
	in *image
	*book.Entry
}

// expirySetAt returns the stamp from which the entry has its expiry. That is its own, unless the expiry was carried over.
func (v version) expirySetAt(k book.Key) (at lineage.Stamp, carried bool) {
	if at, carried = v.in.endings.find(carriedIDOf(k, v.Entry)); carried {
		return at, true
	}
	return v.Stamp, false
}

// takeExtension moves the carried expiry of the entry that wins a merge to where the loser had extended it, and reports whether it did.
// The winner is then as if the loser had been restored first. See journal/bug-a-carried-expiry-hid-an-extension.md.
func (m *merger) takeExtension(k book.Key, winner, loser version) bool {
	if loser.Expires <= winner.Expires || !winner.Revised().SameLife(loser.Revised()) {
		return false
	}
	e, extension := m.e, *loser.Entry
	extension.Stamp, _ = loser.expirySetAt(k)
	switch restored, carried := winner.expirySetAt(k); {
	case !carried, !m.before(restored, extension.Stamp),
		m.hasEnded(e.image, k, &extension), m.hasEnded(m.theirs, k, &extension),
		e.recovery.Record().Word.Settles(m.both.Mark(extension.Stamp).Incarnation),
		m.forfeited(loser.in.routes.byNumber[loser.Route], extension.Stamp),
		!winner.Restored && !e.staysCharged(*winner.Entry, loser.Expires):
		return false
	}
	winner.Expires = loser.Expires
	m.takeEnding(ending{carriedIDOf(k, winner.Entry), extension.Stamp}, endedSurely)
	return true
}

// staysCharged reports whether an ordinary entry's quota would last until a later expiry. A check-in asks for a horizon
// that covers the book, but the quota of what has expired by then may be gone.
func (e *Edge) staysCharged(entry book.Entry, until unit.Time) bool {
	longer := entry
	longer.Expires = until
	s := e.routeOf(&entry).uncovered(&longer)
	return s == nil || !s.checkedIn() && !e.expired(entry)
}
