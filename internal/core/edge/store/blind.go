package store

import (
	"cmp"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// keyOfPowerLoss is dead if a break was no more than that. A tombstone needs no feature version, and to lack it is safe.
func keyOfPowerLoss(g lineage.Gap) book.Key { return book.Key{}.OfTails(g.To) }

// NotePowerLoss takes the news that nothing but a loss of power speaks against the log that the last break took.
func (rec *Store) NotePowerLoss() {
	last := rec.State.Breaks.Gaps.Last()
	k, until := keyOfPowerLoss(last), last.To.Add(2*call.DeadTime)
	rec.End(k, until)
	rec.enc.End(k, until)
}

// LastLostRelease returns the latest time of a Release that the breaks of the last minute may have lost, or zero.
func (rec *Store) LastLostRelease() (at unit.Time) {
	for _, g := range rec.State.Breaks.Gaps.Since(rec.clock.Earliest().Add(-call.DeadTime)) {
		if !rec.buried(keyOfPowerLoss(g)) {
			at = max(at, cmp.Or(g.Rejoined, g.To))
		}
	}
	return at
}
