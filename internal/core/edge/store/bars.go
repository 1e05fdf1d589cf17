package store

import (
	"headroom/internal/core/book"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Each record of a tombstone states its bar, so whichever a compaction keeps is enough.

// SetBar gives a dead id's tombstone another bar, or none.
func (rec *Store) SetBar(k book.Key, bar book.Bar) {
	if until, dead := rec.Book.DeadUntil(k); dead && bar != rec.Book.BarOf(k) {
		rec.pacer.Spend(work.Lookup)
		rec.Book.SetBar(k, bar)
		rec.RestateTombstone(k, until)
	}
}

// RestateTombstone logs one as it now is.
func (rec *Store) RestateTombstone(k book.Key, until unit.Time) {
	if !rec.trial.underWay {
		rec.enc.Tombstone(k, until, rec.Book.BarOf(k))
	}
}

// RecordEntry logs a live entry after a change that callers do not see, and which so gets no event.
func (rec *Store) RecordEntry(k book.Key) {
	if !rec.trial.underWay {
		rec.pacer.Spend(work.Change / 2)
		rec.Book.RestateKey(k, rec.RestateEntry, rec.RestateTombstone)
	}
}
