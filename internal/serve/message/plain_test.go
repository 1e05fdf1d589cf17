package message

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	v1 "headroom/api/headroomv1"
)

// filler makes random messages from the schema, so a field that the generated code lacks fails the tests.
type filler struct {
	*rand.Rand
	odd bool // Some values are not plain, or not valid.
}

func pick[T any](f filler, plain []T, odd ...T) T {
	if f.odd && len(odd) > 0 && f.IntN(8) == 0 {
		return odd[f.IntN(len(odd))]
	}
	return plain[f.IntN(len(plain))]
}

func (f filler) message(d protoreflect.MessageDescriptor) protoreflect.Message {
	kind, _ := protoregistry.GlobalTypes.FindMessageByName(d.FullName())
	m := kind.New()
	for i := range d.Fields().Len() {
		switch field := d.Fields().Get(i); {
		case f.IntN(3) == 0:
		case field.IsList():
			for range f.IntN(3) {
				m.Mutable(field).List().Append(f.value(field))
			}
		default:
			m.Set(field, f.value(field))
		}
	}
	return m
}

func (f filler) value(field protoreflect.FieldDescriptor) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.StringKind:
		return protoreflect.ValueOf(pick(f, []string{"", "a", "x,", "é/<\u2028\ufffd\x7f😀", "{[:]}"}, `"`, `\`, "\n", "\x00", "\xff", "\xed\xa0\x80"))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(f.IntN(2) == 0)
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(f.Uint32() >> f.IntN(33))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOf(f.Uint64() >> f.IntN(65))
	case protoreflect.Int64Kind: // seconds
		return protoreflect.ValueOf(pick(f, []int64{0, 1, 3600, 1799999999}, -1, -62135596800, 253402300800, 1<<40))
	case protoreflect.Int32Kind: // nanoseconds
		return protoreflect.ValueOf(pick(f, []int32{0, 1, 1000, 20_000_000, 120_000, 999_999_999}, -1, 1e9))
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(pick(f, []protoreflect.EnumNumber{0, 1, 2}, 99))
	default:
		return protoreflect.ValueOf(f.message(field.Message()))
	}
}

func eachRandom(side func(protoreflect.MethodDescriptor) protoreflect.MessageDescriptor, check func(filler, proto.Message)) {
	methods := v1.File_headroom_v1_admission_proto.Services().Get(0).Methods()
	for seed := range 5000 {
		f := filler{rand.New(rand.NewPCG(uint64(seed), 0)), seed%2 == 0}
		check(f, f.message(side(methods.Get(f.IntN(methods.Len())))).Interface())
	}
}

func TestPlainAnswersAreThoseOfProtojson(t *testing.T) {
	eachRandom(protoreflect.MethodDescriptor.Output, func(f filler, m proto.Message) {
		got, ok := appendPlain([]byte("before,"), m)
		if !ok && f.odd {
			return
		}
		spaced, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m)
		want := bytes.NewBufferString("before,")
		if !ok || err != nil || json.Compact(want, spaced) != nil || want.String() != string(got) {
			t.Fatalf("got %s, %v\nwant %s, %v", got, ok, want, err)
		}
	})
}

// readsAlike reports whether the text is plain.
func readsAlike(t *testing.T, text []byte, like proto.Message) bool {
	got, want, arena := like.ProtoReflect().New().Interface(), proto.Clone(like), NewArena()
	defer arena.Free()
	plain := arena.readPlain(text, got, nil)
	if !plain {
		return false
	}
	if err := protojson.Unmarshal(text, want); err != nil || !proto.Equal(got, want) {
		t.Fatalf("%s\ngot %v\nwant %v, %v", text, got, want, err)
	}
	return true
}

func TestPlainRequestsAreReadAsProtojsonDoes(t *testing.T) {
	slips := []string{"", " ", "\t", "\v", ",", ":", `"`, `\`, "{", "}", "[", "]", "0", "9", "-", "+", ".", "e1", "_", "s", "null", "true", "\xff", `"id":"a",`, `"get":{},`, `"links_key":"",`}
	eachRandom(protoreflect.MethodDescriptor.Input, func(f filler, m proto.Message) {
		text, err := protojson.MarshalOptions{Multiline: f.IntN(3) == 0, UseProtoNames: f.IntN(3) == 0, EmitDefaultValues: f.IntN(3) == 0}.Marshal(m)
		if err != nil {
			return
		}
		if plain := readsAlike(t, text, m); !plain && !f.odd {
			t.Fatalf("declined %s", text)
		}
		for range 20 {
			at := f.IntN(len(text) + 1)
			readsAlike(t, slices.Concat(text[:at], []byte(pick(f, slips)), text[min(at+f.IntN(3), len(text)):]), m)
		}
	})
}

// oddDates are at the limits of what either parser takes.
var oddDates = []string{
	"2027-01-10T06:20:04Z", "2027-01-10T06:20:04.123456789Z", "2027-01-10T06:20:04.1234567890Z", "2027-01-10T06:20:04,5Z", "2027-01-10T06:20:04.Z",
	"2027-01-10T6:20:04Z", "2027-01-10T6:20:04.1234567890Z", "2027-01-10T06:20:04+01:00", "2027-01-10T06:20:04+24:00", "2027-01-10t06:20:04z",
	"0000-12-31T23:59:59Z", "0001-01-01T00:00:00Z", "0001-01-01T00:00:00+01:00", "9999-12-31T23:59:59.999999999Z", "9999-12-31T23:59:59-01:00",
	"1969-12-31T23:59:59.5Z", "2027-02-29T00:00:00Z", "2016-12-31T23:59:60Z", "2027-01-10T24:00:00Z", "2027-01-10", "Z", "",
}

func FuzzPlainDates(f *testing.F) {
	for _, date := range oddDates {
		f.Add(date)
	}
	f.Fuzz(func(t *testing.T, date string) {
		readsAlike(t, []byte(`{"expiresAt":"`+date+`"}`), new(v1.ExtendRequest))
	})
}

func FuzzPlainRequests(f *testing.F) {
	f.Add([]byte(`{"operations":[{"reserve":{"id":"a","links":["b"],"kbps":1,"ttl":"1.5s","revision":"7"}},{"modify":{"kbps":0}}],"atomic":true}`))
	f.Fuzz(func(t *testing.T, text []byte) { readsAlike(t, text, new(v1.BatchRequest)) })
}
