package message

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// This file keeps the decoding of a long batch from holding the core, since Go interrupts nothing for 10 ms.

// shortBytes of any message are decoded in about a tenth of a millisecond.
const shortBytes = 4 << 10

// ReadJSONBatch reads a long batch one operation at a time, with a pause before each. It holds a lock, as LongJSON does.
func (a *Arena) ReadJSONBatch(text []byte, pause func(), alone sync.Locker) (*v1.BatchRequest, error) {
	m := a.NewBatch()
	if text = bytes.TrimPrefix(text, byteOrderMark); len(text) <= shortBytes {
		return m, a.ReadJSON(text, m)
	}
	alone.Lock()
	defer alone.Unlock()
	pause()
	if err := checkShape(text, m); err != nil {
		return nil, err
	}
	if plain := a.readPlain(text, m, pause); plain {
		return m, nil
	}
	m.Reset()
	in := json.NewDecoder(bytes.NewReader(text))
	if !enterList(in, "operations") {
		return m, JSON("").Unmarshal(text, m)
	}
	var operations []*v1.Operation
	begin := in.InputOffset()
	for raw := json.RawMessage(nil); in.More(); {
		pause()
		operation := new(v1.Operation)
		err := in.Decode(&raw)
		if err == nil {
			err = JSON("").Unmarshal(raw, operation)
		}
		if operations = append(operations, operation); err != nil {
			return nil, fmt.Errorf("operation %d: %w", len(operations), err)
		}
	}
	err := JSON("").Unmarshal(slices.Concat(text[:begin], text[in.InputOffset():]), m)
	m.Operations = operations
	return m, err
}

// enterList reads an object as far as the first item of a field that is a list. It reports false if there is none.
func enterList(in *json.Decoder, field string) bool {
	if token, _ := in.Token(); token != json.Delim('{') {
		return false
	}
	for skipped := json.RawMessage(nil); in.More(); {
		if name, _ := in.Token(); name == field {
			token, _ := in.Token()
			return token == json.Delim('[')
		}
		if err := in.Decode(&skipped); err != nil {
			return false
		}
	}
	return false
}

// mostMessages may lie within a request. An operation has a request, a ttl and a wait beside its options.
const mostMessages = (4 + call.MaxOptions) * api.MaxBatch

// CheckWire is checkShape for a request in protobuf. It leaves what is malformed to the decoder.
func CheckWire(b []byte, m proto.Message) error {
	const leastBytes = 2
	if len(b) > mostMessages*leastBytes && messagesLeft(b, m.ProtoReflect().Descriptor(), mostMessages) < 0 {
		return errTooMuch
	}
	return nil
}

// messagesLeft takes the messages within one from an allowance, until that is below zero.
func messagesLeft(b []byte, m protoreflect.MessageDescriptor, left int) int {
	for fields := m.Fields(); len(b) > 0 && left >= 0; {
		number, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			break
		}
		if field := fields.ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil && !field.IsMap() {
			_, _, tagSize := protowire.ConsumeTag(b)
			inner, _ := protowire.ConsumeBytes(b[tagSize:])
			left = messagesLeft(inner, field.Message(), left-1)
		}
		b = b[size:]
	}
	return left
}
