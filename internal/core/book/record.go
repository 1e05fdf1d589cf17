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
	Put(id []byte, e Entry) error
	End(k Key, until unit.Time)
	Note(tag byte, body []byte) error
}

// Read hands each record of data to r. It stops at r's first error, or with ErrMalformed.
func Read(data []byte, r Reader) error {
	for d := (decoder{rest: data}); len(d.rest) > 0; {
		if err := d.record(r); err != nil {
			return err
		}
	}
	return nil
}

// decoder returns zeros once it has run short.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) record(r Reader) error {
	switch kind := d.byte(); kind {
	case recordPut, recordRestored:
		id, rate, route := d.bytes(uint64(d.byte())), d.varint(), d.varint()
		e := Entry{Rate: unit.Kbps(rate), Route: Route(route), Restored: kind == recordRestored}
		e.Expires, e.Terms = unit.Time(d.word()), d.word()
		if !d.bad && len(id) <= call.MaxIDBytes && uint64(e.Route) == route {
			return r.Put(id, e)
		}
	case recordEnd:
		k, until := Key{d.word(), d.word()}, unit.Time(d.word())
		if !d.bad {
			r.End(k, until)
			return nil
		}
	case recordNote:
		tag, body := d.byte(), d.bytes(d.varint())
		if !d.bad {
			return r.Note(tag, body)
		}
	}
	return ErrMalformed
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
