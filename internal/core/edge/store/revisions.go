package store

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/work"
)

// Some of a log's own revisions are dated like a tail's. A tombstone tells them apart once their entry has left them.

// Undone reports whether a tail has lost a revision of an id, which is live at another.
func (rec *Store) Undone(k book.Key, named, present call.Revision) bool {
	return rec.State.Breaks.Gaps.Hide(named, present) && !rec.buried(keyOfRevision(k, named))
}

// RememberRevision takes the news that an entry has left a revision. An Extend may name that for as long as the entry lives,
// which has no bound. But a break leaves only as many as its last moment has made, or one for each entry and kept event if the edge was running.
func (rec *Store) RememberRevision(k book.Key, r call.Revision) {
	const lifelong = 10 * 365 * 24 * time.Hour
	if gaps := rec.State.Breaks.Gaps; gaps.Made(r) && !rec.buried(keyOfRevision(k, r)) {
		rec.EndUntil(keyOfRevision(k, r), gaps.Last().To.Add(lifelong))
	}
}

func keyOfRevision(k book.Key, r call.Revision) book.Key { return k.OfLife(r).OfTails(r.Made()) }

// RememberLastRevisions returns the job of doing the same for those that were left just before the log ended.
func (rec *Store) RememberLastRevisions() work.Job {
	left := slices.DeleteFunc(rec.lastRevisions, rec.passed)
	rec.lastRevisions = nil
	return work.Each(left, func(e end) { rec.RememberRevision(e.key, e.revision) })
}

// RememberRunsRevisions returns the job of doing the same for a run that broke while it ran. All of its revisions are dated
// like its tail's, and it knew of no tail as it left them. So only the events tell of them.
func (rec *Store) RememberRunsRevisions() work.Job {
	runs := slices.DeleteFunc(slices.Clone(rec.State.Breaks.Gaps), func(g lineage.Gap) bool { return g.Rejoined == 0 })
	if len(runs) == 0 {
		return work.InOrder()
	}
	return rec.History.Revisions(runs.Made, func(text []byte, was book.Entry) {
		rec.pacer.Spend(work.Lookup)
		k, r := book.KeyOfEntry(text, &was), was.Revised()
		if is, state := rec.Book.Find(k); state == book.Live && r.SameLife(is.Revised()) && r.Before(is.Revised()) {
			rec.RememberRevision(k, r)
		}
	})
}

// replayRevision notes a revision that a replayed entry has left. It keeps only a few of each entry,
// since a flood of changes takes any number ahead of the clock, and every start would have to log them.
func (m *Image) replayRevision(k book.Key, r call.Revision) {
	left := end{k, r}
	if m.passed(left) || r.Made() > m.Watermark.Add(2*call.RevisionGrain) {
		return
	}
	if len(m.lastRevisions) == cap(m.lastRevisions) {
		kept := slices.DeleteFunc(m.lastRevisions, m.passed)
		m.lastRevisions = slices.Grow(kept, len(kept))
	}
	m.lastRevisions = append(m.lastRevisions, left)
}
