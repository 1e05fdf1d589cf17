package export

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// The media types of CloudEvents 1.0 in JSON.
const (
	eventMedia = "application/cloudevents+json; charset=utf-8"
	batchMedia = "application/cloudevents-batch+json; charset=utf-8"
)

// Event is one CloudEvent. It is valid only during the call that is given it.
type Event struct {
	Key  []byte // It names the event among those of all clusters.
	JSON []byte // It has no line break.
}

// encoder makes the CloudEvents of one edge. It writes the data as the API's JSON has it, but by hand, at a tenth of the cost.
type encoder struct {
	keyPrefix, beforeSequence, afterSequence string
}

func newEncoder(cluster, edge string) encoder {
	id := appendText([]byte(`{"specversion":"1.0"`), `,"id":`, edge+"/")
	rest := appendText(appendText([]byte(`"`), `,"source":`, "urn:headroom:"+cluster+":"+edge), `,"edge":`, edge)
	return encoder{keyPrefix: cluster + "/" + edge + "/", beforeSequence: strings.TrimSuffix(string(id), `"`), afterSequence: string(rest)}
}

type buffers struct {
	text   []byte
	events []Event
}

var spareBuffers = sync.Pool{New: func() any { return new(buffers) }}

// encode lends some events to a function, as CloudEvents.
func (c *encoder) encode(events []*v1.Event, use func([]Event) error) error {
	b := spareBuffers.Get().(*buffers)
	defer spareBuffers.Put(b)
	b.text, b.events = b.text[:0], b.events[:0]
	for _, e := range events {
		key := len(b.text)
		b.text = strconv.AppendUint(append(b.text, c.keyPrefix...), e.Sequence, 10)
		body := len(b.text)
		b.text = c.appendEvent(b.text, e)
		b.events = append(b.events, Event{Key: b.text[key:body], JSON: b.text[body:]})
	}
	return use(b.events)
}

// undoneType is that of the CloudEvent which takes back an edge's events with a range of sequences.
const undoneType = "headroom.events.undone"

// undone is the notice of a lost tail. Its sequence is one that no event has, and gives it its place in the edge's order.
// Its data has a kind and a reservation that match nothing, so that a receiver which reads those of every event does not fail at it.
func (c *encoder) undone(tail call.Gap) Event {
	return Event{
		Key: fmt.Appendf(nil, "%s%d", c.keyPrefix, tail.Last),
		JSON: fmt.Appendf(nil, `%s%d%s,"type":%q,"datacontenttype":"application/json","data":{"kind":"KIND_UNSPECIFIED","reservation":{"id":""},`+
			`"sequence":"%[2]d","first":"%[5]d","last":"%[2]d"}}`,
			c.beforeSequence, tail.Last, c.afterSequence, undoneType, tail.First),
	}
}

func typeOf(kind v1.Kind) string {
	return "headroom.reservation." + strings.ToLower(strings.TrimPrefix(kind.String(), "KIND_"))
}

var knownTypes = func() map[v1.Kind]string {
	types := map[v1.Kind]string{}
	for kind := range v1.Kind_name {
		types[v1.Kind(kind)] = typeOf(v1.Kind(kind))
	}
	return types
}()

func (c *encoder) appendEvent(b []byte, e *v1.Event) []byte {
	b = append(strconv.AppendUint(append(b, c.beforeSequence...), e.Sequence, 10), c.afterSequence...)
	kind, known := knownTypes[e.Kind]
	if !known {
		kind = typeOf(e.Kind)
	}
	b = appendText(b, `,"type":`, kind)
	if id := e.Reservation.GetId(); id != "" && !strings.ContainsFunc(id, barredFromAttributes) {
		b = appendText(b, `,"subject":`, id)
	}
	if e.Tenant != "" {
		b = appendText(b, `,"tenant":`, e.Tenant)
	}
	b = appendTime(b, `,"time":`, e.At)
	b = append(b, `,"datacontenttype":"application/json","data":`...)
	return append(appendData(b, e), '}')
}

func barredFromAttributes(r rune) bool {
	return unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.Is(unicode.Noncharacter_Code_Point, r)
}

func appendData(b []byte, e *v1.Event) []byte {
	b = appendText(b, `{"kind":`, e.Kind.String())
	b = appendTime(b, `,"at":`, e.At)
	if e.Reservation != nil {
		b = appendReservation(append(b, `,"reservation":`...), e.Reservation)
	}
	b = appendWord(b, `,"sequence":`, e.Sequence)
	b = appendTime(b, `,"beganAt":`, e.BeganAt)
	b = appendText(b, `,"tenant":`, e.Tenant)
	b = strconv.AppendUint(append(b, `,"note":`...), uint64(e.Note), 10)
	if e.TimeUnsure != nil {
		b = strconv.AppendBool(append(b, `,"timeUnsure":`...), *e.TimeUnsure)
	}
	return append(b, '}')
}

func appendReservation(b []byte, r *v1.Reservation) []byte {
	b = appendText(b, `{"id":`, r.Id)
	b = appendText(b, `,"path":`, r.Path)
	b = append(b, `,"links":[`...)
	for i, link := range r.Links {
		b = appendText(b, ","[:min(i, 1)], link)
	}
	b = strconv.AppendUint(append(b, `],"kbps":`...), uint64(r.Kbps), 10)
	b = appendTime(b, `,"expiresAt":`, r.ExpiresAt)
	b = strconv.AppendBool(append(b, `,"unconfirmed":`...), r.Unconfirmed)
	b = appendText(b, `,"class":`, r.Class)
	b = appendText(b, `,"group":`, r.Group)
	b = appendText(b, `,"owner":`, r.Owner)
	b = strconv.AppendBool(append(b, `,"stranded":`...), r.Stranded)
	b = appendWord(b, `,"revision":`, r.Revision)
	if r.LinksKey != nil {
		b = appendText(b, `,"linksKey":`, *r.LinksKey)
	}
	if r.Incarnation != nil {
		b = appendWord(b, `,"incarnation":`, *r.Incarnation)
	}
	b = appendText(b, `,"tenant":`, r.Tenant)
	if r.Edge != nil {
		b = appendText(b, `,"edge":`, *r.Edge)
	}
	return append(b, '}')
}

func appendText(b []byte, lead, text string) []byte {
	b = append(b, lead...)
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(text) // A string cannot fail.
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), text...), '"')
}

// appendWord quotes a number, since many readers of JSON would round it.
func appendWord(b []byte, lead string, word uint64) []byte {
	return append(strconv.AppendUint(append(append(b, lead...), '"'), word, 10), '"')
}

func appendTime(b []byte, lead string, t *timestamppb.Timestamp) []byte {
	if t == nil {
		return b
	}
	b = t.AsTime().AppendFormat(append(append(b, lead...), '"'), time.RFC3339)
	b = b[:len(b)-len("Z")]
	if t.Nanos != 0 { // As in the API, the fraction has 3, 6 or 9 digits.
		point, digits := len(b), int64(time.Second)+int64(t.Nanos)
		for digits%1000 == 0 {
			digits /= 1000
		}
		b = strconv.AppendInt(b, digits, 10)
		b[point] = '.'
	}
	return append(b, 'Z', '"')
}
