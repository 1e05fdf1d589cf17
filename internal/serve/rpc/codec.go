package rpc

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// prefixBytes come before each message: whether it is compressed, and its length.
const prefixBytes = 5

// Generated is a message with vtprotobuf's encoder.
type Generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Append encodes m onto the end of b.
func Append(b []byte, m Generated) []byte {
	size := m.SizeVT()
	b = slices.Grow(b, size)[:len(b)+size]
	_, _ = m.MarshalToSizedBufferVT(b) // it fills b from the end, and checks nothing that could fail
	return b
}

// encode adds a message to out, with its prefix. It is a protobuf message, or else encodes itself as one.
func encode(out *bytes.Buffer, message any) (err error) {
	b := append(out.AvailableBuffer(), make([]byte, prefixBytes)...)
	switch m := message.(type) {
	case encoding.BinaryAppender:
		b, err = m.AppendBinary(b)
	case Generated:
		b = Append(b, m)
	default:
		b, err = proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
	}
	if err != nil {
		return status.Errorf(codes.Internal, "the response cannot be encoded: %v", err)
	}
	binary.BigEndian.PutUint32(b[1:], uint32(len(b)-prefixBytes))
	out.Write(b)
	return nil
}

// Decode reads a request into a protobuf message, or returns a status error.
func Decode(b []byte, message any) error {
	if m, ok := message.(interface{ UnmarshalVT([]byte) error }); ok {
		return Malformed(m.UnmarshalVT(b))
	}
	return Malformed(proto.Unmarshal(b, message.(proto.Message)))
}

// Malformed turns a decoder's error, if there is one, into the status that gRPC gives it.
func Malformed(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(codes.Internal, "the message cannot be decoded: %v", err)
}

// firstMessage returns nil if b does not hold a whole message yet.
func (s *Server) firstMessage(b []byte) ([]byte, error) {
	if len(b) < prefixBytes {
		return nil, nil
	}
	size, limit := int64(binary.BigEndian.Uint32(b[1:])), int64(s.config.MaxMessageBytes)
	switch {
	case b[0] != 0:
		return nil, errFlagged
	case size > limit:
		return nil, status.Errorf(codes.ResourceExhausted, "the message has %d bytes; the limit is %d", size, limit)
	case size > int64(len(b)-prefixBytes):
		return nil, nil
	}
	return b[prefixBytes:][:size], nil
}
