package edge

import (
	"encoding/binary"
	"math/rand/v2"

	"headroom/internal/core/book"
	"headroom/internal/core/clock"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// recorder writes the records that image.go replays.
type recorder struct {
	*image
	plan     plan.Rank // The edge follows this plan.
	log      *commitlog.Log
	recovery *recovery.Machine
	clock    *clock.Clock
	pacer    *work.Pacer
	rand     *rand.Rand

	outOfSpace func() bool
	newEvents  int // So many have been recorded since the edge last planned a compaction.
	displacing int // Old events may give way to so many, for the sake of tight backups.
}

func (rec *recorder) note(tag byte, body []byte) {
	rec.log.Append(book.AppendNote(rec.log.Spare(), tag, body))
}

// beginEra lets the records from here on be read without any before them, as at a base or a start.
func (rec *recorder) beginEra() {
	rec.routes.era++
	rec.routes.noted, rec.routes.notedNames, rec.history.now = 0, map[unit.LinkID]string{}, 0
	rec.book.Unstate()
	rec.note(noteHistory, rec.history.note())
	rec.restateListed()
	for _, state := range rec.links {
		rec.noteLinkState(state)
	}
}

func (rec *recorder) noteLinkState(state wire.LinkState) {
	rec.note(noteLinkState, wire.Marshal(state))
}

// breakStream puts every cursor that has been given out of range, once it has reached the event numbered end.
// It goes with any change to the reservations that events do not describe.
func (rec *recorder) breakStream(end uint64) {
	broken := rec.history.stream
	rec.history.beginStream(rec.rand.Uint64()|1, end)
	rec.note(noteBreak, rec.history.breakNote(broken))
}

// logged returns the number that the log knows a route by, under these names. A route is noted when
// a record first needs it.
func (rec *recorder) logged(r *routeNames) book.Route {
	if r.notedIn != rec.routes.era {
		rec.noteRoute(r)
	}
	return r.notedAs
}

func (rec *recorder) noteRoute(r *routeNames) {
	rec.pacer.Spend(2 * work.Change)
	for i, l := range r.links {
		if name, noted := rec.routes.notedNames[l]; !noted || name != r.linkNames[i] {
			rec.routes.notedNames[l] = r.linkNames[i]
			rec.note(noteLinkName, wire.Marshal(linkNameNote{Link: l, Name: r.linkNames[i]}))
		}
	}
	r.notedIn, r.notedAs = rec.routes.era, rec.routes.noted
	rec.routes.noted++
	if n := (routeNote{Number: r.notedAs, Path: r.path, Links: r.links}); r.class == "" && r.shownClass == "" {
		rec.note(noteRoute, wire.Marshal(n))
	} else {
		rec.note(noteClassRoute, wire.Marshal(classRouteNote{Route: n, Class: r.class, ShownClass: r.shownClass}))
	}
}

// recordEvent logs a change that is happening now, and adds it to the history. An entry that the
// event ends must still be in the book.
func (rec *recorder) recordEvent(k book.Key, v book.Event, text []byte, entry book.Entry, r *routeNames) {
	rec.pacer.Spend(work.Change / 2)
	if now := rec.clock.Now(); now != rec.history.now {
		var body [8]byte
		binary.LittleEndian.PutUint64(body[:], uint64(now))
		rec.note(noteTime, body[:])
		rec.history.now = now
	}
	if v.Ends() && rec.book.Stated(k) {
		rec.log.Append(book.AppendEndEvent(rec.log.Spare(), k, v))
	} else {
		entry.Route = rec.logged(r)
		if entry.Stamp == rec.recovery.Stamp() {
			entry.Stamp = 0 // A replay takes it from the record's place in the log.
		}
		rec.log.Append(book.AppendEvent(rec.log.Spare(), text, &entry, v))
	}
	rec.history.add(v.Kind, text, &entry, r)
	rec.newEvents++
}

// backlogged reports whether work which can wait should, for the disk or for a compaction to make space on it.
func (rec *recorder) backlogged() bool { return rec.overfull() || rec.outOfSpace() }

// overfull reports whether the next frame is long enough.
func (rec *recorder) overfull() bool {
	const backlog = 256 << 10
	return rec.log.Pending() > backlog
}

func (rec *recorder) saveState() {
	if rec.plan.After(rec.state.Plan) {
		rec.state.Plan = rec.plan
	}
	body := wire.Marshal(loggedState{rec.recovery.Record(), rec.state})
	rec.log.Append(book.AppendNote(rec.log.Spare(), noteState, body))
}
