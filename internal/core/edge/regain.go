package edge

import (
	"encoding/binary"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// This file tells a reservation that an edge in doubt has lost from one that has ended. Its caller may regain only the first.
// See journal/bug-power-loss-revives-a-session.md.

// unregainable refuses a Reserve that names a reservation which is not live, unless the edge may have lost that.
// Such a request is no delayed copy of the first, so an expiry that the edge is not sure of does not keep it out.
func (e *Edge) unregainable(r *call.Request, k book.Key, state book.State) *call.Answer {
	switch absence := e.absent(k, state); {
	case absence.Outcome != call.MaybeLost, state == book.Dead:
		return absence
	case e.sawEnd(k, r.Revision):
		return &notFound
	case e.endedBeforeLoss(k), e.mayHaveEnded(k):
		return absence
	case e.crowded():
		return e.outOfMemory()
	case e.endsFull(k, allStops):
		return e.outOfEndings()
	}
	return nil
}

// sawEnd reports whether a reservation that the book lacks has ended. It has if the log covers its first admit,
// and any regain that a later incarnation may have given this revision to.
func (e *Edge) sawEnd(k book.Key, revision call.Revision) bool {
	record := e.recovery.Record()
	if found, overdue := e.endings.ofHolder(k, revision); found {
		return !overdue
	}
	ender, found := e.enderOf(k)
	admitted, revised := revision.Admitted(), revision.Passed()
	return record.Covers(admitted, revised) || found && record.CoversSince(ender, admitted, revised)
}

// mayHaveAnotherHolder reports whether a Release names one reservation of an id whose others the edge may have lost.
func (e *Edge) mayHaveAnotherHolder(r *call.Request, k book.Key) bool {
	_, state := e.book.Find(k)
	return state == book.Unknown && e.namesOneHolder(r) && !e.endedHere(k)
}

// namesOneHolder reports whether a Release must leave alone whatever other reservations of its id a doubt may hide.
func (e *Edge) namesOneHolder(r *call.Request) bool {
	return r.Revision != 0 && e.recovery.TakesCopies()
}

// endHolder ends only that one. Its tombstone keeps out a delayed first Reserve, and lets another be regained.
func (e *Edge) endHolder(r *call.Request, k book.Key) {
	e.recordHoldersEnd(k, r.Revision, &book.Entry{})
	e.endID(overdueKey(k))
}

// endRestoredHolder is endHolder for an id that has a restored entry, which is the named reservation or an earlier one.
// The id's own ending reaches only as far as that entry, so a late copy may still bring a later one.
func (e *Edge) endRestoredHolder(r *call.Request, k book.Key, entry book.Entry) {
	e.records.recordEnding(ending{endedIDOf(k), entry.Stamp}, endedSurely)
	e.recordHoldersEnd(k, entry.Revised(), &entry)
	if !means(r, &entry) {
		e.recordHoldersEnd(k, r.Revision, &entry)
	}
	e.end(k, entry, call.Released, e.deadUntil())
	e.allowRegain(k)
}

// releaseAnother answers a Release that leaves an id's live entry alone. The one that it names may be a lost one, which must stay ended.
// Its ending is at the start of the run, where no entry has a stamp, so the live one's lapse cannot make it read as overdue.
func (e *Edge) releaseAnother(r *call.Request, k book.Key) *call.Answer {
	id := holderIDOf(k, r.Revision)
	if e.endings.holderEnded(k, r.Revision) || !e.namesOneHolder(r) {
		return &done
	}
	if refusal := e.refuseUnknownEnd(k); refusal != nil {
		return refusal
	}
	e.records.recordEnding(ending{id, e.recovery.Stamp().Run()}, e.claimEnd(id, &book.Entry{}))
	return &done
}

// allowRegain is spareOthers for an id that has just ended, and logs it.
func (e *Edge) allowRegain(k book.Key) {
	e.spareOthers(k)
	e.records.note(noteOneHolder, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, k[0]), k[1]))
}

// noteOneHolder holds the key of an id whose end, just before it, was that of only one of its reservations, or of one that is overdue.
const noteOneHolder byte = 26

// spareOthers turns an id's tombstone into the kind that a regain may pass.
func (m *image) spareOthers(k book.Key) {
	if until, dead := m.book.DeadUntil(k); dead {
		m.book.Unend(k)
		m.End(overdueKey(k), until)
	}
}

// endedHere reports whether this incarnation, which is in doubt, has ended an id that is not in the book.
func (e *Edge) endedHere(k book.Key) bool {
	ender, found := e.enderOf(k)
	return found && ender == e.recovery.Head().Incarnation
}

// enderOf returns the incarnation of an id's ending.
func (e *Edge) enderOf(k book.Key) (_ unit.IncarnationID, found bool) {
	at, found := e.endings.find(endedIDOf(k))
	if !found {
		return 0, false
	}
	return e.recovery.Record().Lineage.IncarnationOf(at)
}

// evict ends a restored entry whose id a later reservation is regaining. It has not expired, so its release was lost with the disk.
func (e *Edge) evict(k book.Key, former book.Entry) {
	e.records.recordEnding(ending{endedIDOf(k), e.beforeSuccessor()}, endedSurely)
	e.endLate(k, former, call.Released)
}
