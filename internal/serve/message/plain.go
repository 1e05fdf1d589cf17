package message

import (
	"bytes"
	"strconv"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// protojson's reflection would be a quarter of a JSON call's cost. So the messages of AdmissionService also have generated
// code, for which this file writes and reads single values. It takes only what is plain. It declines an escape, a null, a
// sign or any mistake, and protojson then does the whole message, so that alone has the rules and the errors.

// isPlain reports whether a text stands for itself between quotes.
func isPlain(text []byte) bool {
	var all byte
	for _, c := range text {
		if c < ' ' || c == '"' || c == '\\' {
			return false
		}
		all |= c
	}
	return all < utf8.RuneSelf || utf8.Valid(text)
}

// plainWriter puts a comma after each value, and end takes the last one back.
type plainWriter struct {
	text     []byte
	declined bool
}

func appendPlain(text []byte, m any) (_ []byte, ok bool) {
	w := plainWriter{text: text}
	w.message(m)
	return bytes.TrimSuffix(w.text, []byte(",")), !w.declined
}

func (w *plainWriter) decline() { w.declined = true }

func (w *plainWriter) raw(text string) { w.text = append(w.text, text...) }

func (w *plainWriter) end(bracket byte) {
	w.text = append(bytes.TrimSuffix(w.text, []byte(",")), bracket, ',')
}

func (w *plainWriter) string(s string) {
	w.raw(`"`)
	w.raw(s)
	if !isPlain(w.text[len(w.text)-len(s):]) {
		w.decline()
	}
	w.raw(`",`)
}

func (w *plainWriter) bool(b bool) { w.text = append(strconv.AppendBool(w.text, b), ',') }

func (w *plainWriter) uint32(n uint32) {
	w.text = append(strconv.AppendUint(w.text, uint64(n), 10), ',')
}

func (w *plainWriter) uint64(n uint64) {
	w.text = append(strconv.AppendUint(append(w.text, '"'), n, 10), `",`...)
}

func (w *plainWriter) enum(e protoreflect.Enum) {
	if value := e.Descriptor().Values().ByNumber(e.Number()); value != nil {
		w.string(string(value.Name()))
	} else {
		w.decline()
	}
}

func (w *plainWriter) timestamp(t *timestamppb.Timestamp) {
	if !t.IsValid() {
		w.decline()
		return
	}
	w.text = bytes.TrimSuffix(t.AsTime().AppendFormat(append(w.text, '"'), time.RFC3339), []byte("Z"))
	w.fraction(t.Nanos)
	w.raw(`Z",`)
}

func (w *plainWriter) duration(d *durationpb.Duration) {
	if !d.IsValid() || d.Seconds < 0 || d.Nanos < 0 {
		w.decline()
		return
	}
	w.text = strconv.AppendInt(append(w.text, '"'), d.Seconds, 10)
	w.fraction(d.Nanos)
	w.raw(`s",`)
}

// fraction writes 0, 3, 6 or 9 digits.
func (w *plainWriter) fraction(nanos int32) {
	if nanos == 0 {
		return
	}
	point, digits := len(w.text), int64(time.Second)+int64(nanos) // The point takes the place of the leading 1.
	for digits%1000 == 0 {
		digits /= 1000
	}
	w.text = strconv.AppendInt(w.text, digits, 10)
	w.text[point] = '.'
}

// plainReader finds no more text once it has declined.
type plainReader struct {
	rest     []byte
	arena    *Arena
	pause    func() // Unless it is nil, it comes before each object and list.
	declined bool
}

// fieldSet has a bit for each of a message's fields.
type fieldSet uint64

// readPlain takes an empty message, and may leave it partly filled if it reports false.
func (a *Arena) readPlain(text []byte, m any, pause func()) bool {
	r := plainReader{rest: text, arena: a, pause: pause}
	r.message(m)
	r.skipSpace()
	return !r.declined && len(r.rest) == 0
}

func (r *plainReader) decline() { r.rest, r.declined = nil, true }

func (r *plainReader) skipSpace() {
	for len(r.rest) > 0 && (r.rest[0] == ' ' || r.rest[0] == '\n' || r.rest[0] == '\r' || r.rest[0] == '\t') {
		r.rest = r.rest[1:]
	}
}

// take reads a mark if that comes next, and reports whether it did.
func (r *plainReader) take(mark byte) bool {
	r.skipSpace()
	if len(r.rest) == 0 || r.rest[0] != mark {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

func (r *plainReader) expect(mark byte) {
	if taken := r.take(mark); !taken {
		r.decline()
	}
}

// open begins an object or a list, and reports whether it has an item.
func (r *plainReader) open(opening, closing byte) (more bool) {
	if r.pause != nil {
		r.pause()
	}
	r.expect(opening)
	closed := r.take(closing)
	return !closed && !r.declined
}

// next follows an item, and reports whether there is another.
func (r *plainReader) next(closing byte) (more bool) {
	if more = r.take(','); !more {
		r.expect(closing)
	}
	return more
}

func (r *plainReader) key() []byte {
	key := r.bytes()
	r.expect(':')
	return key
}

func (r *plainReader) once(seen *fieldSet, field fieldSet) {
	if *seen&field != 0 {
		r.decline()
	}
	*seen |= field
}

func (r *plainReader) bytes() (text []byte) {
	r.expect('"')
	end := bytes.IndexByte(r.rest, '"')
	if end < 0 || !isPlain(r.rest[:end]) {
		r.decline()
		return nil
	}
	text, r.rest = r.rest[:end], r.rest[end+1:]
	return text
}

func (r *plainReader) bool() bool {
	r.skipSpace()
	for _, value := range [...]bool{false, true} {
		if rest, found := bytes.CutPrefix(r.rest, []byte(strconv.FormatBool(value))); found {
			r.rest = rest
			return value
		}
	}
	r.decline()
	return false
}

func (r *plainReader) uint32() uint32 { return uint32(r.number(r.digits(), 32)) }

func (r *plainReader) uint64() uint64 { return r.number(r.digits(), 64) }

// digits reads a number's text, which may be quoted.
func (r *plainReader) digits() (text []byte) {
	r.skipSpace()
	n := 0
	for n < len(r.rest) && '0' <= r.rest[n] && r.rest[n] <= '9' {
		n++
	}
	if n == 0 {
		return r.bytes()
	}
	text, r.rest = r.rest[:n], r.rest[n:]
	return text
}

func (r *plainReader) number(digits []byte, bits int) uint64 {
	n, err := strconv.ParseUint(string(digits), 10, bits)
	if err != nil || len(digits) > 1 && digits[0] == '0' {
		r.decline()
	}
	return n
}

func (r *plainReader) duration(m *durationpb.Duration) {
	text, hasUnit := bytes.CutSuffix(r.bytes(), []byte("s"))
	seconds, fraction, _ := bytes.Cut(text, []byte("."))
	nanos := []byte("1000000000") // The leading 1 lets the fraction begin with zeros.
	if copied := copy(nanos[1:], fraction); copied < len(fraction) || !hasUnit {
		r.decline()
	}
	m.Seconds, m.Nanos = int64(r.number(seconds, 32)), int32(r.number(nanos, 32)%uint64(time.Second))
}

// timestamp takes a date in UTC, as answers show it.
func (r *plainReader) timestamp(m *timestamppb.Timestamp) {
	const longest = len("2006-01-02T15:04:05.999999999Z") // With more digits, the two parsers differ.
	text := r.bytes()
	at, err := time.Parse(time.RFC3339Nano, string(text))
	if err != nil || len(text) > longest || text[len(text)-1] != 'Z' || text[len("2006-01-02T15")] != ':' || at.Year() < 1 {
		r.decline()
	}
	m.Seconds, m.Nanos = at.Unix(), int32(at.Nanosecond())
}
