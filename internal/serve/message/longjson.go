package message

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// itemsInSlice reservations or links take about a tenth of a millisecond in JSON.
const itemsInSlice = 16

// LongJSON is JSON's Marshal for a message that may have long lists, which it encodes with a pause before each slice.
// Long encodings that took turns with one another would all hold their buffers until the end, so each holds a lock.
func LongJSON(m proto.Message, pause func(), alone sync.Locker) (text []byte, _ error) {
	lists, rest := takeLongLists(m.ProtoReflect())
	if len(lists) == 0 {
		return JSON("").Marshal(m)
	}
	frame, err := JSON("").Marshal(rest.Interface())
	if err != nil {
		return nil, err
	}
	alone.Lock()
	defer alone.Unlock()
	for _, field := range lists {
		// The frame shows each list as empty. No string can hold this text, whose quotes would be escaped there.
		opening := fmt.Sprintf("%q:[", field.JSONName())
		at := bytes.Index(frame, []byte(opening+"]")) + len(opening)
		text, frame = append(text, frame[:at]...), frame[at:]
		if text, err = appendItems(text, m.ProtoReflect().Get(field).List(), pause); err != nil {
			return nil, err
		}
	}
	return append(text, frame...), nil
}

// takeLongLists returns, if any of a message's lists is long, the fields of all its lists of messages and a
// shallow copy without them. Short lists go too, since their items may have fields of the same names.
func takeLongLists(m protoreflect.Message) (lists []protoreflect.FieldDescriptor, rest protoreflect.Message) {
	fields, long := m.Descriptor().Fields(), false
	for i := range fields.Len() {
		if field := fields.Get(i); field.IsList() && field.Message() != nil {
			lists, long = append(lists, field), long || m.Get(field).List().Len() > itemsInSlice
		}
	}
	if !long {
		return nil, nil
	}
	rest = m.New()
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if !slices.Contains(lists, field) {
			rest.Set(field, value)
		}
		return true
	})
	return lists, rest
}

func appendItems(text []byte, items protoreflect.List, pause func()) (_ []byte, err error) {
	start := len(text)
	for i := range items.Len() {
		if i%itemsInSlice == 0 {
			pause()
		}
		if i == itemsInSlice { // The first slice tells the size of the rest.
			text = slices.Grow(text, (len(text)-start)*items.Len()/itemsInSlice)
		}
		if i > 0 {
			text = append(text, ',')
		}
		if text, err = JSON("").MarshalAppend(text, items.Get(i).Message().Interface()); err != nil {
			return nil, err
		}
	}
	return text, nil
}
