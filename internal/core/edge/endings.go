package edge

import (
	"encoding/binary"
	"fmt"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/chunk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/work"
)

// A tombstone keeps an id from a delayed Reserve for a minute. An ending keeps it from an old copy of the log, for as
// long as such a copy may be restored: it says at which point of the edge's history the id was not live. So it
// overrules a change from before that point and no other, and callers may use the id again meanwhile.
//
// Only an edge in doubt needs endings, or one whose proof may yet fail. Any other has read all that came before it, and its ancestry says so.

// endings is the table of them. It only grows, until the doubt is over.
type endings struct {
	list   chunk.Array[ending]
	places map[endedID]uint32
	room   int // The edge's whole budget would hold so many.
}

// endedID is half of a key. Two ids are taken never to share one: if they did, a late copy's reservation could read as lost.
type endedID uint64

func endedIDOf(k book.Key) endedID { return endedID(k[1]) }

// holderIDOf is for an ending of just one of an id's reservations. At the same stamp as the id's own, it says only that a restored expiry has passed.
func holderIDOf(k book.Key, r call.Revision) endedID { return endedID(k[0] ^ r.Life()) }

// unsureIDOf is for an ending that, at the same stamp as the id's own, says that the id's tombstone is that of an expiry which a rival run may have moved.
func unsureIDOf(k book.Key) endedID { return endedIDOf(k).counterpart() }

// counterpart leads from an id's own ending to that one, and back.
func (id endedID) counterpart() endedID { return ^id }

type ending struct {
	id endedID
	at lineage.Stamp // It may have the bit confirmedEnd.
}

// confirmedEnd is a bit that no stamp has. It says that a log which had the change at that stamp lacked the id, and not as an overdue one.
const confirmedEnd lineage.Stamp = 1 << 63

func (end ending) stamp() lineage.Stamp { return end.at &^ confirmedEnd }
func (end ending) confirmed() bool      { return end.at&confirmedEnd != 0 }
func (end ending) asConfirmed() ending  { return ending{end.id, end.at | confirmedEnd} }

const (
	endingBytes  = 16 // in a record
	endingMemory = 48
)

// claim is how much of the edge's budget endings may have taken, if one of some kind is still to be kept. Ids end
// without limit and a doubt lasts for hours, so the likelier it is that a copy has the id live, the greater the claim.
type claim float64

const (
	endedBefore  claim = 1.0 / 32 // A whole log has the id's tombstone. Only a rival run from the same log can contradict that.
	endedAnew    claim = 1.0 / 8  // This incarnation admitted the id, which may have been a lost one.
	endedUnknown claim = 1.0 / 4  // A caller released an id that the edge does not know.
	endedSurely  claim = 1        // The ending takes the place of something larger.

	// While a copy is to come, requests are refused past these. The rest is for the ends of what is live, and for that copy.
	admitsStop claim = 1.0 / 2
	allStops   claim = 3.0 / 4 // Lost sessions and the releases of unknown ids stop too.
)

func (t *endings) count() int { return int(t.list.Len()) }

func (t *endings) get(id endedID) (end ending, found bool) {
	place, found := t.places[id]
	if found {
		end = *t.list.At(place)
	}
	return end, found
}

func (t *endings) find(id endedID) (at lineage.Stamp, found bool) {
	end, found := t.get(id)
	return end.stamp(), found
}

// ofHolder reports whether one reservation has an ending of its own. It is overdue if that is an expiry, which a lost extension may have moved.
func (t *endings) ofHolder(k book.Key, r call.Revision) (found, overdue bool) {
	own, found := t.find(holderIDOf(k, r))
	ended, _ := t.get(endedIDOf(k))
	return found, found && own == ended.stamp() && !ended.confirmed()
}

// holderEnded reports whether one reservation has an ending of its own, and is not just overdue.
func (t *endings) holderEnded(k book.Key, r call.Revision) bool {
	found, overdue := t.ofHolder(k, r)
	return found && !overdue
}

// overdueAt returns the stamp as far as which a reservation has ended, if it is only overdue.
func (t *endings) overdueAt(k book.Key, r call.Revision) (at lineage.Stamp, overdue bool) {
	at, _ = t.find(endedIDOf(k))
	_, overdue = t.ofHolder(k, r)
	return at, overdue
}

// unsure reports whether an id's last end was an expiry in a run that was not confirmed.
func (t *endings) unsure(k book.Key) bool {
	at, found := t.find(unsureIDOf(k))
	ended, _ := t.find(endedIDOf(k))
	return found && at == ended
}

// fits reports whether an id has an ending already, or may have one.
func (t *endings) fits(id endedID, c claim) bool {
	_, found := t.places[id]
	return found || float64(t.count()) < float64(c)*float64(t.room)
}

func (t *endings) put(end ending) {
	place, found := t.places[end.id]
	if !found {
		if t.places == nil {
			t.places = map[endedID]uint32{}
		}
		place = t.list.Len()
		t.places[end.id] = place
		t.list.Extend(place + 1)
	}
	*t.list.At(place) = end
}

func (t *endings) forget() { *t = endings{room: t.room} }

// replayNote takes some endings, or forgets them all if the note has none.
func (t *endings) replayNote(body []byte) {
	if len(body) == 0 {
		t.forget()
	}
	for ; len(body) > 0; body = body[endingBytes:] {
		t.put(ending{endedID(binary.LittleEndian.Uint64(body)), lineage.Stamp(binary.LittleEndian.Uint64(body[8:]))})
	}
}

func (end ending) appendTo(body []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(body, uint64(end.id)), uint64(end.at))
}

func (rec *recorder) keepsEndings() bool {
	return rec.recovery.TakesCopies() || rec.recovery.Unconfirmed()
}

// forgetSpentEndings logs that too, since ids end without one from then on.
func (rec *recorder) forgetSpentEndings() {
	if rec.endings.count() > 0 && !rec.keepsEndings() {
		rec.endings.forget()
		rec.lastTerms = nil
		rec.note(noteEndings, nil)
	}
}

// recordEnding keeps and logs an ending if its claim allows. It must be no earlier than any that the id has.
func (rec *recorder) recordEnding(end ending, c claim) {
	if !rec.keepsEndings() || !rec.endings.fits(end.id, c) {
		return
	}
	rec.pacer.Spend(work.Lookup)
	rec.endings.put(end)
	var body [endingBytes]byte
	rec.note(noteEndings, end.appendTo(body[:0]))
}

// recordEnd is recordEnding for an id that this incarnation ends now. While a copy is to come, every end is kept.
func (e *Edge) recordEnd(k book.Key, was *book.Entry) {
	if e.recovery.Unconfirmed() && was.Rate != 0 && !was.Restored { // If a doubt follows, its revision alone could pass for a rival's.
		e.records.recordEnding(ending{holderIDOf(k, was.Revised()), was.Stamp}, endedAnew)
	}
	end := ending{endedIDOf(k), e.recovery.Stamp()}
	e.records.recordEnding(end.asConfirmed(), e.claimEnd(end.id, was)) // A holder's ending of the same frame must not read as overdue.
}

// recordHoldersEnd is recordEnd for just one of an id's reservations.
func (e *Edge) recordHoldersEnd(k book.Key, r call.Revision, was *book.Entry) {
	id := holderIDOf(k, r)
	e.records.recordEnding(ending{id, e.beforeSuccessor()}, e.claimEnd(id, was))
}

// beforeSuccessor is the stamp for a holder's end. It is the last frame's, since another holder may regain the id in this one.
func (e *Edge) beforeSuccessor() lineage.Stamp { return lineage.StampAt(e.recovery.Head()) }

// claimEnd returns the claim of an end that this incarnation makes, and notes if that finds no room.
func (e *Edge) claimEnd(id endedID, was *book.Entry) claim {
	c := endedAnew
	if was.Rate == 0 {
		c = endedUnknown
	}
	switch {
	case !e.recovery.TakesCopies(): // If its proof fails, the run's tombstones hold only as far as where it began.
	case was.Restored, !e.endings.fits(id, c) && e.awaitsCopy():
		c = endedSurely
	case !e.endings.fits(id, c):
		e.recovery.ForgetEnd()
	}
	return c
}

func (e *Edge) awaitsCopy() bool { return len(e.recoverer.copies.unread()) > 0 }

// endsFull reports whether a request must be refused, since the end of its id might find no room before a copy comes.
func (e *Edge) endsFull(k book.Key, c claim) bool {
	return e.endings.count() > 0 && !e.endings.fits(endedIDOf(k), c) && e.awaitsCopy()
}

func (e *Edge) outOfEndings() *call.Answer {
	return &call.Answer{Outcome: call.Overloaded, Cause: fmt.Sprintf(
		"the edge is in doubt, and has no memory for more than the %d ended ids that it keeps for the copy of backup %s; start or retire that node, or end the fence",
		e.endings.count(), e.plan.Nodes[e.recoverer.copies.unread()[0]].Name)}
}

// mayHaveEnded reports whether this incarnation may have ended an id and kept no ending. Such an id cannot be regained.
func (e *Edge) mayHaveEnded(k book.Key) bool {
	entry, _ := e.book.Find(k)
	_, kept := e.endings.find(endedIDOf(k))
	return e.recovery.Record().ForgotEnds && !kept && !entry.Restored
}

// restateEndings restates some of the first so many endings, from the last, and returns how many are left.
func (rec *recorder) restateEndings(left, room int) int {
	var body []byte
	for left = min(left, rec.endings.count()); left > 0 && len(body) <= room; left-- {
		body = rec.endings.list.At(uint32(left - 1)).appendTo(body)
	}
	if len(body) > 0 {
		rec.note(noteEndings, body)
	}
	return left
}
