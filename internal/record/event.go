package record

import (
	"time"

	"headroom/internal/core/unit"
)

// Action is something done to the cluster. The judge takes one that is not listed here
// for a marker, like Shift.
type Action string

// The actions that the judge understands.
const (
	Kill    Action = "kill" // also a crash or a loss of power
	Restart Action = "restart"
	Pause   Action = "pause"
	Resume  Action = "resume"
	Cut     Action = "cut"
	Heal    Action = "heal"
	Wipe    Action = "wipe"
	Restore Action = "restore" // a killed node gets an old copy of its disk
	Unfence Action = "unfence" // an operator ends the edges' fences
	Impair  Action = "impair"  // any other fault, such as a full disk or a clock step; the edges may give errors
	Repair  Action = "repair"  // ends Impair
	Shift   Action = "shift"
)

// Event is an action as it really happened.
type Event struct {
	At     time.Duration // it had no effect before this
	Done   time.Duration // it was in force by this; ignored if earlier than At
	Action Action
	Target string        // as written, or a shift's label
	Edges  []unit.NodeID // the target's edges
}

// End is when the event was certainly in force.
func (e *Event) End() time.Duration { return max(e.At, e.Done) }
