package edge

import (
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file hands the whole book over to the fence of the incarnation that admitted it.

// doubtJob makes every reservation Restored in a running edge, which answers nothing meanwhile. The log says so only
// at the end, since a compaction may restate an entry as ordinary until then. A start before that is in doubt anyway.
func (e *Edge) doubtJob() work.Job {
	return work.InOrder(
		scanning(e.book.Scan, func(k book.Key, text []byte, entry book.Entry) {
			if !entry.Restored {
				was, restored := e.holdingOf(text, &entry), entry
				restored.Restored = true
				e.enlist(text, &restored)
				e.delist(k, &was, &entry)
				e.book.PutBytes(k, text, restored)
			}
		}),
		scanning(e.book.ScanDead, func(k book.Key, until unit.Time) {
			if !isLapsedKey(k) { // A compaction that is under way restates neither of the two keys now.
				e.records.restateTombstone(e.doubtTombstone(k, until, e.recovery.Record().Basis), until)
			}
		}),
		func() bool {
			e.book.Unstate() // Entries have been put that the log does not hold.
			e.recharge()
			e.noteDoubt(e.commonEvents)
			return true
		},
	)
}

func (e *Edge) noteDoubt(commonEvents uint64) {
	e.records.note(noteDoubt, nil)
	e.records.breakStream(commonEvents)
	e.compaction.wanted = true
}

// doubtAll is doubtJob for a start or a replay, when nothing has been counted yet. The book's history ends at the mark.
func (m *image) doubtAll(end unit.Mark) {
	m.markRestored()
	visit := func(k book.Key, until unit.Time) {
		if !isLapsedKey(k) {
			m.doubtTombstone(k, until, end)
		}
	}
	for cursor := m.book.ScanDead(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.ScanDead(cursor, math.MaxInt32, visit)
	}
}

// doubtTombstone makes an ended id a lapsed one. It stays dead, but cannot be called so for
// certain: an incarnation that lacked this image may have admitted it again. It returns the tombstone's new key.
func (m *image) doubtTombstone(k book.Key, until unit.Time, end unit.Mark) book.Key {
	m.book.Unend(k)
	if m.endings.unsure(k) {
		m.End(overdueKey(k), until)
		return overdueKey(k)
	}
	m.End(lapsedKey(k), until)
	if id := endedIDOf(k); m.endings.fits(id, endedBefore) {
		m.endings.put(ending{id, lineage.StampAt(end)})
	}
	return lapsedKey(k)
}

func (m *image) markRestored() {
	m.each(func(k book.Key, text []byte, e book.Entry) {
		e.Restored = true
		m.book.PutBytes(k, text, e)
	})
}

// keepAll replays noteKeep, which formats 1 and 2 wrote in place of an event for each reservation.
func (m *image) keepAll(stamp lineage.Stamp) {
	m.each(func(k book.Key, text []byte, e book.Entry) {
		if e.Restored {
			e.Restored, e.Stamp = false, stamp
			m.book.PutBytes(k, text, e)
		}
	})
}
