// Package message decodes and encodes the API's messages, strictly and without holding the core for long.
package message

import (
	"bytes"
	"fmt"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// JSON is a codec with a name. It replaces Connect's own, which ignores unknown fields: a mistyped "kpbs" in a Modify
// would quietly do something else. It also shows zeros, so that readers need not guess them.
type JSON string

func (c JSON) Name() string { return string(c) }

func (c JSON) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (JSON) MarshalAppend(b []byte, m any) ([]byte, error) {
	if text, ok := appendPlain(b, m); ok {
		return text, nil
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(b, m.(proto.Message))
}

var byteOrderMark = []byte("\uFEFF")

// badDuration finds a duration written as 3600 or "1h", for which the library's message is no help.
var badDuration = regexp.MustCompile(`"(ttl|wait)"\s*:\s*(\d|"[\d.]*([^\d.s]|s[^"]))`)

func (JSON) Unmarshal(b []byte, m any) error { return (*Arena)(nil).ReadJSON(b, m) }

// ReadJSON reads a request into an empty message.
func (a *Arena) ReadJSON(b []byte, m any) error {
	b = bytes.TrimPrefix(b, byteOrderMark)
	if len(b) == 0 {
		return nil
	}
	if err := checkShape(b, m.(proto.Message)); err != nil {
		return err
	}
	if plain := a.readPlain(b, m, nil); plain {
		return nil
	}
	err := protojson.Unmarshal(b, m.(proto.Message))
	if err != nil && badDuration.Match(b) {
		return fmt.Errorf(`%w; a ttl or a wait is seconds in a string, such as "3600s" or "0.2s"`, err)
	}
	return err
}

// An operation has a few values of its own, and each of its options has a few and a list of links. The bounds
// are twice that, so that a request a little past a limit is told which.
const (
	mostObjects = 2 * (2 + call.MaxOptions)
	mostValues  = 2 * (1 + call.MaxOptions) * (call.MaxLinks + 10)
)

var errTooMuch = fmt.Errorf("the message has too much in it; the limits are %d operations, %d options in each, and %d links in a list", api.MaxBatch, call.MaxOptions, call.MaxLinks)

// checkShape refuses a client's message that has more in it than a valid one can, at a hundredth of the cost of
// decoding it. A few hundred bytes of gzip would otherwise take the core for 50 ms.
func checkShape(b []byte, m proto.Message) error {
	objects, values := mostObjects, mostValues
	switch m.(type) {
	case *v1.BatchRequest, *v1.ChangeOutagesRequest:
		objects, values = objects/2*api.MaxBatch+1, values*api.MaxBatch
	default:
		if m.ProtoReflect().Descriptor().ParentFile() == v1.File_headroom_v1_admin_proto { // Its lists hold no messages.
			return nil
		}
	}
	for i, quoted := 0, false; i < len(b) && objects >= 0 && values >= 0; i++ {
		switch c := b[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '{':
			objects--
		case c == ',':
			values--
		}
	}
	if objects < 0 || values < 0 {
		return errTooMuch
	}
	return nil
}
