package message

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "headroom/api/headroomv1"
)

type generatedMessage interface {
	proto.Message
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// readsAsTheLibrary reports whether the bytes are plain.
func readsAsTheLibrary(t *testing.T, text []byte, like proto.Message) bool {
	got, want, arena := like.ProtoReflect().New().Interface(), like.ProtoReflect().New().Interface().(generatedMessage), NewArena()
	defer arena.Free()
	given := bytes.Clone(text)
	plain := arena.ReadWire(given, got)
	if clear(given); !plain {
		return false
	}
	if err := want.UnmarshalVT(text); err != nil || !proto.Equal(got, want) {
		t.Fatalf("%q\ngot %v\nwant %v, %v", text, got, want, err)
	}
	return true
}

func TestPlainProtobufIsReadAsTheLibraryDoes(t *testing.T) {
	eachRandom(protoreflect.MethodDescriptor.Input, func(f filler, m proto.Message) {
		text, _ := m.(generatedMessage).MarshalVT() // It checks nothing.
		if plain := readsAsTheLibrary(t, text, m); !plain && !f.odd {
			t.Fatalf("declined %v", m)
		}
		other, _ := f.message(m.ProtoReflect().Descriptor()).Interface().(generatedMessage).MarshalVT()
		readsAsTheLibrary(t, slices.Concat(text, other), m)
		for range 20 {
			at := f.IntN(len(text) + 1)
			slip := bytes.Repeat([]byte{byte(f.Uint32() >> f.IntN(8) & 0xff >> f.IntN(4))}, pick(f, []int{0, 1, 1, 1, 2, 9, 10}))
			readsAsTheLibrary(t, slices.Concat(text[:at], slip, text[min(at+f.IntN(3), len(text)):]), m)
		}
	})
}

func TestListsThatInterruptEachOtherAreReadWhole(t *testing.T) {
	var text []byte
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		part, _ := (&v1.ReserveRequest{Links: []string{name}, PathLinks: []string{name + name}, Options: []*v1.Option{{Links: []string{name, "x"}}}}).MarshalVT()
		text = append(text, part...)
	}
	if plain := readsAsTheLibrary(t, text, new(v1.ReserveRequest)); !plain {
		t.Error("it was declined")
	}
}

func TestThePlainReaderTakesNoMoreMessagesThanTheCheck(t *testing.T) {
	for _, count := range []int{mostMessages, mostMessages + 1} {
		text, m := bytes.Repeat([]byte{1<<3 | 2, 0}, count), new(v1.BatchRequest)
		if plain, err := readsAsTheLibrary(t, text, m), CheckWire(text, m); plain != (err == nil) {
			t.Errorf("of %d messages, plain is %v and the check gives %v", count, plain, err)
		}
	}
}

func FuzzPlainProtobuf(f *testing.F) {
	f.Add([]byte("\x0a\x0e\x0a\x0c\x0a\x01a\x1a\x01b\x20\x01\x2a\x02\x08\x01\x0a\x04\x22\x02\x20\x00\x10\x07\x18\x01"))
	f.Fuzz(func(t *testing.T, text []byte) { readsAsTheLibrary(t, text, new(v1.BatchRequest)) })
}
