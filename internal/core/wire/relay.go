package wire

import "headroom/internal/core/unit"

// Relayed carries an AccountMessage by way of a third node. Only the transport sees it.
type Relayed struct {
	_      struct{}    `cbor:",toarray"`
	Onward bool        // this is the first leg
	Far    unit.NodeID // on the first leg the receiver, and on the second the sender
	Body   []byte
}

func init() { register[Relayed]() }

func (*Relayed) kind() kind { return 14 }

// Class implements Message.
func (*Relayed) Class() Class { return ClassUpkeep }

// AccountMessage is a message between an edge and a steward.
type AccountMessage interface {
	Message
	Account() (steward Group, fromEdge bool)
}

// Account implements AccountMessage.
func (m *Hello) Account() (Group, bool) { return m.Group, true }

// Account implements AccountMessage.
func (m *CheckIn) Account() (Group, bool) { return m.Group, true }

// Account implements AccountMessage.
func (m *Report) Account() (Group, bool) { return m.Group, true }

// Account implements AccountMessage.
func (m *Redirect) Account() (Group, bool) { return m.Group, false }

// Account implements AccountMessage.
func (m *Standing) Account() (Group, bool) { return m.Group, false }

// Account implements AccountMessage.
func (m *Statement) Account() (Group, bool) { return m.Group, false }
