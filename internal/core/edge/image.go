package edge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// undated is the time of a tombstone that was made while the clock was not trusted.
const undated unit.Time = 0

type routeNote struct {
	_      struct{} `cbor:",toarray"`
	Number book.Route
	Path   string
	Links  []unit.LinkID
}

// image is everything that a log rebuilds, be it this disk's or a backup's copy.
type image struct {
	book      *book.Book
	routes    routeTable
	state     state
	replayed  *recovery.Record // This is the history as the log had it. It is nil for an empty log.
	watermark unit.Time        // reservations that expire by this time have ended
	undated   []book.Key       // tombstones that wait for a trusted clock

	numbers map[book.Route]*route // while replaying: routes by the log's numbers
}

func newImage() *image {
	return &image{book: book.New(), routes: routeTable{byKey: map[string]*route{}}, numbers: map[book.Route]*route{}}
}

func (m *image) replay(f disk.Frame) error {
	if err := m.book.Replay(f.Data, m); err != nil {
		return err
	}
	if m.replayed == nil {
		return errors.New("it does not begin with a state")
	}
	return nil
}

// Put implements book.Reader.
func (m *image) Put(k book.Key, id []byte, e book.Entry) error {
	r := m.numbers[e.Route]
	if r == nil {
		return fmt.Errorf("a reservation has unknown route %d", e.Route)
	}
	e.Route = r.number
	m.book.PutBytes(k, id, e)
	return nil
}

// End implements book.Reader.
func (m *image) End(k book.Key, until unit.Time) {
	m.book.End(k, until)
	if until == undated {
		m.undated = append(m.undated, k)
	}
}

// Note implements book.Reader.
func (m *image) Note(tag byte, body []byte) error {
	switch {
	case tag == noteRoute:
		var n routeNote
		if err := wire.Unmarshal(body, &n); err != nil {
			return err
		}
		m.numbers[n.Number], _ = m.routes.intern(n.Path, n.Links)
	case tag == noteDoubt, tag == noteKeep:
		m.setRestored(tag == noteDoubt)
	case tag == noteClear && len(body) == 8:
		m.clearRestored(unit.Time(binary.LittleEndian.Uint64(body)))
	default:
		return m.replayNote(tag, body)
	}
	return nil
}

// each visits every live entry at once, so it is for starts and lost disks only.
func (m *image) each(visit func(k book.Key, id []byte, e book.Entry)) {
	for cursor := m.book.Scan(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.Scan(cursor, math.MaxInt32, visit)
	}
}

func (m *image) setRestored(restored bool) {
	m.each(func(k book.Key, id []byte, e book.Entry) {
		e.Restored = restored
		m.book.PutBytes(k, id, e)
	})
}

func (m *image) clearRestored(until unit.Time) {
	m.each(func(k book.Key, _ []byte, e book.Entry) {
		if e.Restored {
			m.book.End(k, until)
		}
	})
}

func appendRoute(buf []byte, r *route) []byte {
	return book.AppendNote(buf, noteRoute, wire.Marshal(routeNote{Number: r.number, Path: r.path, Links: r.links}))
}
