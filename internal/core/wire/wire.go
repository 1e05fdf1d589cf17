// Package wire defines the messages that nodes send each other, and their encoding.
// A message never names its sender: the transport authenticates that.
package wire

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/codec"
)

// MaxBytes bounds an encoded message.
const MaxBytes = 32 << 20

// Message is a pointer to one of this package's message types.
type Message interface {
	Class() Class
	kind() kind
}

// Class is what a message is for, so that traffic can be counted by purpose.
type Class uint8

// The classes.
const (
	ClassRebalance Class = iota // These are asks, grants, returns and recalls.
	ClassUpkeep                 // These are check-ins, renewals, clocks and plans.
	ClassRaft
	ClassBackup
	Classes // This is the number of classes.
)

func (c Class) String() string { return [...]string{"rebalance", "upkeep", "raft", "backup"}[c] }

// kind is a message's first byte. A changed layout takes a new kind.
type kind byte

// blank makes an empty message of each kind.
var blank = map[kind]func() Message{}

func register[T any, P interface {
	*T
	Message
}]() {
	k := P(nil).kind()
	if _, taken := blank[k]; taken || k == bundleKind {
		panic(fmt.Sprintf("%T has message kind %d, which is taken", P(nil), k))
	}
	blank[k] = func() Message { return P(new(T)) }
}

// Append encodes m onto b.
func Append(b []byte, m Message) []byte {
	if bundle, ok := m.(*Bundle); ok {
		return appendBundle(b, bundle)
	}
	if numbered(m) {
		return codec.Append(append(b, byte(m.kind())), m)
	}
	buf := bytes.NewBuffer(append(b, byte(m.kind())))
	if err := cbor.MarshalToBuffer(m, buf); err != nil {
		panic(err) // Only a type that cannot be encoded gets here.
	}
	return buf.Bytes()
}

// Decode reads one message. The result does not refer to b.
func Decode(b []byte) (Message, error) {
	if len(b) == 0 || len(b) > MaxBytes {
		return nil, errors.New("peer message is empty or too large")
	}
	if kind(b[0]) == bundleKind {
		return decodeBundle(b[1:])
	}
	create, ok := blank[kind(b[0])]
	if !ok {
		return nil, fmt.Errorf("peer message is of unknown kind %d", b[0])
	}
	m := create()
	if numbered(m) {
		return m, codec.Unmarshal(b[1:], m)
	}
	return m, Unmarshal(b[1:], m)
}

// Marshal encodes one of the protocol's own structures, for a message or a log.
func Marshal(v any) []byte {
	b, err := cbor.Marshal(v)
	if err != nil {
		panic(err) // Only a type that cannot be encoded gets here.
	}
	return b
}

// Unmarshal is the inverse of Marshal.
func Unmarshal(b []byte, v any) error { return cbor.Unmarshal(b, v) }

// numbered reports whether all of a message's fields have numbers yet. It goes once every message's have.
func numbered(m Message) (ok bool) {
	defer func() { _ = recover() }()
	return codec.LayoutOf(reflect.TypeOf(m).Elem()) != nil
}
