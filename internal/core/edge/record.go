package edge

import (
	"encoding/binary"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file writes the records that image.go replays.

func (e *Edge) note(tag byte, body []byte) { e.log.Append(book.AppendNote(e.log.Spare(), tag, body)) }

// beginEra lets the records from here on be read without any before them, as at a base or a start.
func (e *Edge) beginEra() {
	e.routes.era++
	e.routes.noted, e.routes.notedNames, e.history.now = 0, map[unit.LinkID]string{}, 0
	e.book.Unstate()
	e.note(noteHistory, e.history.note())
	for _, state := range e.links {
		e.noteLinkState(state)
	}
}

func (e *Edge) noteLinkState(state wire.LinkState) { e.note(noteLinkState, wire.Marshal(state)) }

// breakStream puts every cursor that has been given out of range. It goes with any change to the
// reservations that events do not describe.
func (e *Edge) breakStream() {
	e.history.stream = e.rand.Uint64() | 1
	e.note(noteHistory, e.history.note())
}

// logged returns the number that the log knows a route by, under these names. A route is noted when
// a record first needs it.
func (e *Edge) logged(r *routeNames) book.Route {
	if r.notedIn != e.routes.era {
		e.noteRoute(r)
	}
	return r.notedAs
}

func (e *Edge) noteRoute(r *routeNames) {
	e.pacer.Spend(2 * work.Change)
	for i, l := range r.links {
		if name, noted := e.routes.notedNames[l]; !noted || name != r.linkNames[i] {
			e.routes.notedNames[l] = r.linkNames[i]
			e.note(noteLinkName, wire.Marshal(linkNameNote{Link: l, Name: r.linkNames[i]}))
		}
	}
	r.notedIn, r.notedAs = e.routes.era, e.routes.noted
	e.routes.noted++
	if n := (routeNote{Number: r.notedAs, Path: r.path, Links: r.links}); r.class == "" && r.shownClass == "" {
		e.note(noteRoute, wire.Marshal(n))
	} else {
		e.note(noteClassRoute, wire.Marshal(classRouteNote{Route: n, Class: r.class, ShownClass: r.shownClass}))
	}
}

// recordEvent logs a change that is happening now, and adds it to the history. An entry that the
// event ends must still be in the book.
func (e *Edge) recordEvent(k book.Key, v book.Event, text []byte, entry book.Entry, r *routeNames) {
	e.pacer.Spend(work.Change / 2)
	if now := e.clock.Now(); now != e.history.now {
		var body [8]byte
		binary.LittleEndian.PutUint64(body[:], uint64(now))
		e.note(noteTime, body[:])
		e.history.now = now
	}
	if v.Ends() && e.book.Stated(k) {
		e.log.Append(book.AppendEndEvent(e.log.Spare(), k, v))
	} else {
		entry.Route = e.logged(r)
		if entry.Stamp == e.recovery.Stamp() {
			entry.Stamp = 0 // A replay takes it from the record's place in the log.
		}
		e.log.Append(book.AppendEvent(e.log.Spare(), text, &entry, v))
	}
	e.history.add(v.Kind, text, &entry, r)
}

// gatherUntil is how long the records of sliced work may wait for a request's frame. With a sync for each slice
// the disk would never rest, and every admit would wait for the end of one before its own.
func (e *Edge) gatherUntil() unit.Mono {
	const longest, largest = 5 * time.Millisecond, 64 << 10
	if !e.pacer.Behind() || e.AnswersWait() || e.closing.begun || e.compaction.hurried || e.log.Pending() > largest {
		return 0
	}
	return e.wroteAt.Add(longest)
}

// backlogged reports whether so much waits to be written that work which can wait should.
func (e *Edge) backlogged() bool {
	const backlog = 256 << 10
	return e.log.Pending() > backlog
}
