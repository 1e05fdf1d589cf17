package edge

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/work"
)

// A brief cut has no events of its own, but a listing shows it. So the log says which routes a listing may have shown
// as stranded, from before that listing is answered until after the events that take it back.

// noteListed holds routeMarks that are listed from here on, and noteUnlisted holds some that no longer are.
const (
	noteListed byte = iota + 48
	noteUnlisted
)

// routeMark tells a route from others in any run. Two that share one only get needless events.
type routeMark uint64

const routeMarkBytes = 8

func (r *route) mark() routeMark { return routeMark(xxh3.HashString(r.key)) }

// listedRoutes has nil for a route that is known only from the log.
type listedRoutes map[routeMark]*route

func (l listedRoutes) replayNote(tag byte, body []byte) {
	for b := range slices.Chunk(body, routeMarkBytes) {
		if mark := routeMark(binary.LittleEndian.Uint64(b)); tag == noteListed {
			l[mark] = nil
		} else {
			delete(l, mark)
		}
	}
}

func (rec *recorder) noteMarks(tag byte, marks ...routeMark) {
	if len(marks) == 0 {
		return
	}
	slices.Sort(marks)
	var body []byte
	for _, mark := range marks {
		body = binary.LittleEndian.AppendUint64(body, uint64(mark))
	}
	rec.note(tag, body)
}

func (rec *recorder) restateListed() {
	rec.noteMarks(noteListed, slices.Collect(maps.Keys(rec.listed))...)
}

// markListed notes that a listing shows a reservation of a route as stranded, which is not recorded so.
func (rec *recorder) markListed(r *route) {
	if !r.listed {
		r.listed, rec.listed[r.mark()] = true, r
		rec.noteMarks(noteListed, r.mark())
	}
}

// unmarkRetracted forgets the routes that owe no more events. Every route must be bound.
func (rec *recorder) unmarkRetracted() {
	var done []routeMark
	rec.pacer.Spend(work.Glance * work.Cost(len(rec.listed)))
	for mark, r := range rec.listed {
		switch {
		case r == nil:
		case r.live == 0, r.retracting && (r.move == nil || r.move.dropped):
			r.listed, r.retracting = false, false
		default:
			continue
		}
		delete(rec.listed, mark)
		done = append(done, mark)
	}
	rec.noteMarks(noteUnlisted, done...)
}

// recallListed gives the marks of a replayed log to their routes, before those are bound.
func (m *image) recallListed() {
	for r := range m.routes.all {
		if _, r.listed = m.listed[r.mark()]; r.listed {
			m.listed[r.mark()] = r
		}
	}
}

// presumeListed allows for what an earlier release may have shown, whose log has no marks.
func (e *Edge) presumeListed() {
	for r := range e.routes.all {
		if r.astray && r.stranded < r.live {
			e.records.markListed(r)
		}
	}
}
