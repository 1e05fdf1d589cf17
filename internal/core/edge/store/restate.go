package store

import (
	"headroom/internal/core/book"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file restates an image into its log, for a compaction.

func (rec *Store) RestateEntry(text []byte, entry book.Entry) {
	entry.Covered = entry.Covered && rec.State.Breaks.Apart
	rec.enc.Put(text, entry, rec.spendOn(rec.Routes.ByNumber[entry.Route].Names))
}

// RestateEvents restates some of the events before one, the newest first, and returns the oldest that it reached.
func (rec *Store) RestateEvents(before uint64, room int) uint64 {
	before = min(before, rec.History.Next)
	for end := rec.log.Pending() + room; before > rec.History.First && rec.log.Pending() <= end; {
		before--
		rec.History.Restate(&rec.enc, before)
	}
	return before
}

// Remainder is what the log lacks from its latest base on.
type Remainder struct {
	keys []book.Key // These are of live entries and of tombstones.
}

// LackedBy lists what this image has, and a replay of a part of its log has not.
func (m *Image) LackedBy(part *Image) *Remainder {
	r := new(Remainder)
	dead := work.Scanning(m.Book.ScanDead, func(k book.Key, until unit.Time) {
		forgotten := until != Undated && until <= m.Watermark && !m.redating
		if stated, isDead := part.Book.DeadUntil(k); !forgotten && (!isDead || stated < until) {
			r.keys = append(r.keys, k)
		}
	})
	for done := false; !done; {
		done = dead()
	}
	m.Each(func(k book.Key, _ []byte, _ book.Entry) {
		if _, state := part.Book.Find(k); state != book.Live {
			r.keys = append(r.keys, k)
		}
	})
	return r
}

// RestateRemainder restates about so many bytes of it as they are now, and reports whether they were the last.
func (rec *Store) RestateRemainder(r *Remainder, room int) (done bool) {
	end := rec.log.Pending() + room
	for looks := room/book.EndBytes + 1; len(r.keys) > 0 && looks > 0 && rec.log.Pending() <= end; looks-- {
		last := len(r.keys) - 1
		rec.Book.RestateKey(r.keys[last], rec.RestateEntry, rec.RestateTombstone)
		r.keys = r.keys[:last]
	}
	return len(r.keys) == 0
}
