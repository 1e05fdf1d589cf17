package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// recorder writes the records that image.go replays.
type recorder struct {
	record.Encoder
	*image
	log   *commitlog.Log
	clock *clock.Clock
	pacer *work.Pacer

	outOfSpace func() bool
	stateDue   bool // The next frame must have the state.
}

// beginEra lets the records from here on be read without any before them, as at a base or a start.
func (rec *recorder) beginEra() {
	rec.book.Unstate()
	rec.BeginEra(rec.head())
}

// spendOn counts the work of noting a route, if a record that names it has to.
func (rec *recorder) spendOn(r *record.Names) *record.Names {
	if !rec.Knows(r) {
		rec.pacer.Spend(2 * work.Change)
	}
	return r
}

// recordEvent logs a change that is happening now, and adds it to the history. An entry that the
// event ends must still be in the book.
func (rec *recorder) recordEvent(k book.Key, v book.Event, text []byte, entry book.Entry, r *record.Names) {
	rec.pacer.Spend(work.Change / 2)
	now := rec.clock.Now()
	if v.Ends() && rec.book.Stated(k) {
		rec.Encoder.EndEvent(now, k, v)
	} else {
		rec.Encoder.Event(now, text, entry, rec.spendOn(r), v)
	}
	rec.history.add(v.Kind, now, text, &entry, r)
}

// backlogged reports whether work which can wait should, for the disk or for a compaction to make space on it.
func (rec *recorder) backlogged() bool { return rec.overfull() || rec.outOfSpace() }

// overfull reports whether the next frame is long enough.
func (rec *recorder) overfull() bool {
	const backlog = 256 << 10
	return rec.log.Pending() > backlog
}

// saveState has the next frame say what the state is by then.
func (rec *recorder) saveState() {
	rec.stateDue = true
	rec.log.Touch()
}

// endFrame appends a frame's last records, and returns where it ends.
func (rec *recorder) endFrame() unit.Mark {
	if rec.stateDue {
		rec.stateDue = false
		rec.Encoder.Note(record.NoteState, rec.state)
	}
	rec.state.Lineage.Reach(rec.log.Next())
	rec.watermark = rec.clock.Now()
	rec.EndFrame(rec.log.Next(), rec.watermark)
	return rec.state.Lineage.Head()
}
