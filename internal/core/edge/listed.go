package edge

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/edge/record"
	"headroom/internal/core/work"
)

// A brief cut has no events of its own, but a listing shows it. So the log says which routes a listing may have shown
// as stranded, from before that listing is answered until after the events that take it back.

func (r *route) mark() record.RouteMark { return record.RouteMark(xxh3.HashString(r.key)) }

// listedRoutes has nil for a route that is known only from the log.
type listedRoutes map[record.RouteMark]*route

func (l listedRoutes) replayNote(tag byte, body []byte) {
	for b := range slices.Chunk(body, record.WordBytes) {
		if mark := record.RouteMark(binary.LittleEndian.Uint64(b)); tag == record.NoteListed {
			l[mark] = nil
		} else {
			delete(l, mark)
		}
	}
}

// markListed notes that a listing shows a reservation of a route as stranded, which is not recorded so.
func (rec *recorder) markListed(r *route) {
	if !r.listed {
		r.listed, rec.listed[r.mark()] = true, r
		rec.Marks(record.NoteListed, r.mark())
	}
}

// unmarkRetracted forgets the routes that owe no more events. Every route must be bound.
func (rec *recorder) unmarkRetracted() {
	var done []record.RouteMark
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
	rec.Marks(record.NoteUnlisted, done...)
}

// recallListed gives the marks of a replayed log to their routes, before those are bound.
func (m *image) recallListed() {
	for r := range m.routes.all {
		if _, r.listed = m.listed[r.mark()]; r.listed {
			m.listed[r.mark()] = r
		}
	}
}
