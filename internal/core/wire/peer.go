package wire

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Ping asks a peer for its time. It and its Pong also compare plans.
type Ping struct {
	Nonce   uint64    `pb:"1"`
	Sent    unit.Mono `pb:"2"`
	Plan    plan.Rank `pb:"3"`
	Started bool      `pb:"4"` // The sender has just started, and may have missed a question.
}

// Pong answers a Ping.
type Pong struct {
	Nonce   uint64    `pb:"1"`
	Sent    unit.Mono `pb:"2"`
	Plan    plan.Rank `pb:"3"`
	Time    unit.Time `pb:"4"`
	Trusted bool      `pb:"5"` // The sender's own peers have confirmed Time.
	Wall    unit.Time `pb:"6"` // This is its wall clock, whatever it thinks of that.

	// Its time got there by wall clocks alone. Only release 0.8.0 reads this, so it is sent only at feature version 7.
	LeaptTo unit.Time `pb:"7" since:"7"`

	Stopwatch unit.StopwatchID `pb:"8" since:"8"` // These are its monotonic clock, and what that shows.
	Shows     unit.Mono        `pb:"9" since:"8"`
}

// HungUp is not sent by a node. The transport delivers it in a node's name when the last connection with that
// node ends, or a replica's is refused. It is a hint that the node is dead: it may be wrong, and a machine
// that vanishes gives none.
type HungUp struct{}

func init() {
	register[Ping]()
	register[Pong]()
	register[NewPlan]()
	register[HungUp]()
}

func (*Ping) kind() kind    { return 10 }
func (*Pong) kind() kind    { return 11 }
func (*NewPlan) kind() kind { return 12 }
func (*HungUp) kind() kind  { return 13 }

// Class implements Message.
func (*Ping) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*Pong) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*NewPlan) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*HungUp) Class() Class { return ClassUpkeep }
