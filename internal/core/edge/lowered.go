package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/work"
)

// A reservation that was modified in doubt may lapse before a copy with its extension is read. Only the event of that lapse
// still has its terms. It keeps them if the fence of its old ones covers them. See journal/bug-a-late-copy-undid-a-modify.md.

// keepingLowerRates follows a job that takes entries with a pass over the book's own events, if any of those had lapsed here.
func (m *merger) keepingLowerRates(taking work.Job) work.Job {
	var lowering work.Job
	return func() bool {
		if lowering != nil {
			return lowering()
		}
		done := taking()
		if done && m.tookOverdue {
			lowering = m.readEnds(&m.e.history, func(k book.Key, end endEvent) { m.keepLowerRate(m.e.image, k, end) })
		}
		return done && lowering == nil
	}
}

// keepLowerRate gives a restored entry the later and lower rate at which it lapsed in a history that lacked its extension.
func (m *merger) keepLowerRate(history *image, k book.Key, end endEvent) {
	e := m.e
	own, state := e.book.Find(k)
	if end.kind != call.Expired || state != book.Live || !own.Restored || !outlasts(&own, &end.Entry) || !own.Revised().Before(end.Revised()) {
		return
	}
	if lower := e.versionOf(k, e.book.Text(k), own); end.within(&lower) && m.loweredSince(history, k, &end, own.Stamp) {
		lower.Rate, lower.Revision, lower.Asked = end.Rate, end.Revision, 0
		m.replace(k, end.text, lower.Entry, &own)
	}
}

// loweredSince reports whether a history's lapsed terms were set in doubt, and by no earlier incarnation than the one that made a change.
// A later revision does not show that, since an Extend confirms the restored terms and keeps their revision.
func (m *merger) loweredSince(history *image, k book.Key, end *endEvent, change lineage.Stamp) bool {
	_, carried := history.endings.find(carriedIDOf(k, &end.Entry))
	return carried && !lineage.DatedAfter(m.both.Mark(change).Incarnation, end.Revised().Passed())
}
