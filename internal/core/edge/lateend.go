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

// endEvent is the end of a reservation, with the terms that it then had.
type endEvent struct {
	version
	kind call.EventKind
}

// readEnds is the job of visiting the ends among a history's present events, as far as it still keeps them.
func (m *merger) readEnds(events *history, visit func(book.Key, endEvent)) work.Job {
	first := events.first
	return work.Count(int(events.next-first), func(i int) {
		m.e.pacer.Spend(work.Glance)
		number := first + uint64(i)
		if number < events.first {
			return
		}
		v, names, text, entry := events.at(number)
		if !v.kind.Ends() {
			return
		}
		m.e.pacer.Spend(work.Lookup)
		id, _, _ := book.Split(text, &entry)
		visit(book.KeyOf(string(id)), endEvent{version{Entry: entry, text: text, route: names}, v.kind})
	})
}

// readTheirEnds is the job of finding the copy's last events of the restored reservations.
func (m *merger) readTheirEnds() work.Job {
	if m.e.restored.count == 0 {
		return func() bool { return true }
	}
	return m.readEnds(&m.theirs.history, func(k book.Key, end endEvent) {
		switch ours, state := m.e.book.Find(k); {
		case state != book.Live, !ours.Restored, !ours.Revised().SameLife(end.Revised()):
		case end.kind == call.Expired && end.Expires < ours.Expires:
			m.keepLowerRate(m.theirs, k, end)
		default:
			m.theirEnds[k] = end
		}
	})
}

// takeLastTerms gives an entry that is about to end any later terms that the copy's event of that end has, with an event of its own.
func (m *merger) takeLastTerms(k book.Key, ours book.Entry) book.Entry {
	end, found := m.theirEnds[k]
	if !found || !ours.Revised().Before(end.Revised()) {
		return ours
	}
	c := m.e.choiceFrom(k, ours)
	c.entry, c.text, c.route = end.Entry, append(c.text[:0], end.text...), m.e.router.restoredRoute(end.route)
	c.entry.Restored, c.entry.Stamp = true, ours.Stamp
	m.e.rewrite(k, c, &holding{}, ours, call.Changed)
	return c.entry
}

// kindOfEnd says how an entry that the copy overrules has ended. An expiry never moves back, so with no event and
// no operator's word, one that was not yet due can only have been released.
func (m *merger) kindOfEnd(k book.Key, ours *book.Entry) call.EventKind {
	switch end, found := m.theirEnds[k]; {
	case found:
		return end.kind
	case m.underWord(ours):
		return call.Dropped
	case ours.Expires <= m.theirs.watermark:
		return call.Expired
	}
	return call.Released
}

// underWord reports whether an operator has said that such an entry is not in use.
func (m *merger) underWord(ours *book.Entry) bool {
	return m.theirWord.Settles(m.both.Mark(ours.Stamp).Incarnation) || m.forfeited(m.e.routeOf(ours).routeNames, ours.Stamp)
}
