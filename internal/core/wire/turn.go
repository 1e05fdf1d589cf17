package wire

import "time"

// After a cut, the classes move in turn across all of a steward's edges. Classes are named by rank, with the most important at 0.

// TurnAsk numbers an edge's questions for its turn. Zero is none.
type TurnAsk uint32

// Moves is how far an edge has got with moving its reservations. The zero Moves has nothing left to do.
type Moves struct {
	Holds int     `pb:"1" since:"6"` // If it is not zero, the classes from this rank on should wait for the edge.
	Ask   TurnAsk `pb:"2" since:"6"` // Some of its own classes wait for their turn.
}

// Turn is a steward's answer to an Ask.
type Turn struct {
	Ask  TurnAsk `pb:"1" since:"6"`
	Held int     `pb:"2" since:"6"` // If it is not zero, the classes from this rank on are to wait.
}

// Lets reports whether the class with a rank may move.
func (t Turn) Lets(rank int) bool { return t.Held == 0 || rank < t.Held }

// TurnSilence is how long an edge or a steward that says nothing holds up the lesser classes' moves.
const TurnSilence = 400 * time.Millisecond
