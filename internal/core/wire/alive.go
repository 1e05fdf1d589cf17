package wire

import "headroom/internal/core/unit"

// Alive says that a process of a node was running at some time. It tells a few other nodes so, and
// they pass that on to any older machine with that name which they hear from.
type Alive struct {
	Node  unit.NodeID `pb:"1" since:"6"`
	Began unit.Time   `pb:"2" since:"6"` // The process began no later.
	At    unit.Time   `pb:"3" since:"6"` // The true time was no earlier.
	Born  unit.Time   `pb:"4" since:"7"` // Its disk's history began then.
}

func init() { register[Alive]() }

func (*Alive) kind() kind { return 103 }

// Class implements Message.
func (*Alive) Class() Class { return ClassUpkeep }
