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
	rec.enc.Tombstone(k, until, rec.Book.BarOf(k))
}

// RecordWish logs that a live entry has another sequence or wish. Callers see no change, so it gets no event.
func (rec *Store) RecordWish(k book.Key) {
	rec.pacer.Spend(work.Change / 2)
	rec.Book.RestateKey(k, rec.RestateEntry, rec.RestateTombstone)
}
