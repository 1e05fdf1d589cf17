package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
)

// A Modify makes a restored entry ordinary, and carries its expiry over. A lost extension may have moved that,
// so the entry must still lapse as an overdue one. See journal/bug-modify-in-doubt-ends-sessions.md.

// carriedIDOf is for an ending that ends nothing. It holds the stamp with which an entry was restored, and is found until the expiry moves.
func carriedIDOf(k book.Key, entry *book.Entry) endedID {
	return endedID(k[0] ^ k[1] ^ uint64(entry.Expires))
}

// noteCarried marks an entry that takes the place of a restored one, if it keeps that one's expiry. An earlier mark stands.
func (e *Edge) noteCarried(k book.Key, entry, old *book.Entry) {
	if !old.Restored || entry.Expires != old.Expires {
		return
	}
	if _, marked := e.carriedFrom(k, old); !marked {
		e.records.recordEnding(ending{carriedIDOf(k, old), old.Stamp}, endedSurely)
	}
}

// carriedFrom returns the stamp with which an entry's expiry was first restored, unless a late copy has shown an end since.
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
	lapsedElsewhere := func() bool { // Another history has seen the same expiry pass, which is no end.
		at, overdue := e.endings.overdueAt(k, entry.Revised())
		return overdue && at == restored
	}
	return restored, carried && (lapsedElsewhere() || !endedSince(endedIDOf(k)) && !endedSince(holderIDOf(k, entry.Revised())))
}

// hasRestoredExpiry reports whether an entry's expiry is only the last that a copy knew of.
func (e *Edge) hasRestoredExpiry(k book.Key, entry *book.Entry) bool {
	_, carried := e.carriedFrom(k, entry)
	return entry.Restored || carried
}
