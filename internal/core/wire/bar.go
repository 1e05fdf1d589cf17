package wire

import "headroom/internal/core/unit"

// Bar is a node's promise to a steward's only member, that it heeds no leader of an earlier term.
type Bar struct {
	Term unit.Term   `pb:"1"`
	For  Incarnation `pb:"2"` // This process of the member asked first.
}

// Barred tells a leader that its term is below a node's Bar.
type Barred struct {
	Group Group     `pb:"1"`
	Term  unit.Term `pb:"2"` // This is the Bar's.
}

func init() { register[Barred]() }

func (*Barred) kind() kind { return 102 }

// Class implements Message.
func (*Barred) Class() Class { return ClassUpkeep }
