package migrate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file replays an edge's log of formats 1 to 4.

// A record's first byte is its kind.
const (
	recordPut = iota + 1
	recordRestored
	recordEnd
	recordNote
	recordFullPut
	recordEvent
	recordPastEvent
	recordEndEvent
)

// The flags of an entry.
const (
	flagRestored = 1 << iota
	flagStranded
	flagLabelled
	flagStamped
	flagRevised
	flagAsked
)

// The tags of notes.
const (
	noteState       = 1
	noteRoute       = 2
	noteFrameEnd    = 3
	noteClear       = 4 // Every restored entry is dead until the time that it holds.
	noteDoubt       = 5 // Every entry is restored from here on.
	noteKeep        = 6 // Every entry is ordinary from here on.
	noteWitness     = 16
	noteUnconfirmed = 24
	noteRedating    = 25
	noteOneHolder   = 26
	noteClassRoute  = 32
	noteHistory     = 33
	noteLinkState   = 34
	noteTime        = 35
	noteLinkName    = 36
	noteEndings     = 37
	noteBreak       = 38
	noteListed      = 48
	noteUnlisted    = 49
)

// image is all that an edge's log adds up to.
type image struct {
	plan        *plan.Plan
	part        shard // Of other ids, it has only the places of their events.
	state       state
	watermark   unit.Time
	live        map[book.Key]*reservation
	dead        map[book.Key]unit.Time // The time is zero for an id that ended while the clock was not trusted.
	admitted    int
	links       map[unit.LinkID]linkState
	listed      map[record.RouteMark]bool
	unconfirmed unit.Time
	redating    bool

	stream, next uint64 // These are the events' name, and the number of the next one.
	now          unit.Time
	past, recent []event // The first are newest first, and come before the second.

	routes    map[book.Route]*record.Names
	linkNames map[unit.LinkID]string
}

// shard is one of so many equal parts of the ids.
type shard struct{ index, of uint64 }

func (s shard) has(k book.Key) bool { return k[0]%s.of == s.index }

type reservation struct {
	book.Entry
	key      book.Key
	text     []byte
	route    *record.Names
	serial   int // So many were admitted before it.
	restored bool
}

type event struct {
	*reservation // It is nil for an id of another shard.
	kind         call.EventKind
	at           unit.Time
}

// reader returns zeros once it has run short.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) more() bool { return r.err == nil && len(r.rest) > 0 }

func (r *reader) bytes(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.err, r.rest = errMalformed, nil
		return make([]byte, min(n, 1<<10))
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte      { return r.bytes(1)[0] }
func (r *reader) word() uint64    { return le.Uint64(r.bytes(8)) }
func (r *reader) time() unit.Time { return unit.Time(r.word()) }
func (r *reader) key() book.Key   { return book.Key{r.word(), r.word()} }

func (r *reader) varint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.err = errMalformed
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func replayEdge(frames []disk.Frame, p *plan.Plan) (*image, error) {
	return replay(p, shard{of: 1}, func(visit func(disk.Frame) error) error {
		for _, f := range frames {
			if err := visit(f); err != nil {
				return err
			}
		}
		return nil
	})
}

func replay(p *plan.Plan, part shard, eachFrame func(visit func(disk.Frame) error) error) (*image, error) {
	m := &image{
		plan: p, part: part, next: 1, live: map[book.Key]*reservation{}, dead: map[book.Key]unit.Time{}, links: map[unit.LinkID]linkState{},
		listed: map[record.RouteMark]bool{}, routes: map[book.Route]*record.Names{}, linkNames: map[unit.LinkID]string{},
	}
	err := eachFrame(func(f disk.Frame) (err error) {
		for r := (&reader{rest: f.Data}); r.more() && err == nil; {
			err = m.record(r)
		}
		return err
	})
	if err == nil && len(m.state.Lineage) == 0 {
		return nil, errMalformed
	}
	return m, err
}

func (m *image) record(r *reader) error {
	switch kind := r.byte(); kind {
	case recordPut:
		m.put(m.own(m.entry(r, 0)))
	case recordRestored:
		m.put(m.own(m.entry(r, flagRestored)))
	case recordFullPut:
		m.put(m.own(m.entry(r, r.byte())))
	case recordEnd:
		m.end(r.key(), r.time())
	case recordEvent:
		m.event(call.EventKind(r.byte()), m.own(m.entry(r, r.byte())))
	case recordPastEvent:
		m.pastEvent(call.EventKind(r.byte()), m.entry(r, r.byte()), r.time())
	case recordEndEvent:
		m.endEvent(call.EventKind(r.byte()), r.key(), r.time())
	case recordNote:
		if tag, body := r.byte(), r.bytes(r.varint()); r.err == nil {
			return m.note(tag, body)
		}
	default:
		return fmt.Errorf("a record is of the unknown kind %d", kind)
	}
	return r.err
}

// entry reads a reservation. In the record of an event, its Terms may stand for something else.
func (m *image) entry(r *reader, flags byte) reservation {
	e, idLen := reservation{restored: flags&flagRestored != 0}, uint64(r.byte())
	e.Stranded = flags&flagStranded != 0
	if flags&flagLabelled != 0 {
		e.GroupLen, e.OwnerLen = r.byte(), r.byte()
	}
	if flags&flagStamped != 0 {
		r.varint()
	}
	if flags&flagRevised != 0 {
		e.Revision = call.Revision(r.word())
	}
	if flags&flagAsked != 0 {
		e.Asked = r.varint()
	}
	e.text = r.bytes(idLen + uint64(e.GroupLen) + uint64(e.OwnerLen))
	e.key = book.KeyOf(string(e.text[:idLen]))
	e.Rate, e.route, e.Expires, e.Terms = unit.Kbps(r.varint()), m.routes[book.Route(r.varint())], r.time(), r.word()
	if e.route == nil {
		r.err = errMalformed
	}
	return e
}

// own returns a reservation to be kept, or nil if it is of another shard.
func (m *image) own(e reservation) *reservation {
	if !m.part.has(e.key) {
		return nil
	}
	e.text = slices.Clone(e.text) // Otherwise it would keep its frame in memory.
	return new(e)
}

func (m *image) put(e *reservation) {
	if e == nil {
		return
	}
	if was := m.live[e.key]; was != nil {
		e.serial = was.serial
	} else {
		e.serial = m.admitted
		m.admitted++
	}
	m.live[e.key] = e
	delete(m.dead, e.key)
}

func (m *image) end(k book.Key, until unit.Time) {
	if m.part.has(k) {
		delete(m.live, k)
		m.dead[k] = max(m.dead[k], until)
	}
}

func (m *image) event(kind call.EventKind, e *reservation) {
	if e != nil && kind.Ends() {
		m.end(e.key, unit.Time(e.Terms))
	} else {
		m.put(e)
	}
	m.addEvent(kind, e)
}

func (m *image) endEvent(kind call.EventKind, k book.Key, until unit.Time) {
	if e := m.live[k]; e != nil || !m.part.has(k) {
		m.addEvent(kind, e)
	} else {
		m.skipTo(m.next + 1)
	}
	m.end(k, until)
}

func (m *image) addEvent(kind call.EventKind, e *reservation) {
	if len(m.recent) == 2*call.KeptEvents {
		m.past, m.recent = nil, slices.Delete(m.recent, 0, call.KeptEvents)
	}
	m.recent = append(m.recent, event{e, kind, m.now})
	m.next++
}

// pastEvent takes a restated event, if it is the one just before those that are kept.
func (m *image) pastEvent(kind call.EventKind, e reservation, at unit.Time) {
	if number := e.Terms; number == m.next-uint64(len(m.recent)+len(m.past))-1 {
		m.past = append(m.past, event{m.own(e), kind, at})
	}
}

// skipTo forgets every event, unless the next one has this number anyway.
func (m *image) skipTo(next uint64) {
	if next != m.next {
		m.past, m.recent, m.next = nil, nil, next
	}
}

func (m *image) note(tag byte, body []byte) error {
	r := &reader{rest: body}
	switch tag {
	case noteState:
		return decoded(body, m.setState)
	case noteRoute:
		return decoded(body, func(n routeNote) { m.addRoute(classRouteNote{Route: n}) })
	case noteClassRoute:
		return decoded(body, m.addRoute)
	case noteLinkName:
		return decoded(body, func(n linkNameNote) { m.linkNames[n.Link] = n.Name })
	case noteLinkState:
		return decoded(body, m.setLinkState)
	case noteWitness:
		return decoded(body, m.state.bearWitness)
	case noteFrameEnd:
		if len(m.state.Lineage) == 0 {
			return errMalformed
		}
		m.state.head().Pos = unit.Position(r.word())
		m.watermark = max(m.watermark, r.time())
	case noteHistory, noteBreak:
		m.stream = r.word()
		m.skipTo(r.word())
	case noteTime:
		m.now = r.time()
	case noteUnconfirmed:
		m.unconfirmed = r.time()
	case noteRedating:
		m.redating = r.byte() != 0
	case noteListed, noteUnlisted:
		for r.more() {
			m.listed[record.RouteMark(r.word())] = tag == noteListed
		}
	case noteDoubt, noteKeep:
		m.setRestored(tag == noteDoubt)
	case noteClear:
		m.endRestored(r.time())
	case noteOneHolder:
		delete(m.dead, r.key()) // A later reservation may have had the id.
	case noteEndings: // They served only to merge copies.
	default:
		return fmt.Errorf("a note has the unknown tag %d", tag)
	}
	return r.err
}

func decoded[T any](body []byte, take func(T)) error {
	var v T
	err := cbor.Unmarshal(body, &v)
	if err == nil {
		take(v)
	}
	return err
}

func (m *image) setState(s state) {
	if s.Format == 1 && len(m.state.Lineage) > 0 && len(s.Lineage) > 0 && m.state.head().Incarnation != s.head().Incarnation {
		m.setRestored(true) // Format 1 has no noteDoubt.
	}
	m.state = s
}

func (m *image) setRestored(restored bool) {
	for _, e := range m.live {
		e.restored = restored
	}
}

func (m *image) endRestored(until unit.Time) {
	for k, e := range m.live {
		if e.restored {
			m.end(k, until)
		}
	}
}

func (m *image) setLinkState(s linkState) {
	if known, found := m.links[s.Link]; !found || s.At > known.At {
		m.links[s.Link] = s
	}
}

func (m *image) addRoute(n classRouteNote) {
	r := &record.Names{Path: n.Route.Path, Links: n.Route.Links, Class: n.Class, ShownClass: n.ShownClass}
	for _, id := range r.Links {
		name, noted := m.linkNames[id]
		if !noted && int(id) < len(m.plan.Links) { // Format 1 has no names.
			name = m.plan.Links[id].Name
		}
		r.LinkNames = append(r.LinkNames, name)
	}
	m.routes[n.Route.Number] = r
}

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
