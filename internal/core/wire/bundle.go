package wire

import (
	"encoding/binary"
	"errors"
)

// Bundle is several messages for one node, sent as one. On a small machine a message costs
// about a hundred times what one more part does. No part is a Bundle.
type Bundle struct {
	Parts []Message
}

// MaxParts bounds a Bundle.
const MaxParts = 256

const bundleKind kind = 15

func (*Bundle) kind() kind { return bundleKind }

// Class implements Message. A renewal that travels with a refill costs nothing of its own.
func (b *Bundle) Class() Class {
	class := b.Parts[0].Class()
	for _, m := range b.Parts[1:] {
		class = min(class, m.Class())
	}
	return class
}

// Parts returns the messages in a Bundle, or else the message itself.
func Parts(m Message) []Message {
	if b, ok := m.(*Bundle); ok {
		return b.Parts
	}
	return []Message{m}
}

const partHeader = 4 // A part's length comes first.

func appendBundle(b []byte, bundle *Bundle) []byte {
	for _, m := range bundle.Parts {
		start := len(b) + partHeader
		b = Append(append(b, make([]byte, partHeader)...), m)
		binary.BigEndian.PutUint32(b[start-partHeader:], uint32(len(b)-start))
	}
	return b
}

var errBadBundle = errors.New("a bundle of peer messages is malformed")

func decodeBundle(b []byte) (Message, error) {
	bundle := new(Bundle)
	for len(b) > partHeader && len(bundle.Parts) < MaxParts {
		size, rest := int(binary.BigEndian.Uint32(b)), b[partHeader:]
		if size > len(rest) || kind(rest[0]) == bundleKind {
			return nil, errBadBundle
		}
		m, err := Decode(rest[:size])
		if err != nil {
			return nil, err
		}
		bundle.Parts, b = append(bundle.Parts, m), rest[size:]
	}
	if len(b) > 0 || len(bundle.Parts) == 0 {
		return nil, errBadBundle
	}
	return bundle, nil
}
