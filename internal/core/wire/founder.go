package wire

import (
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

// Founder is one disk's bid for its node's place among the founders of a steward that a change of the plan has added.
type Founder struct {
	Steward unit.StewardID `pb:"1"`
	Node    unit.NodeID    `pb:"2"`
	Disk    Incarnation    `pb:"3"` // The disk drew this when it first saw that plan.

	Secret proof.Secret `pb:"4" since:"7"` // The Arbiter adds the steward's, if the plan wanted proof at its first bid.
}

// FounderBid asks the Arbiter for the place.
type FounderBid struct {
	Arbiter unit.Generation `pb:"1"`
	Founder Founder         `pb:"2"`
}

// FounderChosen answers a FounderBid with the bid that the Arbiter has committed for that place.
type FounderChosen struct {
	Founder Founder `pb:"1"`
}

func init() {
	register[FounderBid]()
	register[FounderChosen]()
}

func (*FounderBid) kind() kind    { return 100 }
func (*FounderChosen) kind() kind { return 101 }

// Class implements Message.
func (*FounderBid) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*FounderChosen) Class() Class { return ClassUpkeep }
