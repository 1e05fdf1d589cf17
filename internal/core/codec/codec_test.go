package codec

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"headroom/internal/core/unit"
)

type inner struct {
	Rate  unit.Kbps `pb:"1"`
	Later bool      `pb:"2" since:"7"`
}

type outer struct {
	inner    `pb:"1"`
	Small    uint8         `pb:"2"`
	Ratio    float64       `pb:"3"`
	Text     string        `pb:"4"`
	Data     []byte        `pb:"5"`
	Key      [2]byte       `pb:"6"`
	Home     *unit.NodeID  `pb:"7"`
	Empty    *inner        `pb:"8"`
	Links    []unit.LinkID `pb:"9"`
	Names    []string      `pb:"10" since:"6"`
	Lines    []inner       `pb:"11"`
	Pointers []*inner      `pb:"12"`
	Counts   [3]uint64     `pb:"300"`
	Local    bool          `pb:"-"`
}

var long = strings.Repeat("x", 20_000) // Its length takes three bytes.

func sample() *outer {
	return &outer{
		inner: inner{Rate: math.MinInt64}, Small: 255, Ratio: 0.5, Text: long, Data: []byte{0}, Key: [2]byte{0, 7}, Home: new(unit.NodeID(0)), Empty: &inner{},
		Links: []unit.LinkID{0, 300}, Names: []string{"", "b"}, Lines: []inner{{}, {Rate: -1}}, Pointers: []*inner{{Rate: 2}}, Counts: [3]uint64{0, math.MaxUint64},
	}
}

func TestTheReferenceImplementationWritesTheSameBytes(t *testing.T) {
	var fields string
	for i, kind := range []string{
		`type: TYPE_MESSAGE type_name: "I"`, "type: TYPE_UINT32", "type: TYPE_DOUBLE", "type: TYPE_STRING", "type: TYPE_BYTES", "type: TYPE_BYTES",
		"type: TYPE_UINT32", `type: TYPE_MESSAGE type_name: "I"`, "type: TYPE_UINT32 label: LABEL_REPEATED options {packed: true}",
		"type: TYPE_STRING label: LABEL_REPEATED", `type: TYPE_MESSAGE type_name: "I" label: LABEL_REPEATED`, `type: TYPE_MESSAGE type_name: "I" label: LABEL_REPEATED`,
	} {
		fields += fmt.Sprintf(`field {name: "f%d" number: %[1]d %s}`, i+1, kind)
	}
	var file descriptorpb.FileDescriptorProto
	check(t, prototext.Unmarshal([]byte(`name: "t"
		message_type {name: "W" field {name: "o" number: 1 type: TYPE_MESSAGE type_name: "O"}}
		message_type {name: "I" field {name: "rate" number: 1 type: TYPE_SINT64}}
		message_type {name: "O" `+fields+` field {name: "f300" number: 300 type: TYPE_UINT64 label: LABEL_REPEATED options {packed: true}}}`), &file))
	described, err := protodesc.NewFile(&file, nil)
	check(t, err)
	reference := dynamicpb.NewMessage(described.Messages().Get(0))
	check(t, prototext.Unmarshal([]byte(`o {f1 {rate: -9223372036854775808} f2: 255 f3: 0.5 f4: "`+long+`" f5: "\0" f6: "\0\7" f7: 0 f8 {}
		f9: [0, 300] f10: ["", "b"] f11 {} f11 {rate: -1} f12 {rate: 2} f300: [0, 18446744073709551615]}`), reference))
	want, err := proto.MarshalOptions{Deterministic: true}.Marshal(reference)
	check(t, err)

	var sent, got struct {
		O *outer `pb:"1"`
	}
	if sent.O = sample(); !bytes.Equal(Marshal(&sent), want) {
		t.Error("the encodings differ")
	}
	check(t, Unmarshal(want, &got))
	if clear(want); !reflect.DeepEqual(got, sent) {
		t.Errorf("it comes back as %+.20v", got.O)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestZeroValuesTakeNoRoom(t *testing.T) {
	if b := Marshal(&outer{Data: []byte{}, Lines: []inner{}, Links: []unit.LinkID{}, Local: true}); len(b) > 0 {
		t.Errorf("got %x", b)
	}
	used := sample()
	if check(t, Unmarshal(nil, used)); !reflect.DeepEqual(used, new(outer)) {
		t.Error("decoding kept what was there")
	}
}

func TestOnlySkimDropsWhatItDoesNotKnow(t *testing.T) {
	type olderLine struct {
		Rate unit.Kbps `pb:"1"`
	}
	var older struct {
		Lines  []olderLine `pb:"11"`
		Counts [2]uint64   `pb:"300"`
	}
	for name, newer := range map[string]*outer{
		"a field":        {Small: 1, Counts: [3]uint64{9}},
		"a nested field": {Lines: []inner{{Later: true}}, Counts: [3]uint64{9}},
		"a longer array": {Counts: [3]uint64{9, 0, 1}},
	} {
		if err := Unmarshal(Marshal(newer), &older); !errors.Is(err, ErrUnknown) {
			t.Errorf("%s gave %v", name, err)
		}
		if err := Skim(Marshal(newer), &older); err != nil || older.Counts[0] != 9 {
			t.Errorf("skimming %s gave %+v, %v", name, older, err)
		}
	}
}

func TestMalformedDataIsRefused(t *testing.T) {
	for name, data := range map[string]string{
		"a cut tag":             "\x80",
		"field zero":            "\x00\x00",
		"a cut number":          "\x10\x80",
		"too large a number":    "\x10\x80\x02",
		"another type":          "\x12\x00",
		"a cut string":          "\x22\x05abc",
		"a cut list":            "\x4a\x05\x01",
		"a cut element":         "\x4a\x01\x80",
		"a key of another size": "\x32\x01\x00",
		"a bool of 2":           "\x0a\x02\x10\x02",
	} {
		if err := Skim([]byte(data), new(outer)); err == nil {
			t.Errorf("%s was taken", name)
		}
	}
}

func TestSinceCountsOnlyFieldsThatAreSet(t *testing.T) {
	for want, v := range map[uint32]*outer{
		0: {Names: []string{}, Lines: []inner{{Rate: 1}}},
		6: sample(),
		7: {Names: []string{"a"}, Pointers: []*inner{{}, {Later: true}}},
	} {
		if got := Since(v); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
}

func TestAStructThatCannotBeEncodedIsNamed(t *testing.T) {
	for _, v := range []any{
		new(struct{ Bad int }),
		new(struct {
			Good, Bad int `pb:"1"`
		}),
		new(struct {
			Bad map[int]int `pb:"1"`
		}),
	} {
		func() {
			defer func() {
				if refusal := fmt.Sprint(recover()); !strings.Contains(refusal, ".Bad") {
					t.Errorf("%T gave %s", v, refusal)
				}
			}()
			Marshal(v)
		}()
	}
}

func FuzzWhatDecodesComesBackTheSame(f *testing.F) {
	short := sample()
	short.Text = "x"
	f.Add(Marshal(short))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second outer
		if Unmarshal(data, &first) != nil {
			return
		}
		if check(t, Unmarshal(Marshal(&first), &second)); !bytes.Equal(Marshal(&first), Marshal(&second)) {
			t.Errorf("%+v comes back as %+v", first, second)
		}
	})
}
