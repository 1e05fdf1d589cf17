// Package wire defines the messages that nodes send each other, and their encoding.
// A message never names its sender: the transport authenticates that.
package wire

import (
	"errors"
	"fmt"

	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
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

// kind is a message's first byte. Package codec encodes the rest.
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
	b = append(b, byte(m.kind()))
	switch m := m.(type) {
	case *Bundle:
		return appendBundle(b, m)
	case *NewPlan:
		return append(b, m.Encoded()...)
	}
	return codec.Append(b, m)
}

// Decode reads one message. The result does not refer to b.
func Decode(b []byte) (Message, error) {
	if len(b) == 0 || len(b) > MaxBytes {
		return nil, errors.New("peer message is empty or too large")
	}
	switch kind(b[0]) {
	case bundleKind:
		return decodeBundle(b[1:])
	case (*NewPlan)(nil).kind():
		return decodePeersPlan(b[1:])
	}
	create, ok := blank[kind(b[0])]
	if !ok {
		return nil, fmt.Errorf("peer message of kind %d: %w", b[0], codec.ErrUnknown)
	}
	m := create()
	return m, codec.Unmarshal(b[1:], m)
}

// Bodies returns a pointer to an empty struct of what follows each kind's byte, but for a Bundle's.
func Bodies() map[byte]any {
	bodies := map[byte]any{}
	for k, create := range blank {
		bodies[byte(k)] = bodyOf(create())
	}
	return bodies
}

func bodyOf(m Message) any {
	if m, ok := m.(*NewPlan); ok {
		return &planNews{Plan: m.Plan, Change: m.Change}
	}
	return m
}

// Needs returns the lowest feature version whose nodes can decode a message.
func Needs(m Message) plan.Features {
	needs := plan.BaseFeatures
	for _, part := range Parts(m) {
		needs = max(needs, plan.Features(codec.Since(bodyOf(part))))
	}
	return needs
}
