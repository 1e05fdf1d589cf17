package message

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// The library's decoders make garbage of every string and most messages, and collecting that sets a busy edge's p99. So requests
// in protobuf also have generated code, for which this file reads single values. As with JSON, it takes only what is plain. It
// declines an unknown or repeated field, a number out of range or any mistake, so that the library alone has the rules and the errors.

// ReadWire reads a request in protobuf into an empty message, if it is plain. Otherwise it reports false, and the message must be reset.
func (a *Arena) ReadWire(text []byte, m any) bool {
	r := wireReader{text: text, end: len(text), arena: a, messagesLeft: mostMessages}
	r.message(m)
	return !r.declined
}

// wireReader finds no more fields once it has declined.
type wireReader struct {
	text         []byte
	at, end      int // The rest of the message that is being read lies between these.
	arena        *Arena
	messagesLeft int
	declined     bool
}

func (r *wireReader) decline() { r.at, r.declined = len(r.text), true }

func (r *wireReader) more() bool { return r.at < r.end }

func (r *wireReader) once(seen *fieldSet, field fieldSet) {
	if *seen&field != 0 {
		r.decline()
	}
	*seen |= field
}

// key reads a field's number and wire type, which take one byte. A longer key is no field's.
func (r *wireReader) key() byte {
	r.at++
	return r.text[r.at-1]
}

func (r *wireReader) uint64() uint64 {
	rest := r.text[min(r.at, r.end):r.end]
	if len(rest) > 0 && rest[0] < 0x80 {
		r.at++
		return uint64(rest[0])
	}
	n, size := protowire.ConsumeVarint(rest)
	if r.at += size; size < 0 {
		r.decline()
	}
	return n
}

func (r *wireReader) upTo(most uint64) uint64 {
	n := r.uint64()
	if n > most {
		r.decline()
	}
	return n
}

func (r *wireReader) uint32() uint32 { return uint32(r.upTo(math.MaxUint32)) }

func (r *wireReader) bool() bool { return r.upTo(1) == 1 }

// length reads that of a string or a message, and returns where that ends.
func (r *wireReader) length() (end int) {
	n := r.uint64()
	if r.declined || n > uint64(r.end-r.at) {
		r.decline()
		return r.at
	}
	return r.at + int(n)
}

func (r *wireReader) bytes() []byte {
	end := r.length()
	text := r.text[r.at:end]
	r.at = end
	return text
}

// enter begins a message within another, and returns what leave needs.
func (r *wireReader) enter() (outerEnd int) {
	if r.messagesLeft--; r.messagesLeft < 0 {
		r.decline()
	}
	end := r.length()
	outerEnd, r.end = r.end, end
	return outerEnd
}

func (r *wireReader) leave(outerEnd int) { r.end = outerEnd }

func (r *wireReader) duration(m *durationpb.Duration) { m.Seconds, m.Nanos = r.secondsAndNanos() }

func (r *wireReader) timestamp(m *timestamppb.Timestamp) { m.Seconds, m.Nanos = r.secondsAndNanos() }

func (r *wireReader) secondsAndNanos() (seconds int64, nanos int32) {
	for r.more() {
		switch r.key() {
		case 1<<3 | byte(protowire.VarintType):
			seconds = int64(r.uint64())
		case 2<<3 | byte(protowire.VarintType):
			nanos = int32(r.upTo(math.MaxInt32))
		default:
			r.decline()
		}
	}
	return seconds, nanos
}
