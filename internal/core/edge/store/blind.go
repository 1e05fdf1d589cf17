package store

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// keyOfWholeLog is dead if a break has lost no Release that still counts. A tombstone needs no feature version, and to lack it is safe.
func keyOfWholeLog(g lineage.Gap) book.Key { return book.Key{}.OfTails(g.To) }

// NoteReleasesKept takes the news that the log which the last break took has every Release of the minute before.
func (rec *Store) NoteReleasesKept() {
	last := rec.State.Breaks.Gaps.Last()
	k, until := keyOfWholeLog(last), last.To.Add(2*call.DeadTime)
	rec.End(k, until)
	rec.enc.End(k, until)
}

// LastLostRelease returns the latest time of a Release that the breaks of the last minute may have lost, or zero.
func (rec *Store) LastLostRelease() (at unit.Time) {
	for _, g := range rec.State.Breaks.Gaps.Since(rec.clock.Earliest().Add(-call.DeadTime)) {
		if !rec.buried(keyOfWholeLog(g)) {
			at = max(at, cmp.Or(g.Rejoined, g.To))
		}
	}
	return at
}
