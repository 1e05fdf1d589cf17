package server

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// This file reads and writes the commonest messages without the generated code, which took a tenth of a
// busy edge's core. The fuzz tests hold it to that code's results.

// The bytes that begin fields.
const (
	bytesField  = byte(protowire.BytesType)
	varintField = byte(protowire.VarintType)

	operationTag = 1<<3 | bytesField // in a BatchRequest
	reserveTag   = 1<<3 | bytesField // in an Operation
	releaseTag   = 2<<3 | bytesField
	extendTag    = 3<<3 | bytesField
	ttlTag       = 2<<3 | bytesField // in an ExtendRequest
	untilTag     = 3<<3 | bytesField
	resultTag    = 1<<3 | bytesField // in a BatchResponse
	admittedTag  = 1<<3 | bytesField // in a Result
	foundTag     = 4<<3 | bytesField
	listedTag    = 1<<3 | bytesField // in a ListResponse

	// In a Reservation, and as far as they go in the requests.
	idTag          = 1<<3 | bytesField
	pathTag        = 2<<3 | bytesField
	linkTag        = 3<<3 | bytesField
	kbpsTag        = 4<<3 | varintField
	timeTag        = 5<<3 | bytesField
	unconfirmedTag = 6<<3 | varintField

	secondsTag = 1<<3 | varintField // in a Duration and a Timestamp
	nanosTag   = 2<<3 | varintField
)

// fields is the unread part of a message. A read that finds another field, or a broken one, takes nothing.
type fields []byte

func (f *fields) varint(tag byte) uint64 {
	if len(*f) == 0 || (*f)[0] != tag {
		return 0
	}
	v, n := protowire.ConsumeVarint((*f)[1:])
	if n > 0 {
		*f = (*f)[1+n:]
	}
	return v
}

// bytes returns nil if it takes nothing.
func (f *fields) bytes(tag byte) fields {
	b := *f
	if len(b) < 2 || b[0] != tag {
		return nil
	}
	size, n := uint64(b[1]), 1
	if size >= 0x80 {
		size, n = binary.Uvarint(b[1:])
	}
	if n <= 0 || size > uint64(len(b)-1-n) {
		return nil
	}
	*f = b[1+n+int(size):]
	return b[1+n:][:size]
}

// texts holds the ids and names of a convoy's requests, which were a third of a busy edge's garbage.
// They are overwritten once the convoy is recycled, so nothing may keep one past its request's answer.
type texts []byte

func (t *texts) add(b []byte) string {
	if len(b) == 0 || len(b) > call.MaxIDBytes {
		return string(b)
	}
	*t = append(*t, b...)
	return unsafe.String(&(*t)[len(*t)-len(b)], len(b)) //nolint:gosec // see above
}

// directReader decodes a reserve, a release or an extension whose fields come in order, as the usual
// libraries write them. It fills the same few messages each time.
type directReader struct {
	texts   *texts
	reserve v1.ReserveRequest
	release v1.ReleaseRequest
	extend  v1.ExtendRequest
	byTTL   v1.ExtendRequest_Ttl
	byTime  v1.ExtendRequest_ExpiresAt
	ttl     durationpb.Duration
	until   timestamppb.Timestamp
}

// read reports false for any other Operation.
func (d *directReader) read(operation fields) (r call.Request, flaw flaw, ok bool) {
	var m fields
	if m = operation.bytes(reserveTag); m != nil {
		ok = d.readReserve(&m)
		r, flaw = reserveRequest(&d.reserve)
	} else if m = operation.bytes(releaseTag); m != nil {
		d.release.Id, ok = d.texts.add(m.bytes(idTag)), true
		r, flaw = releaseRequest(&d.release)
	} else if m = operation.bytes(extendTag); m != nil {
		ok = d.readExtend(&m)
		r, flaw = extendRequest(&d.extend)
	}
	return r, flaw, ok && len(operation)+len(m) == 0
}

func (d *directReader) readReserve(m *fields) bool {
	r := &d.reserve
	r.Id, r.Path, r.Links = d.texts.add(m.bytes(idTag)), d.texts.add(m.bytes(pathTag)), nil
	for link := m.bytes(linkTag); link != nil; link = m.bytes(linkTag) {
		r.Links = append(r.Links, d.texts.add(link))
	}
	r.Kbps, r.Ttl = uint32(m.varint(kbpsTag)), &d.ttl
	return m.bytes(timeTag).readTime(&d.ttl.Seconds, &d.ttl.Nanos)
}

func (d *directReader) readExtend(m *fields) bool {
	d.extend.Id = d.texts.add(m.bytes(idTag))
	if ttl := m.bytes(ttlTag); ttl != nil {
		d.extend.Until, d.byTTL.Ttl = &d.byTTL, &d.ttl
		return ttl.readTime(&d.ttl.Seconds, &d.ttl.Nanos)
	}
	d.extend.Until, d.byTime.ExpiresAt = &d.byTime, &d.until
	return m.bytes(untilTag).readTime(&d.until.Seconds, &d.until.Nanos)
}

// readTime reports whether there is a Duration or a Timestamp, and nothing else.
func (f fields) readTime(seconds *int64, nanos *int32) bool {
	*seconds, *nanos = int64(f.varint(secondsTag)), int32(f.varint(nanosTag))
	return f != nil && len(f) == 0
}

// appendReservation appends r as a field. With two tags, it appends a field that holds only that field.
func appendReservation(b []byte, r *call.Reservation, tags ...byte) []byte {
	at := r.Expires.Std()
	seconds, nanos, kbps := uint64(at.Unix()), uint64(at.Nanosecond()), uint64(uint32(r.Rate))
	timeSize := varintSize(seconds) + varintSize(nanos)
	size := textSize(r.ID) + textSize(r.Path) + varintSize(kbps) + bytesSize(timeSize)
	for _, link := range r.Links {
		size += bytesSize(len(link))
	}
	if r.Unconfirmed {
		size += varintSize(1)
	}

	if len(tags) == 2 {
		b = appendHead(b, tags[0], bytesSize(size))
	}
	b = appendText(appendText(appendHead(b, tags[len(tags)-1], size), idTag, r.ID), pathTag, r.Path)
	for _, link := range r.Links {
		b = append(appendHead(b, linkTag, len(link)), link...)
	}
	b = appendHead(appendVarint(b, kbpsTag, kbps), timeTag, timeSize)
	b = appendVarint(appendVarint(b, secondsTag, seconds), nanosTag, nanos)
	if r.Unconfirmed {
		b = appendVarint(b, unconfirmedTag, 1)
	}
	return b
}

func bytesSize(n int) int { return 1 + protowire.SizeBytes(n) }

func appendHead(b []byte, tag byte, size int) []byte {
	return binary.AppendUvarint(append(b, tag), uint64(size))
}

// The functions below leave out a field that is zero or empty.

func varintSize(v uint64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(v)
}

func textSize(s string) int {
	if s == "" {
		return 0
	}
	return bytesSize(len(s))
}

func appendVarint(b []byte, tag byte, v uint64) []byte {
	if v == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, tag), v)
}

func appendText(b []byte, tag byte, s string) []byte {
	if s == "" {
		return b
	}
	return append(appendHead(b, tag, len(s)), s...)
}
