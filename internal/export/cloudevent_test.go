package export

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/message"
)

// scramble sets fields of every kind that the message has, so a new one fails the test until the encoder writes it.
func scramble(r *rand.Rand, m protoreflect.Message) {
	if t, is := m.Interface().(*timestamppb.Timestamp); is {
		t.Seconds, t.Nanos = r.Int64N(1<<32), []int32{0, 1, 20_000, 300_000_000, 123_456_789}[r.IntN(5)]
		return
	}
	text := func() protoreflect.Value {
		return protoreflect.ValueOf([]string{"", "plain", `"\`, "a\nb\x00\x7f", "<é\u2028😀\uFFFE>"}[r.IntN(5)])
	}
	for i := range m.Descriptor().Fields().Len() {
		switch f := m.Descriptor().Fields().Get(i); {
		case r.IntN(5) == 0:
		case f.IsList():
			for range r.IntN(3) {
				m.Mutable(f).List().Append(text())
			}
		case f.Message() != nil:
			scramble(r, m.Mutable(f).Message())
		default:
			m.Set(f, map[protoreflect.Kind]protoreflect.Value{
				protoreflect.StringKind: text(), protoreflect.BoolKind: protoreflect.ValueOf(true),
				protoreflect.Uint32Kind: protoreflect.ValueOf(r.Uint32()), protoreflect.Uint64Kind: protoreflect.ValueOf(r.Uint64()),
				protoreflect.EnumKind: protoreflect.ValueOfEnum(protoreflect.EnumNumber(r.IntN(len(v1.Kind_name)))),
			}[f.Kind()])
		}
	}
}

func TestTheDataIsTheAPIsJSON(t *testing.T) {
	r, c := rand.New(rand.NewPCG(1, 2)), newEncoder("c", "e")
	for range 2000 {
		e := new(v1.Event)
		scramble(r, e.ProtoReflect())
		var got struct{ Data any }
		var want any
		text := c.appendEvent(nil, e)
		shown, _ := message.JSON("json").Marshal(e)
		if json.Unmarshal(text, &got) != nil || json.Unmarshal(shown, &want) != nil || !reflect.DeepEqual(got.Data, want) || bytes.ContainsAny(text, "\n\u2028") {
			t.Fatalf("the API shows\n%s\nand the export\n%s", shown, text)
		}
	}
}

func usualEvent() *v1.Event {
	at := timestamppb.New(time.Date(2027, 1, 8, 18, 0, 0, 5e6, time.UTC))
	return &v1.Event{Kind: v1.Kind_KIND_RELEASED, At: at, BeganAt: at, Sequence: 17, Tenant: "isp-b", Reservation: &v1.Reservation{
		Id: "call-1", Path: "tv", Links: []string{"up-1", "ring-3", "core-1"}, Kbps: 64, ExpiresAt: at, Owner: "home-7", Revision: 1 << 60, Tenant: "isp-b",
	}}
}

func TestTheAttributes(t *testing.T) {
	want := map[string]any{
		"specversion": "1.0", "id": "e1/17", "source": "urn:headroom:c:e1", "type": "headroom.reservation.released", "subject": "call-1",
		"time": "2027-01-08T18:00:00.005Z", "datacontenttype": "application/json", "edge": "e1", "tenant": "isp-b",
	}
	c, e := newEncoder("c", "e1"), usualEvent()
	for _, e.Reservation.Id = range []string{"call-1", "a\tb", "a\u0085", "a\uFFFF"} {
		var got map[string]any
		err := json.Unmarshal(c.appendEvent(nil, e), &got)
		if delete(got, "data"); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("the id %q gives %v and %v", e.Reservation.Id, got, err)
		}
		delete(want, "subject") // CloudEvents bars the other ids' characters from attributes.
	}
}

func BenchmarkEncode(b *testing.B) {
	c, e, text := newEncoder("c", "e1"), usualEvent(), make([]byte, 0, 4096)
	b.Run("whole by hand", func(b *testing.B) {
		for b.Loop() {
			c.appendEvent(text, e)
		}
	})
	b.Run("data by protojson", func(b *testing.B) {
		for b.Loop() {
			_, _ = message.JSON("json").MarshalAppend(text, e)
		}
	})
}
