package wire

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Displaced is an edge's count of the traffic that crosses a steward's links, and is still booked on others.
// A report has one if it has changed, and so has a full report, unless the edge is still counting. See journal/room-for-moved-traffic.md.
type Displaced struct {
	Plan   plan.Rank `pb:"1" since:"9"` // It was counted under this plan.
	Behind bool      `pb:"2" since:"9"` // Something is booked or fenced on a route that its path has left, whichever links it takes now.

	Known  []Arrival `pb:"3" since:"9"` // These reservations are in the edge's book, and will move.
	Fenced []Amount  `pb:"4" since:"9"` // The edge may have forgotten this much, which only its fences hold.
}

// Arrival is what has yet to move onto a link, or under a limit.
type Arrival struct {
	Link unit.LinkID `pb:"1" since:"9"`
	UpTo ClassSums   `pb:"2" since:"9"`
}

// Settled is the plan under which the edge has left nothing behind, or zero.
func (d *Displaced) Settled() plan.Rank {
	if d.Behind {
		return plan.Rank{}
	}
	return d.Plan
}

// ClassBar says how many classes may still take more of a link, plus one. The zero ClassBar stops none.
type ClassBar int

// BarFrom stops the classes from a rank on.
func BarFrom(rank int) ClassBar { return ClassBar(rank + 1) }

// Stops reports whether the class with a rank may take no more.
func (b ClassBar) Stops(rank int) bool { return b > 0 && BarFrom(rank) >= b }
