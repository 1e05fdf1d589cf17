package routes

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/edge/record"
)

// A brief cut has no events of its own, but a listing shows it. So the log says which routes a listing may have shown
// as stranded, from before that listing is answered until after the events that take it back.

func (r *Route) mark() record.RouteMark { return record.RouteMark(xxh3.HashString(r.key)) }

// Listed has nil for a route that is known only from the log.
type Listed map[record.RouteMark]*Route

func (l Listed) ReplayNote(tag byte, body []byte) {
	for b := range slices.Chunk(body, record.WordBytes) {
		if mark := record.RouteMark(binary.LittleEndian.Uint64(b)); tag == record.NoteListed {
			l[mark] = nil
		} else {
			delete(l, mark)
		}
	}
}

// List returns a route's mark, if that is new.
func (l Listed) List(r *Route) []record.RouteMark {
	if r.listed {
		return nil
	}
	r.listed, l[r.mark()] = true, r
	return []record.RouteMark{r.mark()}
}

// Retracted forgets the routes that owe no more events, and returns their marks. Every route must be bound.
func (l Listed) Retracted() (done []record.RouteMark) {
	for mark, r := range l {
		switch {
		case r == nil:
		case r.live == 0, r.Retracting && (r.Move == nil || r.Move.dropped):
			r.listed, r.Retracting = false, false
		default:
			continue
		}
		delete(l, mark)
		done = append(done, mark)
	}
	return done
}

// Recall gives the marks of a replayed log to their routes, before those are bound.
func (l Listed) Recall(t *Table) {
	for r := range t.all {
		if _, r.listed = l[r.mark()]; r.listed {
			l[r.mark()] = r
		}
	}
}
