package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/work"
)

// This file ends a restored reservation that turns out to have ended in an earlier incarnation.
// See journal/bug-late-merge-calls-releases-dropped.md.

// endLate leaves the id only a lapsed one, whatever the kind of end, since it may have been admitted again after that.
func (e *Edge) endLate(k book.Key, entry book.Entry, kind call.EventKind) {
	until := e.deadUntil()
	e.remove(k, entry, kind, until)
	if kind == call.Released {
		e.allowRegain(k)
	}
	if kind != call.Dropped {
		e.End(lapsedKey(k), until)
		e.records.restateTombstone(lapsedKey(k), until)
	}
}

// readTheirEnds is the job of finding the copy's last events of the restored reservations.
func (m *merger) readTheirEnds() work.Job {
	events := &m.theirs.history
	if m.e.restored.count == 0 {
		return func() bool { return true }
	}
	return work.Count(int(events.next-events.first), func(i int) {
		m.e.pacer.Spend(work.Glance)
		v, _, text, theirs := events.at(events.first + uint64(i))
		if !v.kind.Ends() {
			return
		}
		m.e.pacer.Spend(work.Lookup)
		id, _, _ := book.Split(text, &theirs)
		k := book.KeyOf(string(id))
		ours, state := m.e.book.Find(k)
		extendedSince := v.kind == call.Expired && theirs.Expires < ours.Expires
		if state == book.Live && ours.Restored && ours.Revised().SameLife(theirs.Revised()) && !extendedSince {
			m.theirEnds[k] = v.kind
		}
	})
}

// kindOfEnd says how an entry that the copy overrules has ended. An expiry never moves back, so with no event and
// no operator's word, one that was not yet due can only have been released.
func (m *merger) kindOfEnd(k book.Key, ours *book.Entry) call.EventKind {
	switch kind, found := m.theirEnds[k]; {
	case found:
		return kind
	case m.underWord(ours):
		return call.Dropped
	case ours.Expires <= m.theirs.watermark:
		return call.Expired
	}
	return call.Released
}

// underWord reports whether an operator has said that such an entry is not in use.
func (m *merger) underWord(ours *book.Entry) bool {
	return m.theirWord.Settles(m.both.Mark(ours.Stamp).Incarnation) || m.forfeited(m.e.routeOf(ours), ours.Stamp)
}
