package wire

import "headroom/internal/core/unit"

// Unreached tells a steward which of its members have left an edge's pings unanswered since they were named as
// its leader. The edge repeats it for as long as that lasts, and a member that does not lead passes it on.
type Unreached struct {
	Group   Group         `pb:"1"`
	Edge    unit.NodeID   `pb:"2"`
	Members []unit.NodeID `pb:"3"`
}

func init() { register[Unreached]() }

func (*Unreached) kind() kind { return 70 }

// Class implements Message.
func (*Unreached) Class() Class { return ClassUpkeep }
