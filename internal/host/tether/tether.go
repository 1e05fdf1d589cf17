// Package tether is how a local cluster controls one of its edge processes: lines of JSON on
// the process's standard input and output. An edge has a tether only if it was started with
// one, so nothing that reaches a production node's sockets can order a fault.
package tether

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Flag is the option of `headroom edge` that gives it a tether. The edge waits for its first
// Order before it starts, and exits when its input closes.
const Flag = "tethered"

// Order states the whole of an edge's network trouble, replacing the last.
type Order struct {
	Serial   uint64
	Blocked  []unit.NodeID `json:",omitempty"` // nothing passes to or from these
	Delay    time.Duration `json:",omitempty"` // added to what it sends to other nodes
	WantPlan bool          `json:",omitempty"`
}

// Report is sent after each Order, when the plan changes, and now and then until it is Ready.
type Report struct {
	Serial  uint64 // of the Order in force
	Ready   bool   // it can admit on every path, or has been able to
	Waiting string `json:",omitempty"`
	Version plan.Version
	Plan    *plan.Plan `json:",omitempty"` // if wanted
}
