//go:build linux

package main

import (
	"bytes"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// These are numbers of fields in proto/headroom/v1. A request and a Reservation agree on the first five.
const (
	idField, pathField, linksField, kbpsField, timeField = 1, 2, 3, 4, 5

	revisionField                = 11
	secondsField, nanosField     = 1, 2
	operationField               = 1
	resultField, batchTagField   = 1, 2
	admittedField, releasedField = 1, 3
)

// operation is the number of an Operation's field.
type operation protowire.Number

const reserving, releasing, extending operation = 1, 2, 3

// field is a number or bytes, and the floor's callers send no other kind.
type field struct {
	number protowire.Number
	value  uint64
	bytes  []byte
}

func nextField(b []byte) (f field, rest []byte) {
	number, kind := protowire.DecodeTag(uint64(b[0]))
	value, n := protowire.ConsumeVarint(b[1:])
	if rest = b[1+n:]; kind == protowire.VarintType {
		return field{number: number, value: value}, rest
	}
	return field{number: number, bytes: rest[:value]}, rest[value:]
}

func appendBytes(b []byte, number byte, value []byte) []byte {
	return protowire.AppendBytes(append(b, number<<3|byte(protowire.BytesType)), value)
}

func appendNumber(b []byte, number byte, value uint64) []byte {
	return protowire.AppendVarint(append(b, number<<3), value)
}

// admit takes a ReserveRequest or an ExtendRequest, and returns a Reservation that lasts until the next call.
func (t *table) admit(op operation, request []byte) []byte {
	if op == extending {
		id, rest := nextField(request)
		until, _ := nextField(rest)
		ttl, _ := nextField(until.bytes)
		return t.show(id.bytes, t.extend(id.bytes, ttl.value))
	}
	var id, path []byte
	var kbps uint64
	var f, ttl field
	for len(request) > 0 {
		switch f, request = nextField(request); f.number {
		case idField:
			id = f.bytes
		case pathField:
			path = f.bytes
		case kbpsField:
			kbps = f.value
		case timeField:
			ttl, _ = nextField(f.bytes)
		}
	}
	return t.show(id, t.reserve(id, path, kbps, ttl.value))
}

func (t *table) show(id []byte, r reservation) []byte {
	expires := appendNumber(make([]byte, 0, 16), secondsField, uint64(r.expires/1e9))
	b := appendBytes(appendBytes(t.shown[:0], idField, id), pathField, t.routes[r.path].name)
	b = appendNumber(append(b, t.routes[r.path].proto...), kbpsField, uint64(r.kbps))
	b = appendBytes(b, timeField, appendNumber(expires, nanosField, uint64(r.expires%1e9)))
	t.shown = appendNumber(b, revisionField, uint64(t.now.UnixMicro()))
	return t.shown
}

func (t *table) answerSingle(answer []byte, op operation, request []byte) []byte {
	if op != releasing {
		return appendBytes(answer, admittedField, t.admit(op, request))
	}
	id, _ := nextField(request)
	t.release(id.bytes)
	return answer
}

func (t *table) answerBatch(answer, batch []byte) []byte {
	for len(batch) > 0 {
		var f field
		if f, batch = nextField(batch); f.number != operationField {
			answer = appendNumber(answer, batchTagField, f.value)
			continue
		}
		if call, _ := nextField(f.bytes); operation(call.number) != releasing {
			shown := t.admit(operation(call.number), call.bytes)
			answer = protowire.AppendTag(answer, resultField, protowire.BytesType)
			answer = appendBytes(protowire.AppendVarint(answer, uint64(1+protowire.SizeBytes(len(shown)))), admittedField, shown)
		} else {
			t.answerSingle(nil, releasing, call.bytes)
			answer = appendBytes(answer, resultField, []byte{releasedField<<3 | byte(protowire.BytesType), 0})
		}
	}
	return answer
}

func (t *table) answerJSON(b []byte, op operation, request []byte) []byte {
	id := stringAfter(request, `"id":"`)
	if op == releasing {
		t.release(id)
		return append(b, "{}"...)
	}
	var r reservation
	seconds := numberAfter(request, `"ttl":"`)
	if op == extending {
		r = t.extend(id, seconds)
	} else {
		r = t.reserve(id, stringAfter(request, `"path":"`), numberAfter(request, `"kbps":`), seconds)
	}
	b = append(append(b, `{"admitted":{"id":"`...), id...)
	b = append(append(b, `","path":"`...), t.routes[r.path].name...)
	b = append(append(b, `","links":["`...), t.routes[r.path].json...)
	b = strconv.AppendUint(append(b, `"],"kbps":`...), uint64(r.kbps), 10)
	b = time.Unix(0, r.expires).UTC().AppendFormat(append(b, `,"expiresAt":"`...), time.RFC3339Nano)
	b = append(b, `","unconfirmed":false,"class":"","group":"","owner":"","stranded":false,"revision":"`...)
	if b = strconv.AppendInt(b, t.now.UnixMicro(), 10); op == extending {
		return append(b, `"}}`...)
	}
	b = append(b, `"},"expiresIn":"`...)
	return append(strconv.AppendUint(b, seconds, 10), `s"}`...)
}

func after(text []byte, key string) []byte { return text[bytes.Index(text, []byte(key))+len(key):] }

func stringAfter(text []byte, key string) []byte {
	text = after(text, key)
	return text[:bytes.IndexByte(text, '"')]
}

func numberAfter(text []byte, key string) uint64 { return number(after(text, key)) }

// number reads the digits that a text begins with.
func number(text []byte) (n uint64) {
	for _, c := range text {
		if c < '0' || c > '9' {
			break
		}
		n = n*10 + uint64(c-'0')
	}
	return n
}
