package wire

import "headroom/internal/core/unit"

// Relayed is a batch of messages between a steward's leader and some of its edges. It passes
// between the leader and the follower that those edges talk to.
type Relayed struct {
	_     struct{} `cbor:",toarray"`
	Group Group
	Busy  bool // The sender counts the steward as busy. Only the leader's word matters.
	Items []RelayedItem
}

// RelayedItem is one message from or to an edge. Exactly one of its messages is set.
type RelayedItem struct {
	_    struct{} `cbor:",toarray"`
	Edge unit.NodeID

	Hello   *Hello
	CheckIn *CheckIn
	Report  *Report

	Standing  *Standing
	Statement *Statement
}

func init() { register[Relayed]() }

func (*Relayed) kind() kind { return 14 }

// Class implements Message.
func (*Relayed) Class() Class { return ClassRebalance }

// RelayItem wraps a message from or to an edge, and names its steward. It reports false for a
// message of a kind that is never relayed.
func RelayItem(edge unit.NodeID, m Message) (RelayedItem, Group, bool) {
	switch m := m.(type) {
	case *Hello:
		return RelayedItem{Edge: edge, Hello: m}, m.Group, true
	case *CheckIn:
		return RelayedItem{Edge: edge, CheckIn: m}, m.Group, true
	case *Report:
		return RelayedItem{Edge: edge, Report: m}, m.Group, true
	case *Standing:
		return RelayedItem{Edge: edge, Standing: m}, m.Group, true
	case *Statement:
		return RelayedItem{Edge: edge, Statement: m}, m.Group, true
	}
	return RelayedItem{}, Group{}, false
}

// Unwrap returns the item's message, which is nil if it has none, and whether that is from the edge.
func (i *RelayedItem) Unwrap() (m Message, fromEdge bool) {
	switch {
	case i.Hello != nil:
		return i.Hello, true
	case i.CheckIn != nil:
		return i.CheckIn, true
	case i.Report != nil:
		return i.Report, true
	case i.Standing != nil:
		return i.Standing, false
	case i.Statement != nil:
		return i.Statement, false
	}
	return nil, false
}
