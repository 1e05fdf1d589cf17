package edge

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// format versions the edge's log.
const format = 1

// The notes that the log holds beside the book's own records.
const (
	noteState byte = iota + 1 // a state; it leads every base
	noteRoute                 // a routeNote; it precedes the route's first use in each run and base
	noteStamp                 // a position and a watermark; it ends every frame
	noteClear                 // a time: every Restored entry is dead until then
)

// undated is the time of a tombstone that was made while the clock was not trusted.
const undated unit.Time = 0

// state is what the log says of the disk itself.
type state struct {
	Format  int
	Lineage lineage.Lineage
	Born    unit.Time  // when this life began; zero until the clock is trusted
	Vouched unit.RunID // the last run that a backup witnessed; later ones admitted nothing

	Lost       bool      // an earlier life may have admitted what this disk does not know
	DoubtUntil unit.Time // when all of that has expired
	Basis      unit.Mark // the point of an earlier life that the Restored entries reflect

	Leaders []lastLeader `cbor:",omitempty"` // only a hint
}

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
	watermark unit.Time  // reservations that expire by this time have ended
	undated   []book.Key // tombstones that wait for a trusted clock

	numbers map[book.Route]*route // while replaying: routes by the log's numbers
}

func newImage() *image {
	return &image{book: book.New(), routes: routeTable{byKey: map[string]*route{}}, numbers: map[book.Route]*route{}}
}

func (m *image) replay(f disk.Frame) error {
	if err := m.book.Replay(f.Data, m); err != nil {
		return err
	}
	if len(m.state.Lineage) == 0 {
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
	case tag == noteState:
		return m.replayState(body)
	case tag == noteRoute:
		var n routeNote
		if err := wire.Unmarshal(body, &n); err != nil {
			return err
		}
		m.numbers[n.Number], _ = m.routes.intern(n.Path, n.Links)
	case tag == noteStamp && len(body) == 16 && len(m.state.Lineage) > 0:
		m.state.Lineage.Reach(unit.Position(binary.LittleEndian.Uint64(body)))
		m.watermark = max(m.watermark, unit.Time(binary.LittleEndian.Uint64(body[8:])))
	case tag == noteClear && len(body) == 8:
		m.clearRestored(unit.Time(binary.LittleEndian.Uint64(body)))
	default:
		return fmt.Errorf("note %d is unknown or malformed", tag)
	}
	return nil
}

func (m *image) replayState(body []byte) error {
	var s state
	if err := wire.Unmarshal(body, &s); err != nil {
		return err
	}
	if s.Format != format || len(s.Lineage) == 0 {
		return fmt.Errorf("it has format %d; this release reads format %d", s.Format, format)
	}
	if len(m.state.Lineage) > 0 && m.state.Lineage.Head().Life != s.Lineage.Head().Life {
		m.markRestored()
	}
	m.state = s
	return nil
}

// each visits every live entry at once, so it is for starts and lost disks only.
func (m *image) each(visit func(k book.Key, id []byte, e book.Entry)) {
	for cursor := m.book.Scan(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.Scan(cursor, math.MaxInt32, visit)
	}
}

// markRestored hands every reservation over to the fence of the life that admitted it.
func (m *image) markRestored() {
	m.each(func(k book.Key, id []byte, e book.Entry) {
		e.Restored = true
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

func appendStamp(buf []byte, pos unit.Position, watermark unit.Time) []byte {
	var body [16]byte
	binary.LittleEndian.PutUint64(body[:], uint64(pos))
	binary.LittleEndian.PutUint64(body[8:], uint64(watermark))
	return book.AppendNote(buf, noteStamp, body[:])
}

func appendClear(buf []byte, until unit.Time) []byte {
	return book.AppendNote(buf, noteClear, binary.LittleEndian.AppendUint64(nil, uint64(until)))
}

func appendState(buf []byte, s state) []byte { return book.AppendNote(buf, noteState, wire.Marshal(s)) }

func appendRoute(buf []byte, r *route) []byte {
	return book.AppendNote(buf, noteRoute, wire.Marshal(routeNote{Number: r.number, Path: r.path, Links: r.links}))
}
