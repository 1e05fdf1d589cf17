package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// merger restores a backup's copy into the book. The two are histories of one edge that may have
// parted, and for each id the later change decides:
//
//   - Of two live entries, the one with the later stamp stands. If it only carried its expiry over, it takes the other's extension.
//   - An entry has ended if the other history has the id ended at or after its stamp.
//   - So has one that the other history lacks, if that reflects its stamp or has an operator's word about it.
//   - That goes for one that is overdue too, unless the other history has it live or overdue as well.
//
// Everything that a merge takes keeps its stamp, so the book is the same in whichever order copies come, and however late.
// No id depends on another, so requests may be decided between any two. See journal/ordered-histories.md.
type merger struct {
	e      *Edge
	theirs *image

	ours, their, both lineage.Index // A copy that is not whole reflects nothing, since any id may be missing from it.
	theirWord         lineage.Word
	liveInTheirs      map[endedID]bool      // Of the ids that the book has endings for, the copy has these live, and not as a holder that has ended.
	theirEnds         map[book.Key]endEvent // The copy's events end these entries of the book.
	unannounced       bool                  // An entry has been taken since the stream of events was last broken.
	tookOverdue       bool                  // It has taken a reservation that had lapsed here.
}

// mergeJob returns the work of a merge.
func (e *Edge) mergeJob(theirs *image) work.Job {
	own := e.recovery.Record().Lineage
	m := &merger{e: e, theirs: theirs, ours: own.Index(), both: slices.Concat(own, theirs.replayed.Lineage).Index(), liveInTheirs: map[endedID]bool{}, theirEnds: map[book.Key]endEvent{}}
	if theirs.whole {
		m.their, m.theirWord = theirs.replayed.Lineage.Index(), theirs.replayed.Word
	}
	e.recovery.Learn(theirs.replayed)
	e.hearLinkStates(theirs.links)
	for _, w := range theirs.state.Witnessed { // A copy's bar may be an old one, and would pass for this disk's own.
		e.bearWitness(witness{Group: w.Group, Last: w.Last})
	}
	if theirs.state.Plan.After(e.state.Plan) {
		e.state.Plan = theirs.state.Plan
		e.records.saveState()
		e.router.rebind(e.plan, e.state.Plan)
	}
	var ourEndings work.Job
	return work.InOrder(
		m.announcing(m.readTheirEnds()),
		scanning(e.book.Scan, m.weighOurs),
		func() bool { ourEndings = work.Count(e.endings.count(), m.weighOurEnding); return true }, // Any later one may be of an entry that the copy brings.
		m.announcing(m.keepingLowerRates(scanning(theirs.book.Scan, m.weighTheirs))),
		func() bool { return ourEndings() },
		work.Count(theirs.endings.count(), func(i int) { m.weighTheirEnding(*theirs.endings.list.At(uint32(i))) }),
		m.recallTheirLastTerms(),
		scanning(theirs.book.ScanDead, m.takeTombstone),
		func() bool { e.planMoves(); return true },
	)
}

// announcing breaks the stream of events after each piece of a job that has taken entries, since those have no event.
func (m *merger) announcing(job work.Job) work.Job {
	return func() bool {
		done := job()
		if m.unannounced {
			m.unannounced = false
			m.e.records.breakStream(m.e.history.next)
		}
		return done
	}
}

// scanning is the job of one of the book's scans.
func scanning[V any](scan func(cursor uint64, most int, visit V) uint64, visit V) work.Job {
	const piece = 8
	var cursor uint64
	return func() bool {
		cursor = scan(cursor, piece, visit)
		return cursor == 0
	}
}

// endedSince reports whether a history has an id ended at or after a change.
func (m *merger) endedSince(history *image, id endedID, change lineage.Stamp) bool {
	m.e.pacer.Spend(work.Lookup)
	at, found := history.endings.find(id)
	return found && !m.before(at, change)
}

// hasEnded reports whether a history has ended an entry's id since its last change, or that reservation alone.
func (m *merger) hasEnded(history *image, k book.Key, entry *book.Entry) bool {
	return m.endedSince(history, endedIDOf(k), entry.Stamp) || m.endedSince(history, holderIDOf(k, entry.Revised()), entry.Stamp)
}

func (m *merger) before(a, b lineage.Stamp) bool {
	return lineage.Before(m.both.Mark(a), m.both.Mark(b))
}

// theirEnd is the last point of the copy at which all its tombstones hold.
func (m *merger) theirEnd() lineage.Stamp {
	return lineage.StampAt(m.theirs.replayed.CommonUpTo(m.theirs.replayed.Lineage.Head()))
}

// forfeited reports whether an operator has freed the quota that a change was made from.
func (m *merger) forfeited(r *routeNames, change lineage.Stamp) bool {
	word, links := m.e.recovery.Record().Word, m.e.plan.Links
	return len(word.Forfeits) > 0 && slices.ContainsFunc(r.links, func(l unit.LinkID) bool {
		return int(l) < len(links) && word.Forfeited(links[l].Steward, m.both.Mark(change))
	})
}

// weighOurs ends an entry of the book that the copy has seen end. Unless only an operator's word ends it,
// the entry leaves no bar to a regain, which is judged as if the copy had come first.
func (m *merger) weighOurs(k book.Key, _ []byte, entry book.Entry) {
	m.takeEndingOfLive(k, &entry)
	if !entry.Restored || !m.overruled(k, &entry) {
		return
	}
	seenToEnd := (m.their.Reflects(entry.Stamp) || m.hasEnded(m.theirs, k, &entry)) && !m.forfeited(m.e.routeOf(&entry).routeNames, entry.Stamp)
	kind := m.kindOfEnd(k, &entry)
	m.e.endLate(k, m.takeLastTerms(k, entry), kind)
	if seenToEnd {
		m.e.allowRegain(lapsedKey(k))
	}
}

// takeEndingOfLive takes what the copy knows of the end of an id that the book has live. Afterwards the book may lack it for no other reason.
func (m *merger) takeEndingOfLive(k book.Key, ours *book.Entry) {
	end, found := m.theirs.endings.get(endedIDOf(k))
	theirs, state := m.theirs.book.Find(k)
	if found && state != book.Live && m.theirs.endings.holderEnded(k, ours.Revised()) && confirms(m.e.image, m.ours, end) {
		end = end.asConfirmed() // Any holder that the copy has overdue is another, which the book lacks.
	}
	if found && (state != book.Live || m.before(end.stamp(), theirs.Stamp)) { // Otherwise it would end the copy's own entry.
		m.takeEnding(end, endedSurely)
	}
	restored, carried := m.e.carriedFrom(k, ours)
	if due := (ending{endedIDOf(k), restored}); carried && !ours.Restored && state != book.Live && confirms(m.theirs, m.their, due) {
		m.takeEnding(due.asConfirmed(), endedSurely)
	}
}

func (m *merger) overruled(k book.Key, ours *book.Entry) bool {
	switch theirs, state := m.theirs.book.Find(k); {
	case state == book.Live: // The two are weighed later, unless each history has ended the other's.
		return m.theirs.endings.holderEnded(k, ours.Revised()) && m.hasEnded(m.theirs, k, ours) && m.hasEnded(m.e.image, k, &theirs)
	case state == book.Dead && !m.theirs.endings.unsure(k) && !m.before(m.theirEnd(), ours.Stamp), m.hasEnded(m.theirs, k, ours):
		return true
	}
	return m.their.Reflects(ours.Stamp) && !m.lapsedWithout(m.theirs, k, m.e.versionOf(k, nil, *ours)) || m.underWord(ours)
}

func (m *merger) weighTheirs(k book.Key, text []byte, entry book.Entry) {
	if _, found := m.e.endings.find(endedIDOf(k)); found && !m.e.endings.holderEnded(k, entry.Revised()) {
		m.liveInTheirs[endedIDOf(k)] = true
	}
	m.weigh(k, m.theirs.versionOf(k, text, entry))
}

// weigh takes another history's entry, unless the book knows of a later change.
func (m *merger) weigh(k book.Key, theirs version) {
	e, entry := m.e, theirs.Entry
	own, state := e.book.Find(k)
	known := m.ours.Reflects(entry.Stamp)
	switch {
	case state == book.Live && (!own.Restored || known || !m.before(own.Stamp, entry.Stamp)):
		m.takeExtension(k, own, theirs)
		return
	case known && !m.lapsedWithout(e.image, k, theirs):
		return
	case state == book.Dead, m.hasEnded(e.image, k, &entry): // The tombstone is this incarnation's own.
		return
	case e.recovery.Record().Word.Settles(m.both.Mark(entry.Stamp).Incarnation):
		m.keepDead(k, e.deadUntil())
		return
	case m.forfeited(theirs.route, entry.Stamp):
		if state == book.Live { // Its older terms were elsewhere, but it had moved onto the steward's links.
			e.end(k, own, call.Dropped, e.deadUntil())
		}
		m.keepDead(k, e.deadUntil())
		m.takeEnding(ending{endedIDOf(k), entry.Stamp}, endedSurely)
		return
	}
	entry.Route, entry.Restored = e.routes.file(e.router.restoredRoute(theirs.route)).number, true
	if _, overdue := e.endings.overdueAt(k, entry.Revised()); overdue {
		m.tookOverdue = true
	}
	if state != book.Live {
		m.replace(k, theirs.text, entry, nil)
		return
	}
	loser := e.versionOf(k, slices.Clone(e.book.Text(k)), own)
	m.replace(k, theirs.text, entry, &own)
	if theirs.carried {
		m.takeEnding(ending{carriedIDOf(k, &entry), theirs.expirySet}, endedSurely)
		m.takeExtension(k, entry, loser)
	}
}

// replace puts a restored entry in place of another, if there is one. It makes no event.
func (m *merger) replace(k book.Key, text []byte, entry book.Entry, old *book.Entry) {
	e := m.e
	e.enlist(text, &entry)
	if old != nil {
		e.delist(k, &holding{}, old)
	}
	e.book.PutBytes(k, text, entry)
	e.records.restateEntry(text, entry)
	m.unannounced = true
}

// confirms reports whether a history that lacks an id has seen it end for certain, although an ending may call it only overdue.
// An ending of its own speaks against that even from an earlier stamp, which is where a carried expiry leaves one.
func confirms(history *image, runs lineage.Index, end ending) bool {
	own, found := history.endings.get(end.id)
	return runs.Reflects(end.stamp()) && (!found || own.confirmed())
}

func (m *merger) weighOurEnding(place int) {
	m.e.pacer.Spend(work.Lookup)
	if place >= m.e.endings.count() { // The doubt has ended.
		return
	}
	if end := *m.e.endings.list.At(uint32(place)); !m.liveInTheirs[end.id] && confirms(m.theirs, m.their, end) {
		m.takeEnding(end.asConfirmed(), endedSurely)
	}
}

// weighTheirEnding relies on weighOurs to have taken those of the ids that the book had live.
func (m *merger) weighTheirEnding(end ending) {
	m.e.pacer.Spend(work.Lookup)
	if confirms(m.e.image, m.ours, end) {
		end = end.asConfirmed()
	}
	m.takeEnding(end, endedSurely)
}

// recallTheirLastTerms is the job of keeping the terms on which the copy saw a carried expiry pass. It follows the copy's endings, which mark those.
func (m *merger) recallTheirLastTerms() work.Job {
	if m.theirs.endings.count() == 0 {
		return func() bool { return true }
	}
	return m.readEnds(&m.theirs.history, func(k book.Key, end endEvent) {
		known, kept := m.e.lastTerms[holderIDOf(k, end.Revised())]
		if end.kind == call.Expired && (!kept || known.revision.Before(end.Revised())) {
			m.e.keepLastTerms(k, end.text, &end.Entry, end.route)
		}
	})
}

// takeEnding keeps an ending if it says more than the book's.
func (m *merger) takeEnding(end ending, c claim) {
	if own, _ := m.e.endings.get(end.id); !m.endedSince(m.e.image, end.id, end.stamp()) || end != own && end == own.asConfirmed() {
		m.e.records.recordEnding(end, c)
	}
}

// takeTombstone takes an id that the copy has ended, for what is left of its minute.
func (m *merger) takeTombstone(k book.Key, until unit.Time) {
	switch {
	case isLapsedKey(k):
	case m.theirs.endings.unsure(k):
		k = overdueKey(k)
	case m.theirs.whole:
		m.takeEnding(ending{endedIDOf(k), m.theirEnd()}, endedBefore)
	default:
		m.takeEnding(ending{endedIDOf(k), m.theirEnd()}, endedSurely)
	}
	if until == undated || m.theirs.mayBeMisdated(until) {
		until = m.e.deadUntil()
	}
	m.keepDead(k, until)
}

// keepDead keeps an id from a delayed Reserve, but only as a lapsed one: an incarnation that lacked the
// copy's history may have admitted it again.
func (m *merger) keepDead(k book.Key, until unit.Time) {
	e := m.e
	if _, state := e.book.Find(k); state != book.Live && (until == undated || until > e.clock.Earliest()) {
		lapsed := lapsedKey(k)
		if k == overdueKey(k) { // Its holder may still regain it.
			lapsed = k
		}
		e.End(lapsed, until)
		e.records.restateTombstone(lapsed, until)
	}
}
