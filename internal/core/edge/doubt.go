package edge

import (
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file hands the whole book over to the fence of the incarnation that admitted it.

// doubtJob makes every reservation Restored in a running edge, which answers nothing meanwhile. The log says so only
// at the end, since a compaction may restate an entry as ordinary until then. A start before that is in doubt anyway.
func (e *Edge) doubtJob() work.Job {
	record := e.recovery.Record()
	end := commonEndOf(&record)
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
				e.records.restateTombstone(e.doubtTombstone(k, until, end), until)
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

// doubtAll is doubtJob for a start or a replay, when nothing has been counted yet.
func (m *image) doubtAll(record *recovery.Record) {
	m.markRestored()
	end := commonEndOf(record)
	visit := func(k book.Key, until unit.Time) {
		if !isLapsedKey(k) {
			m.doubtTombstone(k, until, end)
		}
	}
	for cursor := m.book.ScanDead(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.ScanDead(cursor, math.MaxInt32, visit)
	}
}

// historyEnd is the point of an ancestry at which a book's tombstones hold.
type historyEnd struct {
	at   unit.Mark
	runs lineage.Index
}

func commonEndOf(inDoubt *recovery.Record) historyEnd {
	return historyEnd{inDoubt.CommonUpTo(inDoubt.Basis), inDoubt.Lineage.Index()}
}

// doubtTombstone makes an ended id a lapsed one. It stays dead, but cannot be called so for
// certain: an incarnation that lacked this image may have admitted it again. It returns the tombstone's new key.
func (m *image) doubtTombstone(k book.Key, until unit.Time, end historyEnd) book.Key {
	m.book.Unend(k)
	if m.endings.unsure(k) {
		m.End(overdueKey(k), until)
		return overdueKey(k)
	}
	m.End(lapsedKey(k), until)
	id := endedIDOf(k)
	if at, found := m.endings.find(id); m.endings.fits(id, endedBefore) && (!found || lineage.Before(end.runs.Mark(at), end.at)) {
		m.endings.put(ending{id, lineage.StampAt(end.at)})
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
