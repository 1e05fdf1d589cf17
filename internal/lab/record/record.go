// Package record is what a run's clients sent and got back, and what was done to the cluster
// meanwhile. Real clients and the simulator both write one; package judge reads nothing else.
//
// Every instant is a time.Duration from the run's zero, on the client's monotonic clock.
// Standing reservations are placed at negative instants.
package record

import (
	"math"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// Never is the instant of something that did not happen.
const Never time.Duration = math.MaxInt64

// Record is one run, or the part of it that one machine's clients saw.
type Record struct {
	Header
	Requests []Request // in any order
	Reads    []Read
	Moves    []Move // in the order in which each request's were heard of
	Refusals []Refusal
}

// Header is everything in a record but its rows.
type Header struct {
	Name     string // the workload or scenario
	Source   string // what ran it, in a few words for the report
	Network  Network
	Terms    workload.TermsTable `json:",omitempty"`
	Start    unit.Time           // the calendar time of zero
	Duration time.Duration       // how long the trace lasts
	Focus    string              // the link to plot if none refuses more; empty lets the judge choose
	HotEdge  string              // the edge to report apart; empty lets the judge choose
	Pinned   bool                `json:"-"` // the user named the Focus or the HotEdge, so the judge keeps them
	Retries  RetryMode

	// Wait, if it is set, makes a retry go at once and carry this as its wait. The first try never
	// carries one, since an answer that has waited would not show the edge's first decision.
	Wait time.Duration `json:",omitempty"`

	Habits

	// ReadBack says that the clients set out to read every live reservation at the end.
	// Without it, nothing is known about lost or revived ones, and the report says so.
	ReadBack bool

	Parts       []Part
	Events      []Event
	Samples     []Sample     // in order of time for each edge
	LinkSamples []LinkSample // in order of time for each link
}

// Part is the clients that shared one clock.
type Part struct {
	Edges      []unit.NodeID // nil means all
	Planned    int           // rows of the trace for those edges, standing ones included
	ClockError time.Duration // the most by which its instants can differ from the common clock

	// ClockAssumed says that ClockError was given, not measured.
	ClockAssumed bool

	// Followed lists the edges whose events the clients read from the first to the last.
	Followed []unit.NodeID `json:",omitempty"`
	Renewals int64         `json:",omitempty"` // Extend calls that succeeded
	Waited   int64         `json:",omitempty"` // First tries that the edge kept waiting, which only the simulator can tell.

	Machine []MachineSample `json:",omitempty"` // in order of time
}
