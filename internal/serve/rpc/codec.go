package rpc

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/protobuf/proto"

	"headroom/api/reason"
)

// prefixBytes come before each message: whether it is compressed, and its length.
const prefixBytes = 5

// generated is a message with vtprotobuf's encoder.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encoded is a message that has been encoded already.
type Encoded []byte

// encode adds a protobuf message to out, with its prefix.
func encode(out *bytes.Buffer, message any) (err error) {
	b := append(out.AvailableBuffer(), make([]byte, prefixBytes)...)
	switch m := message.(type) {
	case *Encoded:
		b = append(b, *m...)
	case generated:
		size := m.SizeVT()
		b = slices.Grow(b, size)[:prefixBytes+size]
		_, err = m.MarshalToSizedBufferVT(b) // It fills b from the end.
	default:
		b, err = proto.MarshalOptions{}.MarshalAppend(b, message.(proto.Message))
	}
	if err != nil {
		return reason.Internal.Errorf("the response cannot be encoded: %v", err)
	}
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-prefixBytes))
	out.Write(b)
	return nil
}

// Decode reads a request into a protobuf message, or returns a status error.
func Decode(b []byte, message any) error {
	if m, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		return malformed(m.UnmarshalVT(b))
	}
	return malformed(proto.Unmarshal(b, message.(proto.Message)))
}

// malformed turns a decoder's error, if there is one, into the status that gRPC gives it.
func malformed(err error) error {
	if err == nil {
		return nil
	}
	return reason.Internal.Errorf("the message cannot be decoded: %v", err)
}

// firstMessage returns a message with its prefix, or nil if b does not hold a whole one yet.
func (c *Call) firstMessage(b []byte) ([]byte, error) {
	if len(b) < prefixBytes {
		return nil, nil
	}
	size, limit := int64(binary.BigEndian.Uint32(b[1:])), int64(c.maxBytes)
	switch {
	case size > limit:
		return nil, reason.TooLarge.Errorf("the message has %d bytes; the limit is %d", size, limit)
	case size > int64(len(b)-prefixBytes):
		return nil, nil
	}
	return b[:prefixBytes+size], nil
}

// unpack takes off a message's prefix, and decompresses it if need be. It does not need the lock.
func (c *Call) unpack(prefixed []byte) ([]byte, error) {
	compressed, message := prefixed[0] != 0, prefixed[prefixBytes:]
	if !compressed {
		return message, nil
	} else if !c.zipped {
		return nil, errFlagged
	}
	unzipped, err := encoding.GetCompressor(gzip.Name).Decompress(bytes.NewReader(message))
	if err != nil {
		return nil, malformed(err)
	}
	limit := c.maxBytes
	if message, err = io.ReadAll(io.LimitReader(unzipped, int64(limit)+1)); len(message) > limit {
		return nil, reason.TooLarge.Errorf("once decompressed, the message is over the limit of %d bytes", limit)
	}
	return message, malformed(err)
}
