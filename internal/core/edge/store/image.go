package store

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
	"headroom/internal/core/edge/events"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Undated is the time of a tombstone that was made while the clock was not trusted.
const Undated unit.Time = 0

// Image is everything that a log rebuilds, be it this disk's or a backup's copy.
type Image struct {
	Book      *book.Book
	Routes    routes.Table
	History   events.History
	Links     linkStates
	listed    routes.Listed
	State     *record.State
	Accounts  record.Accounts
	Refuted   record.Refutation
	InPlace   bool       // See record.InPlace.
	Marked    bool       // See record.Marked.
	Watermark unit.Time  // Reservations that expire by this time have ended.
	Unshared  uint64     // Unless it is zero, the edge's other machine may go on without the events from this one on.
	undated   []book.Key // These tombstones wait for a trusted clock.
	Burials   burials
	overflow  overflow
	Memory    Memory
	Room      int // Its reservations and ended ids may count as so many bytes of memory.

	accountBytes int // A base has last taken so many for the Accounts.

	unconfirmed unit.Time // No peer has confirmed the time since the releases from then on. It is zero if there are none.
	redating    bool      // The time has leapt, and some tombstones may still have their dates from before.

	// These are used only while a log is replayed.
	noted    *routes.Notes
	lastEnds lastEnds

	lastRevisions []end     // See replayRevision.
	now           unit.Time // This is the time of the next event.
}

// NewImage returns that of an empty log.
func NewImage(has Memory) *Image {
	m := &Image{Book: book.New(), Routes: routes.NewTable(), History: events.NewHistory(), listed: routes.Listed{}, State: new(record.State)}
	m.noted = routes.NewNotes(&m.Routes)
	m.Fit(has)
	return m
}

func (m *Image) Head() *record.Head {
	return &record.Head{
		State: *m.State, Watermark: m.Watermark, Events: m.History.Note(),
		Links: m.Links, Listed: slices.Collect(maps.Keys(m.listed)), Unconfirmed: m.unconfirmed, Redating: m.redating, Burials: m.Burials.After(m.Watermark),
		Unshared: m.Unshared,
	}
}

// Replay applies a frame. It forgets ended ids as the edge that wrote the log did, since a long
// log may name many more of them than were ever in memory together.
func (m *Image) Replay(f disk.Frame) error { return m.replay(f, math.MaxInt) }

// Follow is Replay for a log that is still being written. It forgets more ids than the frame can have ended,
// but not all that are due after an idle minute, since the leader's next answers would wait for that.
func (m *Image) Follow(f disk.Frame) error {
	const least = 256
	m.forgetDated()
	return m.replay(f, least+len(f.Data)/8)
}

func (m *Image) replay(f disk.Frame, mostForgotten int) error {
	if err := m.Book.Replay(f.Data, m); err != nil {
		return err
	}
	if len(m.undated) == 0 && !m.redating {
		m.Book.Forget(m.Watermark, mostForgotten)
	}
	return nil
}

// forgetDated lets go of the oldest undated tombstones that the log has dated since, so that a replay can go on forgetting ended ids.
func (m *Image) forgetDated() {
	for ; len(m.undated) > 0; m.undated = m.undated[1:] {
		if until, dead := m.Book.DeadUntil(m.undated[0]); dead && until == Undated {
			return
		}
	}
	m.undated = nil
}

// replayPut puts an entry into the book, on the route of a note.
func (m *Image) replayPut(k book.Key, text []byte, e book.Entry, n *routes.Noted) {
	e.Route = m.noted.Join(n)
	old, state := m.Book.Find(k)
	if state == book.Live && old.Revised() != e.Revised() {
		m.replayRevision(k, old.Revised())
	}
	m.noted.Leave(old, state)
	if m.Book.PutBytes(k, text, e); e.Covered {
		m.Book.SetCovered(k)
	}
}

// Put implements book.Reader.
func (m *Image) Put(k book.Key, text []byte, e book.Entry) error {
	n, err := m.noted.Find(e.Route)
	if err == nil {
		m.replayPut(k, text, e, n)
	}
	return err
}

// Event implements book.Reader.
func (m *Image) Event(k book.Key, text []byte, e book.Entry, v book.Event) error {
	if v.Kind == call.Admitted {
		e.Began = cmp.Or(v.At, m.now)
	} else if v.Ends() {
		m.replayEnd(k, &e)
	}
	n, err := m.noted.Find(e.Route)
	switch {
	case err != nil:
		return err
	case v.Number != 0:
		m.History.AddPast(v, text, &e, n.Names)
		return nil
	case v.Ends():
		m.noted.Leave(m.Book.Find(k))
		m.End(k, v.Until)
	default:
		m.replayPut(k, text, e, n)
	}
	e.Covered = false
	m.History.Add(v, m.now, text, &e, n.Names)
	return nil
}

// EndEvent implements book.Reader.
func (m *Image) EndEvent(k book.Key, v book.Event) {
	e, state := m.Book.Find(k)
	if state == book.Live {
		m.replayEnd(k, &e)
		m.History.Add(v, m.now, m.Book.Text(k), &e, m.Routes.ByNumber[e.Route].Names)
	} else { // No log should lack the entry. If one does, readers of events are told, and the reservations still open.
		m.History.SkipTo(m.History.Next + 1)
	}
	m.noted.Leave(e, state)
	m.End(k, v.Until)
}

// End implements book.Reader.
func (m *Image) End(k book.Key, until unit.Time) {
	m.Book.End(k, until)
	if until == Undated {
		m.undated = append(m.undated, k)
	}
}

// Each visits every live entry at once, so it is for starts and lost disks only.
func (m *Image) Each(visit func(k book.Key, text []byte, e book.Entry)) {
	for cursor := m.Book.Scan(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.Book.Scan(cursor, math.MaxInt32, visit)
	}
}

// Note implements book.Reader.
func (m *Image) Note(tag byte, body []byte) error {
	switch tag {
	case record.NoteState:
		return m.replayState(body)
	case record.NoteRoute:
		return m.noted.ReplayRoute(body)
	case record.NoteLinkName:
		return decoding(body, m.noted.ReplayLinkName)
	case record.NoteLinkState:
		return decoding(body, func(state wire.LinkState) { m.Links.take(state) })
	case record.NoteEvents:
		return decoding(body, m.History.ReplayNote)
	case record.NoteWitness:
		return decoding(body, func(w record.Witness) { m.State.Witnessed.Take(w) })
	case record.NoteAccount:
		return decoding(body, func(a record.Account) { m.Accounts.Take(a) })
	case record.NoteBurials:
		return decoding(body, func(b record.Burials) { *m.Burials.of(b.Tenant, b.Until, m.Watermark) = b })
	case record.NoteOverflow:
		var n record.Overflow
		return cmp.Or(codec.Unmarshal(body, &n), m.overflow.take(&n))
	case record.NoteRefutation:
		return codec.Unmarshal(body, &m.Refuted)
	case record.NoteInPlace:
		m.InPlace, m.Marked = true, m.Marked || len(body) > 0
		return nil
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

func (m *Image) replayState(body []byte) error {
	was := m.State.Lineage.Head()
	err := codec.Unmarshal(body, m.State)
	if m.State.Lineage.Head().Run != was.Run {
		m.Refuted, m.InPlace, m.Marked = record.Refutation{}, false, false
	}
	if m.State.Lineage.Head().Run != was.Run || !m.State.Trusted {
		m.Accounts = nil
	}
	if m.State.Lineage.Head().Incarnation != was.Incarnation {
		m.Book.Uncover()
		m.Unshared = 0
	}
	return err
}

func (m *Image) replayWords(tag byte, body []byte) error {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(body[i*record.WordBytes:]) }
	switch words := len(body) / record.WordBytes; {
	case len(body)%record.WordBytes != 0:
		return fmt.Errorf("note %d is unknown or malformed", tag)
	case tag == record.NoteTime && words == 1:
		m.now = unit.Time(word(0))
	case tag == record.NoteFrameEnd && words == 2 && len(m.State.Lineage) > 0:
		m.State.Lineage.Reach(unit.Position(word(0)))
		m.Watermark = max(m.Watermark, unit.Time(word(1)))
	case tag == record.NoteUnconfirmed && words == 1:
		m.unconfirmed = unit.Time(word(0))
	case tag == record.NoteUnshared && words == 1:
		m.Unshared = word(0)
	case tag == record.NoteRedating && words == 1:
		m.redating = word(0) != 0
	case tag == record.NoteListed, tag == record.NoteUnlisted:
		m.listed.ReplayNote(tag, body)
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

// Worth is how many bytes it takes to restate the tables.
func (m *Image) Worth() int {
	live, dead := m.Book.RecordBytes()
	return live + dead + m.Routes.Memory/8 + worthOf(m.overflow.loggedBytes()) + m.accountBytes
}

// OwedToEnds is how many bytes it takes to end every live entry, and to restate its tombstone.
func (m *Image) OwedToEnds() int {
	return 2*book.EndBytes*m.Book.Live() + (book.EndBytes+2*book.BarBytes)*m.Book.Sequenced()
}

// Owed is how many bytes let the edge compact with no help from a trim, and keep no end waiting meanwhile.
func (m *Image) Owed() int { return m.Worth() + m.OwedToEnds() }
