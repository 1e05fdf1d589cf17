package edge

import (
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// This file takes over a doubt from a log of format 3, which has no endings.

// twinKey is where format 3 marked an id as lapsed. A tombstone from an earlier incarnation went under both keys, and each is the other's twin.
func twinKey(k book.Key) book.Key { return book.Key{k[0], ^k[1]} }

// oldEnds counts how often the replay of such a log has ended a key that the book had already. Whatever
// wrote a pair of twins counts for both, and a release for only one.
type oldEnds map[book.Key]int

// countOldEnd is called before a key is ended.
func (m *image) countOldEnd(k book.Key) {
	if m.oldEnds == nil || m.replayed == nil || !m.replayed.LacksEndings() {
		return
	}
	if _, state := m.book.Find(k); state == book.Unknown {
		delete(m.oldEnds, k)
	} else {
		m.oldEnds[k]++
	}
}

// migrateDoubt makes endings of such a log's tombstones. It reports whether there are any to log, and which tombstones
// were an earlier incarnation's. Those hold only as far as what was restored, since the id may have been admitted again.
func (m *image) migrateDoubt() (migrated bool, earlier []book.Key) {
	ends := m.oldEnds
	m.oldEnds = nil
	if m.replayed == nil || !m.replayed.LacksEndings() {
		return false, nil
	}
	if settled := m.replayed.SettleOldDoubt(m.watermark); settled {
		return false, nil
	}
	scan := scanning(m.book.ScanDead, func(k book.Key, until unit.Time) {
		twinUntil, paired := m.book.DeadUntil(twinKey(k))
		switch {
		case isLapsedKey(k):
		case paired && twinUntil == until && ends[k] == ends[twinKey(k)]:
			m.endings.put(ending{endedIDOf(k), lineage.StampAt(m.replayed.Basis)})
			earlier = append(earlier, k)
		default:
			m.endings.put(ending{endedIDOf(k), lineage.StampAt(m.replayed.Lineage.Head())})
		}
	})
	for done := false; !done; {
		done = scan()
	}
	for _, k := range earlier {
		m.spareOthers(k)
	}
	return m.endings.count() > 0, earlier
}

// logMigration puts all that migrateDoubt has done into the next frame, which is the first of the new format.
func (e *Edge) logMigration(earlier []book.Key) {
	for _, k := range earlier {
		e.allowRegain(k)
	}
	for left := math.MaxInt; left > 0; {
		left = e.records.restateEndings(left, compactionSlice)
	}
}
