package message

import "google.golang.org/protobuf/proto"

// Binary replaces Connect's own codec for protobuf, which would decode any number of messages within one.
type Binary struct{}

func (Binary) Name() string { return "proto" }

func (c Binary) Marshal(m any) ([]byte, error) { return c.MarshalAppend(nil, m) }

func (Binary) MarshalAppend(b []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
}

func (Binary) Unmarshal(b []byte, m any) error {
	if err := CheckWire(b, m.(proto.Message)); err != nil {
		return err
	}
	return proto.Unmarshal(b, m.(proto.Message))
}
