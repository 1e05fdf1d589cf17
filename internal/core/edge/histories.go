package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// merger restores a backup's copy into the book. The two are histories of one edge that may have
// parted, and for each id the later change decides:
//
//   - Of two live entries, the one with the later stamp stands.
//   - An entry that only one history holds has ended, if the other reflects its stamp.
//   - An id that has ended counts as changed at the last point of its history.
//
// No id depends on another, so requests may be decided between any two. See journal/ordered-histories.md.
type merger struct {
	e      *Edge
	theirs *image

	ours, their, both lineage.Index // A copy that is not whole reflects nothing, since any id may be missing from it.
	ourLatest         unit.Mark
	unannounced       bool // An entry has been taken since the stream of events was last broken.
	answering         bool // This incarnation may have ended ids itself, and no copy is later than that.
}

// mergeJob returns the work of a merge.
func (e *Edge) mergeJob(theirs *image) work.Job {
	own := e.recovery.Record().Lineage
	m := &merger{
		e: e, theirs: theirs, ours: own.Index(), both: slices.Concat(own, theirs.replayed.Lineage).Index(),
		ourLatest: own.Latest(), answering: e.recovery.Stage() != recovery.Restoring,
	}
	if theirs.whole {
		m.their = theirs.replayed.Lineage.Index()
	}
	e.recovery.Learn(theirs.replayed)
	if theirs.state.Plan.After(e.state.Plan) {
		e.state.Plan = theirs.state.Plan
		e.records.saveState()
		e.router.rebind(e.plan, e.state.Plan)
	}
	return work.InOrder(
		scanning(e.book.Scan, m.weighOurs),
		m.announcing(scanning(theirs.book.Scan, m.weighTheirs)),
		scanning(theirs.book.ScanDead, func(k book.Key, _ unit.Time) { m.doubtEnded(k) }),
		func() bool { e.planMoves(); return true },
	)
}

// announcing breaks the stream of events after each piece of a job that has taken entries, since those have no event.
func (m *merger) announcing(job work.Job) work.Job {
	return func() bool {
		done := job()
		if m.unannounced {
			m.unannounced = false
			m.e.records.breakStream()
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

// weighOurs ends an entry of the book that the copy has seen end.
func (m *merger) weighOurs(k book.Key, _ []byte, entry book.Entry) {
	_, state := m.theirs.book.Find(k)
	if !entry.Restored || state == book.Live {
		return
	}
	endedLater := state == book.Dead && !lineage.Before(m.theirs.replayed.Lineage.Head(), m.both.Mark(entry.Stamp))
	if endedLater || m.their.Reflects(entry.Stamp) {
		m.e.end(k, entry, call.Dropped, m.e.deadUntil())
		m.doubtEnded(k)
	}
}

// weighTheirs takes an entry of the copy, unless the book knows of a later change.
func (m *merger) weighTheirs(k book.Key, text []byte, entry book.Entry) {
	e, changed := m.e, m.both.Mark(entry.Stamp)
	own, state := e.book.Find(k)
	switch {
	case m.ours.Reflects(entry.Stamp):
		return
	case state == book.Live && (!own.Restored || !lineage.Before(m.both.Mark(own.Stamp), changed)):
		return
	case state == book.Dead && (m.answering || !lineage.Before(m.ourLatest, changed)):
		return
	}
	entry.Route, entry.Restored = e.routes.file(e.router.restoredRoute(m.theirs.routes.byNumber[entry.Route])).number, true
	e.enlist(text, &entry)
	if state == book.Live {
		e.delist(k, &holding{}, &own)
	}
	e.book.PutBytes(k, text, entry)
	e.records.restateEntry(text, entry)
	m.unannounced = true
}

// doubtEnded keeps an id dead that another history has ended, and marks it as lapsed too. It cannot be called
// dead for certain, since an incarnation that lacked that history may have admitted it again.
func (m *merger) doubtEnded(k book.Key) {
	for _, key := range [...]book.Key{k, lapsedKey(k)} {
		if _, state := m.e.book.Find(key); state != book.Live {
			m.e.endID(key)
		}
	}
}
