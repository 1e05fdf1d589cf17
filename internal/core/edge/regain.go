package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
)

// This file tells a reservation that an edge in doubt has lost from one that has ended. Its caller may regain only the first.
// See journal/bug-power-loss-revives-a-session.md.

// unregainable refuses a Reserve that names a reservation which is not live, unless the edge may have lost that.
// Such a request is no delayed copy of the first, so an expiry that the edge is not sure of does not keep it out.
func (e *Edge) unregainable(r *call.Request, k book.Key, state book.State) *call.Answer {
	switch absence := e.absent(k, state); {
	case absence.Outcome != call.MaybeLost, state == book.Dead, e.endedBeforeLoss(k):
		return absence
	case e.sawEnd(k, r.Revision):
		return &notFound
	case e.mayHaveEnded(k):
		return absence
	case e.crowded():
		return e.outOfMemory()
	case e.endsFull(k, allStops):
		return e.outOfEndings()
	}
	return nil
}

// sawEnd reports whether a reservation that the book lacks has ended. It has if the log covers the time at which its revision was made.
func (e *Edge) sawEnd(k book.Key, revision call.Revision) bool {
	record := e.recovery.Record()
	if found, overdue := e.endings.ofHolder(k, revision); found || record.Forked {
		return found && !overdue
	}
	ender, found := e.enderOf(k)
	return revision.Passed() <= record.ReachesForAll() || found && revision.Passed() <= record.Reaches(ender)
}

// mayHaveAnotherHolder reports whether a Release names one reservation of an id whose others the edge may have lost.
func (e *Edge) mayHaveAnotherHolder(r *call.Request, k book.Key) bool {
	_, state := e.book.Find(k)
	return state == book.Unknown && r.Revision != 0 && e.rules().Absent == recovery.MaybeLost && !e.endedHere(k)
}

// endHolder ends only that one. Its tombstone keeps out a delayed first Reserve, and lets another be regained.
func (e *Edge) endHolder(r *call.Request, k book.Key) {
	e.recordEndOf(holderIDOf(k, r.Revision), &book.Entry{})
	e.endID(overdueKey(k))
}

// endedHere reports whether this incarnation, which is in doubt, has ended an id that is not in the book.
func (e *Edge) endedHere(k book.Key) bool {
	ender, found := e.enderOf(k)
	return found && ender == e.recovery.Head().Incarnation
}

// enderOf returns the incarnation of an id's ending.
func (e *Edge) enderOf(k book.Key) (_ unit.IncarnationID, found bool) {
	at, found := e.endings.find(endedIDOf(k))
	runs := e.recovery.Record().Lineage
	for _, m := range slices.Backward(runs) {
		if found && at.Of(m.Run) {
			return m.Incarnation, true
		}
	}
	return 0, false
}

// evict ends a restored entry whose id a later reservation is regaining. Its own end was lost with the disk.
func (e *Edge) evict(k book.Key, former book.Entry) {
	e.recordEnd(k, &former)
	e.end(k, former, call.Dropped, e.deadUntil())
}
