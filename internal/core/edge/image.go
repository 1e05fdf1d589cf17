package edge

import (
	"encoding/binary"
	"errors"
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// These notes are admission's.
const (
	noteClassRoute byte = iota + 32 // A classRouteNote is a noteRoute for a route with a class.
	noteHistory                     // The events that follow have this stream, and are numbered from here.
	noteLinkState                   // It holds a wire.LinkState.
	noteTime                        // The events that follow happened at this time.
	noteLinkName                    // A linkNameNote names a link in the routes that are noted after it.
	noteEndings                     // It holds some endings, or none to say that all are forgotten.
	noteBreak                       // It is a noteHistory that adds to the former streams.
)

// undated is the time of a tombstone that was made while the clock was not trusted.
const undated unit.Time = 0

type routeNote struct {
	_      struct{} `cbor:",toarray"`
	Number book.Route
	Path   string
	Links  []unit.LinkID
}

type classRouteNote struct {
	_          struct{} `cbor:",toarray"`
	Route      routeNote
	Class      string
	ShownClass string
}

type linkNameNote struct {
	_    struct{} `cbor:",toarray"`
	Link unit.LinkID
	Name string
}

// image is everything that a log rebuilds, be it this disk's or a backup's copy.
type image struct {
	book      *book.Book
	endings   endings
	routes    routeTable
	history   history
	links     linkStates
	listed    listedRoutes
	state     state
	replayed  *recovery.Record // This is the history as the log had it. It is nil for an empty log.
	watermark unit.Time        // Reservations that expire by this time have ended.
	whole     bool             // The book holds all that the record claims. A backup may have missed part of the log.
	undated   []book.Key       // These tombstones wait for a trusted clock.

	lastTerms map[endedID]lastTerms // They are kept by holder, for as long as the endings are.

	unconfirmed unit.Time // No peer has confirmed the time since the releases from then on. It is zero if there are none.
	redating    bool      // The time has leapt, and some tombstones may still have their dates from before.

	noted   *notedRoutes // These two are used only while a log is replayed.
	oldEnds oldEnds
}

func newImage() *image {
	m := &image{book: book.New(), routes: routeTable{byKey: map[string]*route{}}, history: newHistory(), listed: listedRoutes{}, oldEnds: oldEnds{}}
	m.noted = newNotedRoutes(&m.routes)
	return m
}

// replay applies a frame. It forgets ended ids as the edge that wrote the log did, since a long
// log may name many more of them than were ever in memory together.
func (m *image) replay(f disk.Frame) error {
	if err := m.book.Replay(f.Data, m); err != nil {
		return err
	}
	if m.replayed == nil {
		return errors.New("it does not begin with a state")
	}
	m.whole = m.whole || f.Trim
	if len(m.undated) == 0 && !m.redating {
		m.book.Forget(m.watermark, math.MaxInt)
	}
	return nil
}

// commonEnd is the first event that another run from the replayed log may have shown otherwise, or zero if that is not known.
func (m *image) commonEnd() uint64 {
	if m.replayed == nil || !m.replayed.Confirmed() {
		return m.state.CommonEvents
	}
	return m.history.next
}

// partsAt reports whether a frame of a copy begins afresh: its backup missed some of the log before it, or it is another history's.
func (m *image) partsAt(f disk.Frame) bool {
	if !f.Base || m.replayed == nil {
		return false
	}
	var s loggedState
	tag, body := book.FirstNote(f.Data)
	return tag != noteState || wire.Unmarshal(body, &s) != nil || s.Check() != nil || !s.Lineage.Continues(m.replayed.Lineage.Head())
}

// replayPut puts an entry into the book, on the route of a note.
func (m *image) replayPut(k book.Key, text []byte, e book.Entry, n *notedRoute) {
	e.Route = m.noted.join(n)
	m.noted.leave(m.book.Find(k))
	m.book.PutBytes(k, text, m.stamped(e))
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
	n, err := m.noted.find(e.Route)
	switch {
	case err != nil:
		return err
	case v.Number != 0:
		m.history.addPast(v, text, &e, n.names)
		return nil
	case v.Ends():
		m.noted.leave(m.book.Find(k))
		m.bury(k, e, v)
	default:
		m.replayPut(k, text, e, n)
	}
	m.history.add(v.Kind, text, &e, n.names)
	return nil
}

// EndEvent implements book.Reader.
func (m *image) EndEvent(k book.Key, v book.Event) {
	e, state := m.book.Find(k)
	if state == book.Live {
		m.history.add(v.Kind, m.book.Text(k), &e, m.routes.byNumber[e.Route].routeNames)
	} else { // No log should lack the entry. If one does, readers of events are told, and the reservations still open.
		m.history.skipTo(m.history.next + 1)
	}
	m.noted.leave(e, state)
	m.bury(k, e, v)
}

// bury replaces an entry that an event has ended with its tombstone. Only a release ends a restored one for certain.
func (m *image) bury(k book.Key, e book.Entry, v book.Event) {
	if e.Restored && v.Kind != call.Released {
		m.book.Drop(k)
		k = uncertainKey(k, v.Kind)
	}
	m.End(k, v.Until)
}

// End implements book.Reader.
func (m *image) End(k book.Key, until unit.Time) {
	m.countOldEnd(k)
	m.book.End(k, until)
	if until == undated {
		m.undated = append(m.undated, k)
	}
}

// Note implements book.Reader.
func (m *image) Note(tag byte, body []byte) error {
	switch {
	case tag == noteRoute, tag == noteClassRoute:
		return m.noted.replayRoute(tag, body)
	case tag == noteLinkName:
		return m.noted.replayLinkName(body)
	case tag == noteLinkState:
		var state wire.LinkState
		err := wire.Unmarshal(body, &state)
		m.links.take(state)
		return err
	case (tag == noteHistory || tag == noteBreak) && len(body) > 0 && len(body)%streamBytes == 0:
		m.history.replayNote(tag, body)
	case tag == noteTime && len(body) == 8:
		m.history.now = unit.Time(binary.LittleEndian.Uint64(body))
	case tag == noteUnconfirmed && len(body) == 8:
		m.unconfirmed = unit.Time(binary.LittleEndian.Uint64(body))
	case tag == noteRedating && len(body) == 1:
		m.redating = body[0] != 0
	case tag == noteOneHolder && len(body) == 16:
		m.spareOthers(book.Key{binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[8:])})
	case tag == noteEndings && len(body)%endingBytes == 0:
		m.endings.replayNote(body)
	case (tag == noteListed || tag == noteUnlisted) && len(body)%routeMarkBytes == 0:
		m.listed.replayNote(tag, body)
	case tag == noteDoubt && m.replayed != nil:
		m.doubtAll(m.replayed)
	case tag == noteKeep:
		m.keepAll(m.nextStamp())
	case tag == noteClear && len(body) == 8:
		m.clearRestored(unit.Time(binary.LittleEndian.Uint64(body)))
	default:
		return m.replayNote(tag, body)
	}
	return nil
}

// each visits every live entry at once, so it is for starts and lost disks only.
func (m *image) each(visit func(k book.Key, text []byte, e book.Entry)) {
	for cursor := m.book.Scan(0, math.MaxInt32, visit); cursor != 0; {
		cursor = m.book.Scan(cursor, math.MaxInt32, visit)
	}
}

func (m *image) clearRestored(until unit.Time) {
	m.each(func(k book.Key, _ []byte, e book.Entry) {
		if e.Restored {
			m.book.End(k, until)
		}
	})
}
