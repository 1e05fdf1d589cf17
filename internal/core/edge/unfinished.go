package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// A start that finds a compaction unfinished usually begins another, which is quick and serves any backup. But what the
// first restated stays in the log until one ends, so a loop of crashes would make the log ever longer. A start that
// cannot afford that finishes the old compaction instead, and no other begins until it has.

// remainder is what the log lacks from its latest base on.
type remainder struct {
	keys []book.Key // These are of live entries and of tombstones.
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
	s.wanted = false
}

// sinceBase replays what a trim would leave of a log. It returns nil if that could not be read by itself.
func (e *Edge) sinceBase(frames []disk.Frame) *image {
	m := newImage(e.site)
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
	return r
}

// restateRemainder restates about so many bytes of it as they are now, and reports whether they were the last.
func (rec *recorder) restateRemainder(r *remainder, room int) (done bool) {
	end := rec.log.Pending() + room
	for looks := room/book.EndBytes + 1; len(r.keys) > 0 && looks > 0 && rec.log.Pending() <= end; looks-- {
		last := len(r.keys) - 1
		rec.book.RestateKey(r.keys[last], rec.restateEntry, rec.Encoder.End)
		r.keys = r.keys[:last]
	}
	return len(r.keys) == 0
}

// resumed reports whether a compaction of an earlier process is being finished.
func (s *compaction) resumed() bool { return s.remainder != nil }
