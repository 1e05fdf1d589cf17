package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// recorder writes the records that image.go replays.
type recorder struct {
	*image
	enc   record.Encoder
	leap  leap
	log   *commitlog.Log
	clock *clock.Clock
	pacer *work.Pacer

	stateDue bool // The next frame must have the state.
}

// beginEra lets the records from here on be read without any before them, as at a base or a start.
func (rec *recorder) beginEra() {
	rec.book.Unstate()
	rec.enc.BeginEra(rec.head())
}

// spendOn counts the work of noting a route, if a record that names it has to.
func (rec *recorder) spendOn(r *record.Names) *record.Names {
	if !rec.enc.Knows(r) {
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
		rec.enc.EndEvent(now, k, v)
	} else {
		rec.enc.Event(now, text, entry, rec.spendOn(r), v)
	}
	rec.history.add(v.Kind, now, text, &entry, r)
}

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
func (rec *recorder) endFrame(witnesses record.Witnesses) unit.Mark {
	for i := range witnesses {
		rec.enc.Note(record.NoteWitness, &witnesses[i])
	}
	if rec.stateDue {
		rec.stateDue = false
		rec.enc.Note(record.NoteState, rec.state)
	}
	rec.state.Lineage.Reach(rec.log.Next())
	rec.watermark = rec.clock.Now()
	rec.enc.EndFrame(rec.log.Next(), rec.watermark)
	return rec.state.Lineage.Head()
}

// openRecorder readies a replayed image for a run.
func openRecorder(m *image, log *commitlog.Log, c *clock.Clock, pacer *work.Pacer, sameClock bool) *recorder {
	rec := &recorder{image: m, enc: record.NewEncoder(log), log: log, clock: c, pacer: pacer}
	rec.watchReleases(sameClock)
	m.noted = nil
	m.listed.recall(&m.routes)
	return rec
}

// markListed notes that a listing shows a reservation of a route as stranded, which is not recorded so.
func (rec *recorder) markListed(r *route) { rec.enc.Marks(record.NoteListed, rec.listed.list(r)...) }

// unmarkRetracted forgets the routes that owe no more events. Every route must be bound.
func (rec *recorder) unmarkRetracted() {
	rec.pacer.Spend(work.Glance * work.Cost(len(rec.listed)))
	rec.enc.Marks(record.NoteUnlisted, rec.listed.retracted()...)
}

// takeLinkStates logs those that are news, and reports whether any is.
func (rec *recorder) takeLinkStates(states []wire.LinkState) (news bool) {
	for _, state := range states {
		if taken := rec.links.take(state); taken {
			rec.enc.Note(record.NoteLinkState, &state)
			news = true
		}
	}
	return news
}
