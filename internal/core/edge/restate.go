package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file restates an image into its log, for a compaction.

func (rec *recorder) restateEntry(text []byte, entry book.Entry) {
	rec.enc.Put(text, entry, rec.spendOn(rec.routes.byNumber[entry.Route].Names))
}

// restateEvents restates some of the events before one, the newest first, and returns the oldest that it reached.
func (rec *recorder) restateEvents(before uint64, room int) uint64 {
	before = min(before, rec.history.next)
	for end := rec.log.Pending() + room; before > rec.history.first && rec.log.Pending() <= end; {
		before--
		rec.history.restate(&rec.enc, before)
	}
	return before
}

func (rec *recorder) restateTombstone(k book.Key, until unit.Time) { rec.enc.End(k, until) }

// remainder is what the log lacks from its latest base on.
type remainder struct {
	keys []book.Key // These are of live entries and of tombstones.
}

// lackedBy lists what this image has, and a replay of a part of its log has not.
func (m *image) lackedBy(part *image) *remainder {
	r := new(remainder)
	dead := work.Scanning(m.book.ScanDead, func(k book.Key, until unit.Time) {
		forgotten := until != undated && until <= m.watermark && !m.redating
		if stated, isDead := part.book.DeadUntil(k); !forgotten && (!isDead || stated < until) {
			r.keys = append(r.keys, k)
		}
	})
	for done := false; !done; {
		done = dead()
	}
	m.each(func(k book.Key, _ []byte, _ book.Entry) {
		if _, state := part.book.Find(k); state != book.Live {
			r.keys = append(r.keys, k)
		}
	})
	return r
}

// restateRemainder restates about so many bytes of it as they are now, and reports whether they were the last.
func (rec *recorder) restateRemainder(r *remainder, room int) (done bool) {
	end := rec.log.Pending() + room
	for looks := room/book.EndBytes + 1; len(r.keys) > 0 && looks > 0 && rec.log.Pending() <= end; looks-- {
		last := len(r.keys) - 1
		rec.book.RestateKey(r.keys[last], rec.restateEntry, rec.enc.End)
		r.keys = r.keys[:last]
	}
	return len(r.keys) == 0
}
