package record

import (
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// Action is something done to the cluster. The judge takes one that is not listed here
// for a marker, like Shift.
type Action = workload.Action

// The actions that the judge understands.
const (
	Kill     = workload.Kill // also a crash
	Stop     = workload.Stop
	PowerOff = workload.PowerOff
	Restart  = workload.Restart
	Pause    = workload.Pause
	Resume   = workload.Resume
	Cut      = workload.Cut
	Slow     = workload.Slow // also a lossy network
	Heal     = workload.Heal
	Wipe     = workload.Wipe
	Restore  = workload.Restore
	Unfence  = workload.Unfence
	LinkDown = workload.LinkDown
	LinkUp   = workload.LinkUp
	Shift    = workload.Shift
	Impair   = workload.Impair // also any other fault under which the edges may give errors
	Repair   = workload.Repair
)

// Event is an action as it really happened.
type Event struct {
	At     time.Duration // it had no effect before this
	Done   time.Duration // it was in force by this; ignored if earlier than At
	Action Action
	Target string        // as written, a link's name, or a shift's label
	Edges  []unit.NodeID // the target's edges

	// Own says that the part which ran those edges' clients also did this, and timed it by the same
	// clock. Each part then notes its share of an event, and Edges has only that.
	Own bool `json:",omitempty"`
}

// End is when the event was certainly in force.
func (e *Event) End() time.Duration { return max(e.At, e.Done) }
