package book

import (
	"encoding/binary"
	"errors"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A record's first byte. Times and hashes are little-endian words, as varints would be longer.
const (
	recordPut      = iota + 1 // id length, id, rate and route as varints, expiry, terms
	recordRestored            // the same, for a Restored entry
	recordEnd                 // key, until
	recordNote                // tag, length as a varint, body
)

// ErrMalformed means that data is not a sequence of whole records.
var ErrMalformed = errors.New("malformed reservation record")

// AppendPut appends the record of a Put.
func AppendPut[ID string | []byte](buf []byte, id ID, e Entry) []byte {
	kind := byte(recordPut)
	if e.Restored {
		kind = recordRestored
	}
	buf = append(append(buf, kind, byte(len(id))), id...)
	buf = binary.AppendUvarint(buf, uint64(e.Rate))
	buf = binary.AppendUvarint(buf, uint64(e.Route))
	buf = binary.LittleEndian.AppendUint64(buf, uint64(e.Expires))
	return binary.LittleEndian.AppendUint64(buf, e.Terms)
}

// AppendEnd appends the record of an End.
func AppendEnd(buf []byte, k Key, until unit.Time) []byte {
	buf = binary.LittleEndian.AppendUint64(append(buf, recordEnd), k[0])
	buf = binary.LittleEndian.AppendUint64(buf, k[1])
	return binary.LittleEndian.AppendUint64(buf, uint64(until))
}

// AppendNote appends a record whose meaning is the caller's.
func AppendNote(buf []byte, tag byte, body []byte) []byte {
	buf = binary.AppendUvarint(append(buf, recordNote, tag), uint64(len(body)))
	return append(buf, body...)
}

// Reader receives records. The slices point into the data being read.
type Reader interface {
	Put(k Key, id []byte, e Entry) error
	End(k Key, until unit.Time)
	Note(tag byte, body []byte) error
}

// record is any kind of record, decoded.
type record struct {
	kind, tag byte
	key       Key
	text      []byte // an id, or a note's body
	entry     Entry  // of an End, only Expires is set
}

// Replay hands each record of data to r, which is expected to apply it to this book. It stops
// at r's first error, or with ErrMalformed.
func (b *Book) Replay(data []byte, r Reader) error {
	keys := make([]Key, 0, warmRound)
	for d := (decoder{rest: data}); len(d.rest) > 0; keys = keys[:0] {
		n, ending := 0, false
		for ; n < warmRound && len(d.rest) > 0 && d.record(&b.ahead[n]); n++ {
			if next := &b.ahead[n]; next.kind != recordNote {
				keys, ending = append(keys, next.key), ending || next.kind == recordEnd
			}
		}
		b.warm(keys, ending)
		for i := range n {
			if err := b.ahead[i].handTo(r); err != nil {
				return err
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
	c.text = nil // or the book would keep the log in memory
	switch c.kind {
	case recordNote:
		return r.Note(c.tag, text)
	case recordEnd:
		r.End(c.key, c.entry.Expires)
		return nil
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
	case recordPut, recordRestored:
		c.text = d.bytes(uint64(d.byte()))
		rate, route := d.varint(), d.varint()
		c.key, c.entry = keyOfBytes(c.text), Entry{Rate: unit.Kbps(rate), Route: Route(route), Restored: c.kind == recordRestored}
		c.entry.Expires, c.entry.Terms = unit.Time(d.word()), d.word()
		d.bad = d.bad || len(c.text) > call.MaxIDBytes || uint64(c.entry.Route) != route
	case recordEnd:
		c.key, c.entry.Expires = Key{d.word(), d.word()}, unit.Time(d.word())
	case recordNote:
		c.tag, c.text = d.byte(), d.bytes(d.varint())
	default:
		d.bad = true
	}
	return !d.bad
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
