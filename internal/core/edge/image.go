package edge

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// undated is the time of a tombstone that was made while the clock was not trusted.
const undated unit.Time = 0

// image is everything that a log rebuilds, be it this disk's or a backup's copy.
type image struct {
	book      *book.Book
	routes    routeTable
	history   history
	links     linkStates
	listed    listedRoutes
	state     *record.State
	refuted   record.Refutation
	watermark unit.Time  // Reservations that expire by this time have ended.
	undated   []book.Key // These tombstones wait for a trusted clock.
	memory    memory
	room      int // Its reservations and ended ids may count as so many bytes of memory.

	unconfirmed unit.Time // No peer has confirmed the time since the releases from then on. It is zero if there are none.
	redating    bool      // The time has leapt, and some tombstones may still have their dates from before.

	// These are used only while a log is replayed.
	noted *notedRoutes
	now   unit.Time // This is the time of the next event.
}

// newImage returns that of an empty log.
func newImage(has memory) *image {
	m := &image{book: book.New(), routes: newTable(), history: newHistory(), listed: listedRoutes{}, state: new(record.State)}
	m.noted = newNotedRoutes(&m.routes)
	m.fit(has)
	return m
}

func (m *image) head() *record.Head {
	return &record.Head{
		State: *m.state, Watermark: m.watermark, Events: record.Events{Next: m.history.next, Streams: m.history.streams},
		Links: m.links, Listed: slices.Collect(maps.Keys(m.listed)), Unconfirmed: m.unconfirmed, Redating: m.redating,
	}
}

// replay applies a frame. It forgets ended ids as the edge that wrote the log did, since a long
// log may name many more of them than were ever in memory together.
func (m *image) replay(f disk.Frame) error {
	if err := m.book.Replay(f.Data, m); err != nil {
		return err
	}
	if len(m.undated) == 0 && !m.redating {
		m.book.Forget(m.watermark, math.MaxInt)
	}
	return nil
}

// replayPut puts an entry into the book, on the route of a note.
func (m *image) replayPut(k book.Key, text []byte, e book.Entry, n *notedRoute) {
	e.Route = m.noted.join(n)
	m.noted.leave(m.book.Find(k))
	m.book.PutBytes(k, text, e)
}

// Put implements book.Reader.
func (m *image) Put(k book.Key, text []byte, e book.Entry) error {
	n, err := m.noted.find(e.Route)
	if err == nil {
		m.replayPut(k, text, e, n)
	}
	return err
}

// Event implements book.Reader.
func (m *image) Event(k book.Key, text []byte, e book.Entry, v book.Event) error {
	if v.Kind == call.Admitted {
		e.Began = cmp.Or(v.At, m.now)
	}
	n, err := m.noted.find(e.Route)
	switch {
	case err != nil:
		return err
	case v.Number != 0:
		m.history.addPast(v, text, &e, n.names)
		return nil
	case v.Ends():
		m.noted.leave(m.book.Find(k))
		m.End(k, v.Until)
	default:
		m.replayPut(k, text, e, n)
	}
	m.history.add(v.Kind, m.now, text, &e, n.names)
	return nil
}

// EndEvent implements book.Reader.
func (m *image) EndEvent(k book.Key, v book.Event) {
	e, state := m.book.Find(k)
	if state == book.Live {
		m.history.add(v.Kind, m.now, m.book.Text(k), &e, m.routes.byNumber[e.Route].Names)
	} else { // No log should lack the entry. If one does, readers of events are told, and the reservations still open.
		m.history.skipTo(m.history.next + 1)
	}
	m.noted.leave(e, state)
	m.End(k, v.Until)
}

// End implements book.Reader.
func (m *image) End(k book.Key, until unit.Time) {
	m.book.End(k, until)
	if until == undated {
		m.undated = append(m.undated, k)
	}
}

// each visits every live entry at once, so it is for starts and lost disks only.
func (m *image) each(visit func(k book.Key, text []byte, e book.Entry)) {
	for cursor := m.book.Scan(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.Scan(cursor, math.MaxInt32, visit)
	}
}

// Note implements book.Reader.
func (m *image) Note(tag byte, body []byte) error {
	switch tag {
	case record.NoteState:
		return m.replayState(body)
	case record.NoteRoute:
		return m.noted.replayRoute(body)
	case record.NoteLinkName:
		return decoding(body, m.noted.replayLinkName)
	case record.NoteLinkState:
		return decoding(body, func(state wire.LinkState) { m.links.take(state) })
	case record.NoteEvents:
		return decoding(body, m.history.replayNote)
	case record.NoteWitness:
		return decoding(body, func(w record.Witness) { m.state.Witnessed.Take(w) })
	case record.NoteRefutation:
		return codec.Unmarshal(body, &m.refuted)
	case record.NoteWhole:
		return nil
	}
	return m.replayWords(tag, body)
}

func decoding[T any](body []byte, take func(T)) error {
	var v T
	err := codec.Unmarshal(body, &v)
	if err == nil {
		take(v)
	}
	return err
}

func (m *image) replayState(body []byte) error {
	run := m.state.Lineage.Head().Run
	err := codec.Unmarshal(body, m.state)
	if m.state.Lineage.Head().Run != run {
		m.refuted = record.Refutation{}
	}
	return err
}

func (m *image) replayWords(tag byte, body []byte) error {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(body[i*record.WordBytes:]) }
	switch words := len(body) / record.WordBytes; {
	case len(body)%record.WordBytes != 0:
		return fmt.Errorf("note %d is unknown or malformed", tag)
	case tag == record.NoteTime && words == 1:
		m.now = unit.Time(word(0))
	case tag == record.NoteFrameEnd && words == 2 && len(m.state.Lineage) > 0:
		m.state.Lineage.Reach(unit.Position(word(0)))
		m.watermark = max(m.watermark, unit.Time(word(1)))
	case tag == record.NoteUnconfirmed && words == 1:
		m.unconfirmed = unit.Time(word(0))
	case tag == record.NoteRedating && words == 1:
		m.redating = word(0) != 0
	case tag == record.NoteListed, tag == record.NoteUnlisted:
		m.listed.replayNote(tag, body)
	default:
		return fmt.Errorf("note %d is unknown or out of place", tag)
	}
	return nil
}

// linkStates is the operators' latest word on each link that has ever been declared down or up.
// The log holds it, so that an edge which restarts while cut off still knows.
type linkStates []wire.LinkState

// take keeps a state if it is news, and reports whether it is.
func (l *linkStates) take(state wire.LinkState) bool {
	i := slices.IndexFunc(*l, func(known wire.LinkState) bool { return known.Link == state.Link })
	switch {
	case i < 0:
		*l = append(*l, state)
	case state.At > (*l)[i].At:
		(*l)[i] = state
	default:
		return false
	}
	return true
}

// worth is how many bytes it takes to restate the tables.
func (m *image) worth() int {
	live, dead := m.book.RecordBytes()
	return live + dead + m.routes.memory/8
}

// owedToEnds is how many bytes it takes to end every live entry, and to restate its tombstone.
func (m *image) owedToEnds() int { return 2 * book.EndBytes * m.book.Live() }

// owed is how many bytes let the edge compact with no help from a trim, and keep no end waiting meanwhile.
func (m *image) owed() int { return m.worth() + m.owedToEnds() }
