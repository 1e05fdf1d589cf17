package server

import (
	"encoding/binary"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"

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
	resultTag    = 1<<3 | bytesField // in a BatchResponse
	admittedTag  = 1<<3 | bytesField // in a Result
	foundTag     = 4<<3 | bytesField
	listedTag    = 1<<3 | bytesField // in a ListResponse

	// In a Reservation, and as far as they go in a ReserveRequest and a ReleaseRequest.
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
	v, n := binary.Uvarint((*f)[1:])
	if n > 0 {
		*f = (*f)[1+n:]
	}
	return v
}

// bytes returns nil if it takes nothing.
func (f *fields) bytes(tag byte) fields {
	rest := *f
	size := rest.varint(tag)
	if len(rest) == len(*f) || size > uint64(len(rest)) {
		return nil
	}
	*f = rest[size:]
	return rest[:size]
}

// textBlock is how many bytes of ids and names share an allocation.
const textBlock = 32 << 10

// directReader decodes a reserve or a release whose fields come in order, as every library writes them.
type directReader struct {
	texts   strings.Builder
	reserve v1.ReserveRequest
	release v1.ReleaseRequest
	ttl     durationpb.Duration
}

// read reports false for any other Operation.
func (d *directReader) read(operation fields) (r call.Request, flaw flaw, ok bool) {
	if m := operation.bytes(releaseTag); m != nil {
		d.release.Id = d.text(m.bytes(idTag))
		r, flaw = releaseRequest(&d.release)
		return r, flaw, len(operation)+len(m) == 0
	}
	m := operation.bytes(reserveTag)
	d.reserve.Id, d.reserve.Path, d.reserve.Links = d.text(m.bytes(idTag)), d.text(m.bytes(pathTag)), nil
	for link := m.bytes(linkTag); link != nil; link = m.bytes(linkTag) {
		d.reserve.Links = append(d.reserve.Links, d.text(link))
	}
	d.reserve.Kbps, d.reserve.Ttl = uint32(m.varint(kbpsTag)), &d.ttl
	ttl := m.bytes(timeTag)
	d.ttl.Seconds, d.ttl.Nanos = int64(ttl.varint(secondsTag)), int32(ttl.varint(nanosTag))
	r, flaw = reserveRequest(&d.reserve)
	return r, flaw, ttl != nil && len(operation)+len(m)+len(ttl) == 0
}

func (d *directReader) text(b []byte) string {
	if len(b) > call.MaxIDBytes {
		return string(b)
	}
	if d.texts.Cap()-d.texts.Len() < len(b) {
		d.texts.Reset()
		d.texts.Grow(textBlock)
	}
	d.texts.Write(b)
	return d.texts.String()[d.texts.Len()-len(b):]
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
