package book

import (
	"encoding/binary"
	"errors"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A record's first byte is its kind. Times and hashes are little-endian words, as varints would be longer.
// An entry is written as its flags, its id's length, what the flags announce, its text, its rate and route as varints, and its expiry.
const (
	recordPut       = iota + 1 // entry, terms
	recordEnd                  // key, until
	recordNote                 // tag, length as a varint, body
	recordEvent                // event kind, entry, and then terms, or until if the event ends the entry
	recordPastEvent            // the same with the event's number in place of the terms, and then its time
	recordEndEvent             // event kind, key, until
	recordBar                  // key, until, and a Bar as three words. Feature version 8 added it.
)

// The flags of an entry. They are a varint, so a further field takes the next flag and leaves every stored record as it is.
const (
	flagStranded = 1 << iota
	flagLabelled // The lengths of the group and the owner follow that of the id.
	flagBegan    // Then comes a word.
	flagRevised  // Then comes a word.
	flagAsked    // Then comes a varint. Before feature version 7 it had 16 bits.
	flagTenant   // Then comes the length of the tenant. Feature version 6 added it.
	flagHeld     // Then come two words. Feature version 7 added it.
	flagCovered  // Feature version 8 added it.
	flagSequence // Then comes a word. Feature version 8 added it.
	allFlags     = 1<<iota - 1
)

// The usual sizes of records, apart from the text.
const (
	putBytes = 40
	// PutExcess is by how much the record of a live entry may be longer than RecordBytes counts it.
	PutExcess = 20
	// EndBytes is that of a tombstone, and about that of the end of an entry which is Stated.
	EndBytes = 25
	// EventBytes is that of a restated event.
	EventBytes = 44
)

// Event is what a record says of a change, beside the entry that it leaves.
type Event struct {
	Kind        call.EventKind
	Renewal     bool      // It changes nothing but the expiry.
	Unconfirmed bool      // The entry reads so. Feature version 7 added it.
	Covers      bool      // It confirms the entry. A record says that in the entry, and not here.
	Note        call.Note // Feature version 8 added it.
	Until       unit.Time // If the event ends the entry, its id stays dead until then.

	// These are set in an event that is only restated, and changes no entry. The first event is number 1.
	Number uint64
	At     unit.Time
}

// Ends reports whether the event ends its entry.
func (v Event) Ends() bool { return v.Kind.Ends() }

// These share a byte with an event's kind.
const (
	noteShift      = 3 // The kind has the bits below.
	unconfirmedBit = 1 << 6
	renewalBit     = 1 << 7
)

func (v Event) tag() byte {
	tag := byte(v.Kind) | byte(v.Note)<<noteShift
	if v.Renewal {
		tag |= renewalBit
	}
	if v.Unconfirmed {
		tag |= unconfirmedBit
	}
	return tag
}

func eventWithTag(tag byte) Event {
	return Event{
		Kind: call.EventKind(tag & (1<<noteShift - 1)), Note: call.Note(tag>>noteShift) & call.MaxNote,
		Renewal: tag&renewalBit != 0, Unconfirmed: tag&unconfirmedBit != 0,
	}
}

// IsWellFormed reports whether an event has a kind, and a note only if it is a release.
func (v Event) IsWellFormed() bool {
	return call.Admitted <= v.Kind && v.Kind <= call.Dropped && v.Note <= call.MaxNote && (v.Note == 0 || v.Kind == call.Released)
}

// Renews reports whether an entry differs from another only by a later expiry, as far as callers can see.
func (e *Entry) Renews(old Entry) bool {
	later := e.Expires > old.Expires
	old.Expires, old.Hold, old.Sequence, old.Terms = e.Expires, e.Hold, e.Sequence, e.Terms
	return later && *e == old
}

// ParsePastEvent reads just the record of one restated event. The text points into the data.
func ParsePastEvent(data []byte) (text []byte, e Entry, v Event, err error) {
	var c record
	d := decoder{rest: data}
	if formed := d.record(&c); !formed || c.kind != recordPastEvent {
		return nil, Entry{}, Event{}, ErrMalformed
	}
	return c.text, c.entry, c.event, nil
}

// ErrMalformed means that data is not a sequence of whole records.
var ErrMalformed = errors.New("malformed reservation record")

// AppendPut appends the record of a Put that is no event.
func AppendPut[T string | []byte](buf []byte, text T, e Entry) []byte {
	return e.appendFigures(append(e.appendHead(append(buf, recordPut), len(text)), text...), e.Terms)
}

// AppendEvent appends the record of an event, which also stands for the Put or End that it implies.
func AppendEvent(buf, text []byte, e *Entry, v Event) []byte {
	kind, last := byte(recordEvent), e.Terms
	if v.Number != 0 {
		kind, last = recordPastEvent, v.Number
	} else if v.Ends() {
		last = uint64(v.Until)
	}
	buf = e.appendFigures(append(e.appendHead(append(buf, kind, v.tag()), len(text)), text...), last)
	if kind == recordPastEvent {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(v.At))
	}
	return buf
}

// AppendEndEvent appends the record of an event that ends an entry which is Stated.
func AppendEndEvent(buf []byte, k Key, v Event) []byte {
	return appendEnding(append(buf, recordEndEvent, v.tag()), k, v.Until)
}

func (e *Entry) flags() (flags uint64) {
	if e.Stranded {
		flags |= flagStranded
	}
	if e.GroupLen|e.OwnerLen != 0 {
		flags |= flagLabelled
	}
	if e.Began != 0 {
		flags |= flagBegan
	}
	if e.Revision != 0 {
		flags |= flagRevised
	}
	if e.Asked != 0 {
		flags |= flagAsked
	}
	if e.TenantLen != 0 {
		flags |= flagTenant
	}
	if e.Hold != (Hold{}) {
		flags |= flagHeld
	}
	if e.Covered {
		flags |= flagCovered
	}
	if e.Sequence != 0 {
		flags |= flagSequence
	}
	return flags
}

func (e *Entry) appendHead(buf []byte, textLen int) []byte {
	flags := e.flags()
	buf = append(binary.AppendUvarint(buf, flags), byte(textLen-int(e.GroupLen)-int(e.OwnerLen)-int(e.TenantLen)))
	if flags&flagLabelled != 0 {
		buf = append(buf, e.GroupLen, e.OwnerLen)
	}
	if flags&flagBegan != 0 {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Began))
	}
	if flags&flagRevised != 0 {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Revision))
	}
	if flags&flagAsked != 0 {
		buf = binary.AppendUvarint(buf, e.Asked)
	}
	if flags&flagTenant != 0 {
		buf = append(buf, e.TenantLen)
	}
	if flags&flagHeld != 0 {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Hold.Since))
		buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Hold.Until))
	}
	if flags&flagSequence != 0 {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Sequence))
	}
	return buf
}

func (e *Entry) appendFigures(buf []byte, last uint64) []byte {
	buf = binary.AppendUvarint(buf, uint64(e.Rate))
	buf = binary.AppendUvarint(buf, uint64(e.Route))
	buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Expires))
	return binary.LittleEndian.AppendUint64(buf, last)
}

// AppendEnd appends the record of an End.
func AppendEnd(buf []byte, k Key, until unit.Time) []byte {
	return appendEnding(append(buf, recordEnd), k, until)
}

func appendEnding(buf []byte, k Key, until unit.Time) []byte {
	buf = binary.LittleEndian.AppendUint64(buf, k[0])
	buf = binary.LittleEndian.AppendUint64(buf, k[1])
	return binary.LittleEndian.AppendUint64(buf, uint64(until))
}

// AppendNote appends a record whose meaning is the caller's.
func AppendNote(buf []byte, tag byte, body []byte) []byte {
	buf = binary.AppendUvarint(append(buf, recordNote, tag), uint64(len(body)))
	return append(buf, body...)
}

// FirstNote returns the note that some records begin with, or zeros if they begin with none.
func FirstNote(data []byte) (tag byte, body []byte) {
	var first record
	if d := (decoder{rest: data}); !d.record(&first) || first.kind != recordNote {
		return 0, nil
	}
	return first.tag, first.text
}

// Reader receives records. The slices point into the data being read.
type Reader interface {
	Put(k Key, text []byte, e Entry) error
	Event(k Key, text []byte, e Entry, v Event) error
	EndEvent(k Key, v Event)
	End(k Key, until unit.Time)
	Note(tag byte, body []byte) error
}

// record is any kind of record, decoded.
type record struct {
	kind, tag byte
	key       Key
	text      []byte // An entry's text, or a note's body.
	entry     Entry  // An End sets only Expires.
	event     Event
	bar       Bar
}

// Replay hands each record of data to r, which is expected to apply it to this book. It stops
// at r's first error, or with ErrMalformed.
func (b *Book) Replay(data []byte, r Reader) error {
	keys := make([]Key, 0, warmRound)
	for d := (decoder{rest: data}); len(d.rest) > 0; keys = keys[:0] {
		n := 0
		for ; n < warmRound && len(d.rest) > 0 && d.record(&b.ahead[n]); n++ {
			if next := &b.ahead[n]; next.kind != recordNote && next.kind != recordPastEvent {
				keys = append(keys, next.key)
			}
		}
		b.Warm(keys)
		for i := range n {
			if err := b.ahead[i].handTo(r); err != nil {
				return err
			}
			if c := &b.ahead[i]; c.kind == recordEnd || c.kind == recordBar {
				b.SetBar(c.key, c.bar)
			}
		}
		if d.bad {
			return ErrMalformed
		}
	}
	return nil
}

func (c *record) handTo(r Reader) error {
	text := c.text
	c.text = nil // Otherwise the book would keep the log in memory.
	switch c.kind {
	case recordNote:
		return r.Note(c.tag, text)
	case recordEnd, recordBar:
		r.End(c.key, c.entry.Expires)
		return nil
	case recordEndEvent:
		r.EndEvent(c.key, c.event)
		return nil
	case recordEvent, recordPastEvent:
		return r.Event(c.key, text, c.entry, c.event)
	}
	return r.Put(c.key, text, c.entry)
}

// decoder returns zeros once it has run short.
type decoder struct {
	rest []byte
	bad  bool
}

// record decodes the next record into c, and reports whether it is well formed.
func (d *decoder) record(c *record) bool {
	switch c.kind = d.byte(); c.kind {
	case recordPut:
		d.entry(c)
	case recordEvent, recordPastEvent:
		d.event(c)
	case recordEndEvent:
		c.event = eventWithTag(d.byte())
		c.key, c.event.Until = Key{d.word(), d.word()}, unit.Time(d.word())
		d.bad = d.bad || !c.event.Ends() || !c.event.IsWellFormed() || c.event.Renewal || c.event.Unconfirmed
	case recordEnd, recordBar:
		c.key, c.entry.Expires, c.bar = Key{d.word(), d.word()}, unit.Time(d.word()), Bar{}
		if c.kind == recordBar {
			c.bar = Bar{call.Sequence(d.word()), call.Revision(d.word()), Wish(d.word())}
		}
	case recordNote:
		c.tag, c.text = d.byte(), d.bytes(d.varint())
	default:
		d.bad = true
	}
	return !d.bad
}

func (d *decoder) entry(c *record) {
	flags := d.varint()
	e, idLen := Entry{Stranded: flags&flagStranded != 0, Covered: flags&flagCovered != 0}, d.byte()
	if flags&flagLabelled != 0 {
		e.GroupLen, e.OwnerLen = d.byte(), d.byte()
	}
	if flags&flagBegan != 0 {
		e.Began = unit.Time(d.word())
	}
	if flags&flagRevised != 0 {
		e.Revision = call.Revision(d.word())
	}
	if flags&flagAsked != 0 {
		e.Asked = d.varint()
	}
	if flags&flagTenant != 0 {
		e.TenantLen = d.byte()
	}
	if flags&flagHeld != 0 {
		e.Hold = Hold{unit.Time(d.word()), unit.Time(d.word())}
	}
	if flags&flagSequence != 0 {
		e.Sequence = call.Sequence(d.word())
	}
	c.text = d.bytes(uint64(idLen) + uint64(e.GroupLen) + uint64(e.OwnerLen) + uint64(e.TenantLen))
	rate, route := d.varint(), d.varint()
	e.Rate, e.Route, e.Expires, e.Terms = unit.Kbps(rate), Route(route), unit.Time(d.word()), d.word()
	d.bad = d.bad || flags > allFlags || uint64(e.Route) != route ||
		idLen > call.MaxIDBytes || e.GroupLen > call.MaxGroupBytes || e.OwnerLen > call.MaxOwnerBytes || e.TenantLen > call.MaxTenantBytes
	if !d.bad {
		c.key, c.entry = keyOfBytes(TenantOf(c.text, &e), c.text[:idLen]), e
	}
}

func (d *decoder) event(c *record) {
	v := eventWithTag(d.byte())
	d.entry(c)
	if last := &c.entry.Terms; c.kind == recordPastEvent {
		v.Number, v.At, *last = *last, unit.Time(d.word()), 0
		d.bad = d.bad || v.Number == 0
	} else if v.Ends() {
		v.Until, *last = unit.Time(*last), 0
	}
	c.event, d.bad = v, d.bad || !v.IsWellFormed()
}

func (d *decoder) bytes(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.bad = true
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) byte() byte {
	if b := d.bytes(1); b != nil {
		return b[0]
	}
	return 0
}

func (d *decoder) word() uint64 {
	if b := d.bytes(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

func (d *decoder) varint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.bad = true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}
