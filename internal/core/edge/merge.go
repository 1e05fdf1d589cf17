package edge

import (
	"encoding/binary"
	"math"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// This file holds what recovery does to the whole book. Each function visits every entry.

// restoreAll hands every reservation over to the fence of the incarnation that admitted it.
// The caller recounts.
func (e *Edge) restoreAll() {
	e.doubtAll()
	e.note(noteDoubt, nil)
	e.breakStream()
}

// doubtAll makes every reservation Restored, and marks every ended id as lapsed too. Those stay dead, but cannot
// be called so for certain: an incarnation that lacked this image may have admitted one of them again.
func (m *image) doubtAll() {
	m.markRestored()
	type tombstone struct {
		key   book.Key
		until unit.Time
	}
	var lapsed []tombstone
	m.eachEnded(func(k book.Key, until unit.Time) { lapsed = append(lapsed, tombstone{lapsedKey(k), until}) })
	for _, t := range lapsed {
		if _, state := m.book.Find(t.key); state == book.Unknown {
			m.End(t.key, t.until)
		}
	}
}

func (m *image) markRestored() {
	m.each(func(k book.Key, text []byte, e book.Entry) {
		e.Restored = true
		m.book.PutBytes(k, text, e)
	})
}

// keepAll makes the restored reservations ordinary, which counts as a change of each.
func (m *image) keepAll(stamp lineage.Stamp) {
	m.each(func(k book.Key, text []byte, e book.Entry) {
		if e.Restored {
			e.Restored, e.Stamp = false, stamp
			m.book.PutBytes(k, text, e)
		}
	})
}

// restoredUse returns how much more of each link would be used if the restored reservations were ordinary.
// It does not count on their groups' ordinary members, which may leave at any time.
func (e *Edge) restoredUse() map[*share]unit.Kbps {
	type flow struct {
		group string
		share *share
	}
	use, flows := map[*share]unit.Kbps{}, map[flow]unit.Kbps{}
	e.each(func(_ book.Key, text []byte, entry book.Entry) {
		if !entry.Restored || entry.Expires <= e.clock.Earliest() {
			return
		}
		_, group, _ := book.Split(text, &entry)
		for _, s := range e.routeOf(&entry).shares {
			if len(group) == 0 {
				use[s] += entry.Rate
			} else if f := (flow{string(group), s}); entry.Rate > flows[f] {
				use[s] += entry.Rate - flows[f]
				flows[f] = entry.Rate
			}
		}
	})
	return use
}

// keepRestored makes the restored reservations ordinary.
func (e *Edge) keepRestored() {
	e.keepAll(e.recovery.Stamp())
	e.note(noteKeep, nil)
	e.recount()
}

// endRestored ends the restored reservations.
func (e *Edge) endRestored() {
	until := e.clock.Now().Add(call.DeadTime)
	e.clearRestored(until)
	e.note(noteClear, binary.LittleEndian.AppendUint64(nil, uint64(until)))
	if e.restored > 0 {
		e.breakStream()
	}
	e.recount()
}

// endOn ends the reservations that cross any of an account's links.
func (e *Edge) endOn(a *account) {
	e.each(func(k book.Key, _ []byte, entry book.Entry) {
		if slices.ContainsFunc(e.routeOf(&entry).shares, func(s *share) bool { return s.account == a }) {
			e.end(k, entry, call.Released, e.deadUntil())
		}
	})
}

func (m *image) eachEnded(visit func(book.Key, unit.Time)) {
	for cursor := m.book.ScanDead(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.ScanDead(cursor, math.MaxInt32, visit)
	}
}
