package store

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// A reservation that only a tail has held may be admitted again, until all that the tail admitted has expired. One that
// the log has seen end may not. A revision's date cannot always tell them apart: the log and the tail share a
// millisecond, dates repeat, and a lost reservation may be released or admitted again after the break.
// So the end of any reservation that could pass for a tail's leaves a lasting tombstone, which outlives that tail.

// mostLostReleases bounds the lasting tombstones that a run makes for reservations which it has never held, since callers can make those up.
const mostLostReleases = 100_000

// end is that of one reservation.
type end struct {
	key      book.Key
	revision call.Revision
}

// lastEnds has the ends in a replayed log whose revisions are as late as the log's own end.
type lastEnds struct {
	list     []end
	prunedAt unit.Time
}

func (m *Image) passed(e end) bool { return e.revision.Passed() <= m.Watermark }

func (m *Image) replayEnd(k book.Key, e *book.Entry) {
	l := &m.lastEnds
	if l.prunedAt != m.Watermark {
		l.list, l.prunedAt = slices.DeleteFunc(l.list, m.passed), m.Watermark
	}
	if ended := (end{k, e.Revised()}); !m.passed(ended) {
		l.list = append(l.list, ended)
	}
}

// reach is how long after a break its tail's reservations may be live.
func (rec *Store) reach(p *plan.Plan) time.Duration {
	return max(p.MaxTTL+p.Lease, p.EarlierReach(rec.clock.Earliest()))
}

// openGaps lists the gaps whose reservations may not all have expired. A raise of max_ttl keeps none open past its tombstones.
func (rec *Store) openGaps(p *plan.Plan) lineage.Gaps {
	gaps := rec.State.Breaks.Gaps
	if len(gaps) == 0 {
		return nil
	}
	return gaps.Since(rec.clock.Now().Add(-rec.reach(p))).Remembered(rec.clock.Now())
}

func (m *Image) buried(k book.Key) bool {
	_, state := m.Book.Find(k)
	return state == book.Dead
}

// bury leaves a lasting tombstone, and returns its time. That is rounded up, so that it shares a row of the book with others.
func (rec *Store) bury(k book.Key, p *plan.Plan) unit.Time {
	reach := rec.reach(p)
	until, grain := max(rec.clock.Now(), rec.State.Breaks.Gaps.Last().To).Add(reach), unit.Time(reach/8)
	until += grain - until%grain
	rec.EndUntil(k, until)
	if gaps, changed := rec.State.Breaks.Gaps.Forgetting(until); changed && !rec.trial.underWay {
		rec.State.Breaks.Gaps = gaps
		rec.SaveState()
	}
	return until
}

// OnlyInTail reports whether a revision of an id is of a reservation that a tail has lost, and that may be admitted again.
func (rec *Store) OnlyInTail(k book.Key, r call.Revision, p *plan.Plan) bool {
	open := rec.openGaps(p)
	released := func(g lineage.Gap) bool { return rec.buried(k.OfTails(g.To)) }
	return open.Made(r) && rec.State.Breaks.Gaps.Admitted(r) &&
		!rec.buried(k.OfLife(r)) && !slices.ContainsFunc(open.Since(r.Made()-1), released)
}

// RememberEnd takes the news that a live entry is ending. It returns the time of the lasting tombstone that this leaves, or zero.
func (rec *Store) RememberEnd(k book.Key, e *book.Entry, p *plan.Plan) (until unit.Time) {
	if rec.State.Breaks.Gaps.CouldClaim(e.Revised(), e.Began) {
		until = rec.bury(k.OfLife(e.Revised()), p)
	}
	return until
}

// RememberLastEnds returns the job of doing the same for what ended just before the log did, when nothing told of a break to come.
func (rec *Store) RememberLastEnds(p *plan.Plan) work.Job {
	ends := rec.lastEnds.list
	rec.lastEnds = lastEnds{}
	return work.Each(ends, func(e end) {
		if rec.OnlyInTail(e.key, e.revision, p) {
			rec.bury(e.key.OfLife(e.revision), p)
		}
	})
}

// RememberRelease takes the news of a Release that has found no reservation to end, and so may be meant for a lost one.
// If it names no revision, it is taken for a repeat unless the id is unknown. It returns as RememberEnd does.
func (rec *Store) RememberRelease(k book.Key, of unit.Tenant, named call.Revision, found book.State, p *plan.Plan) (until unit.Time) {
	const cost = 256 // A tombstone counts as about this many bytes.
	gaps := rec.State.Breaks.Gaps
	switch {
	case len(rec.openGaps(p)) == 0:
		return 0
	case named != 0 && gaps.Admitted(named):
		k = k.OfLife(named)
	case named == 0 && (found == book.Unknown || rec.DeadByName(k)):
		k = k.OfTails(gaps.Last().To)
	default:
		return 0
	}
	switch all := everyID(of).OfTails(gaps.Last().To); {
	case rec.trial.underWay: // Wherever it is remembered, it bars the same.
		return rec.bury(k, p)
	case rec.lostReleases.Fit(of, 1, min(mostLostReleases, rec.Room/16/cost), p.HasTenants()):
		rec.lostReleases.Add(of, 1)
		return rec.bury(k, p)
	case rec.buried(all):
		rec.addOverflow(k)
		return 0
	default:
		rec.beginOverflow(all)
		rec.addOverflow(k)
		return rec.bury(all, p)
	}
}

// keyOfNamedEnd is dead beside an id that only Releases with a revision have ended.
func keyOfNamedEnd(k book.Key) book.Key { return k.OfTails(0) }

// RememberNamedEnd takes the news that such a Release leaves an id dead. That says nothing of a later holder which a tail has lost.
func (rec *Store) RememberNamedEnd(k book.Key, p *plan.Plan) (buried bool) {
	if buried = len(rec.openGaps(p)) > 0; buried {
		rec.EndID(keyOfNamedEnd(k))
	}
	return buried
}

// DeadByName reports whether an id is dead for no other reason.
func (rec *Store) DeadByName(k book.Key) bool { return rec.buried(k) && rec.buried(keyOfNamedEnd(k)) }

// BeganSinceBreak reports whether a revision that is not live is of a reservation that this log has admitted since its last break.
// One that is dated in a tail may be a replaced machine's, unless the log has its end.
func (rec *Store) BeganSinceBreak(k book.Key, r call.Revision) bool {
	gaps := rec.State.Breaks.Gaps
	return gaps.Precede(r) && (!gaps.Admitted(r) || rec.buried(k.OfLife(r)))
}

// RegainNothing takes the news of a break whose tail cannot be told from what the log has seen end.
func (rec *Store) RegainNothing(p *plan.Plan) {
	to := rec.State.Breaks.Gaps.Last().To
	rec.bury(everyID(unit.DefaultTenant).OfTails(to), p)
	for _, t := range p.Tenants {
		rec.bury(everyID(t.ID).OfTails(to), p)
	}
}

// everyID stands for all of a tenant's ids, and is released in place of those that there is no room to remember. No id is empty.
func everyID(of unit.Tenant) book.Key { return book.KeyIn(of, "") }

// MayRegain is OnlyInTail for a tenant's request, which is also refused if its Release may have gone unrecorded.
func (rec *Store) MayRegain(k book.Key, of unit.Tenant, r call.Revision, p *plan.Plan) bool {
	unrecorded := func(g lineage.Gap) bool {
		all := everyID(of).OfTails(g.To)
		return rec.buried(all) && (rec.overflow.mayHave(all, k.OfLife(r)) || rec.overflow.mayHave(all, k.OfTails(g.To)))
	}
	return rec.OnlyInTail(k, r, p) && !slices.ContainsFunc(rec.openGaps(p).Since(r.Made()-1), unrecorded)
}
