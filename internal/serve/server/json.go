package server

import (
	"bytes"
	"fmt"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonCodec replaces Connect's own, which ignores unknown fields: a mistyped "kpbs" in a Modify
// would quietly do something else. It also shows zeros, so that readers need not guess them.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (c jsonCodec) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (jsonCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.MarshalAppend(b, m.(proto.Message))
}

// badDuration finds a duration written as 3600 or "1h", for which the library's message is no help.
var badDuration = regexp.MustCompile(`"(ttl|wait)"\s*:\s*(\d|"[\d.]*([^\d.s]|s[^"]))`)

func (jsonCodec) Unmarshal(b []byte, m any) error {
	b = bytes.TrimPrefix(b, []byte("\uFEFF"))
	if len(b) == 0 {
		return nil
	}
	err := protojson.Unmarshal(b, m.(proto.Message))
	if err != nil && badDuration.Match(b) {
		return fmt.Errorf(`%w; a ttl or a wait is seconds in a string, such as "3600s" or "0.2s"`, err)
	}
	return err
}
