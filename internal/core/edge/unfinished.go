package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
)

// A start that finds a compaction unfinished usually begins another, which is quick and serves any backup. But what the
// first restated stays in the log until one ends, so a loop of crashes would make the log ever longer. A start that
// cannot afford that finishes the old compaction instead, and no other begins until it has.

// remainder is what the log lacks from its latest base on.
type remainder struct {
	keys    []book.Key // These are of live entries and of tombstones.
	endings []uint32   // These are places in their table.
	alone   bool       // The edge does nothing else meanwhile.
}

// resumeCompaction goes on with the compaction that the replayed frames leave unfinished, if that is called for.
func (e *Edge) resumeCompaction(frames []disk.Frame, now unit.Mono) {
	s := &e.compaction
	if s.unfinished == 0 || s.unfinished == 1 && e.space.Spare >= padded(e.owed()+e.history.records) {
		return
	}
	stated := e.sinceBase(frames)
	if stated == nil {
		return
	}
	s.phase, s.hurried, s.sliceAt, s.events = restatingRemainder, true, now, stated.history.first
	s.restated, s.eventBytes = stated.worth()+stated.history.records, stated.history.records
	s.remainder = e.lackedBy(stated)
	// A start in doubt needs a base of its own before it may admit or inherit. It has answered nothing, and so can wait.
	s.remainder.alone = e.recovery.Stage() == recovery.Restoring
	s.wanted = s.remainder.alone
}

// sinceBase replays what a trim would leave of a log. It returns nil if that could not be read by itself.
func (e *Edge) sinceBase(frames []disk.Frame) *image {
	m := newImage()
	m.endings.room, m.history.room, m.routes.pathRoom = e.endings.room, e.history.room, e.routes.pathRoom
	base := len(frames) - 1
	for !frames[base].Base {
		base--
	}
	if slices.ContainsFunc(frames[base:], func(f disk.Frame) bool { return m.replay(f) != nil }) {
		return nil
	}
	return m
}

// lackedBy lists what this image has, and a replay of a part of its log has not.
func (m *image) lackedBy(part *image) *remainder {
	r := new(remainder)
	dead := scanning(m.book.ScanDead, func(k book.Key, until unit.Time) {
		forgotten := until != undated && until <= m.watermark && !m.redating
		if stated, isDead := part.book.DeadUntil(k); !forgotten && (!isDead || stated < until) {
			r.keys = append(r.keys, k)
		}
	})
	for done := false; !done; {
		done = dead()
	}
	m.each(func(k book.Key, _ []byte, _ book.Entry) {
		if _, state := part.book.Find(k); state != book.Live {
			r.keys = append(r.keys, k)
		}
	})
	for place := range m.endings.list.Len() {
		end := m.endings.list.At(place)
		if stated, _ := part.endings.get(end.id); stated != *end {
			r.endings = append(r.endings, place)
		}
	}
	return r
}

// restateRemainder restates about so many bytes of it as they are now, and reports whether they were the last.
func (rec *recorder) restateRemainder(r *remainder, room int) (done bool) {
	end := rec.log.Pending() + room
	for looks := room/endingBytes + 1; len(r.keys) > 0 && looks > 0 && rec.log.Pending() <= end; looks-- {
		last := len(r.keys) - 1
		rec.book.RestateKey(r.keys[last], rec.restateEntry, rec.restateTombstone)
		r.keys = r.keys[:last]
	}
	var body []byte
	for ; len(r.endings) > 0 && rec.log.Pending()+len(body) <= end; r.endings = r.endings[1:] {
		if place := r.endings[0]; place < rec.endings.list.Len() { // Otherwise the doubt has ended.
			body = rec.endings.list.At(place).appendTo(body)
		}
	}
	if len(body) > 0 {
		rec.note(noteEndings, body)
	}
	return len(r.keys)+len(r.endings) == 0
}

// resumed reports whether a compaction of an earlier process is being finished.
func (s *compaction) resumed() bool { return s.remainder != nil }

// finishingFirst reports whether the start waits for that.
func (s *compaction) finishingFirst() bool { return s.resumed() && s.remainder.alone }

// abandon gives up the compaction that is under way, since the book that it is of has been replaced.
func (s *compaction) abandon() { s.phase, s.hurried, s.remainder = resting, false, nil }
