package edge

import (
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// This file takes over a doubt from a log of format 3, which has no endings.

// migrateDoubt makes endings of such a log's tombstones, and reports whether there are any to log.
func (m *image) migrateDoubt() bool {
	if m.replayed == nil || !m.replayed.LacksEndings() {
		return false
	}
	if settled := m.replayed.SettleOldDoubt(m.watermark); settled {
		return false
	}
	end := lineage.StampAt(m.replayed.Lineage.Head())
	scan := scanning(m.book.ScanDead, func(k book.Key, _ unit.Time) {
		if !isLapsedKey(k) {
			m.endings.put(ending{endedIDOf(k), end})
		}
	})
	for done := false; !done; {
		done = scan()
	}
	return m.endings.count() > 0
}

// logEndings puts them all into the next frame, which is the first of the new format.
func (rec *recorder) logEndings() {
	for left := math.MaxInt; left > 0; {
		left = rec.restateEndings(left, compactionSlice)
	}
}
