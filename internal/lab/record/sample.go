package record

import (
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// Sample is a node's own counters, which count from the start of its process. They are
// reported as extras.
type Sample struct {
	At       time.Duration
	Edge     unit.NodeID
	Messages [wire.Classes]uint64 // sent
	Moved    unit.Kbps            // quota received and returned
	Admitted unit.Kbps
	CPU      time.Duration
	Memory   int64 // resident bytes
	Peers    int   // open connections; in the simulator, the nodes that it has exchanged messages with

	Leading int                 `json:",omitempty"` // stewards
	Timings *[Timings]Durations `json:",omitempty"`
	Refills *view.Refills       `json:",omitempty"`
}

// Timing is something that a node times.
type Timing int

// What a node times. Earlier versions have only the first.
const (
	AnswerTime  Timing = iota // from a call's or batch's arrival at the edge until its last answer is durable
	EdgeSync                  // one sync of the edge's log
	ReplicaSync               // one sync of its replicas' logs
	Turn                      // one event, while others wait
	Timings
)

// Bounds are the times above which Durations counts.
var Bounds = [...]time.Duration{
	500 * time.Microsecond, time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 100 * time.Millisecond, time.Second,
}

// Durations is a histogram of one Timing.
type Durations struct {
	Count uint64
	Sum   time.Duration
	Over  [len(Bounds)]uint64
}

// MachineSample is how the cores that a part may use have spent their time so far, added up.
type MachineSample struct {
	At        time.Duration
	All       time.Duration
	Busy      time.Duration
	Stolen    time.Duration // a virtual machine was kept waiting by its host
	Generator time.Duration // the part's own share of Busy
}

// LinkSample is a steward's books for one link. What is neither Pool nor Fenced is the edges' quota.
type LinkSample struct {
	At           time.Duration
	Link         unit.LinkID
	Pool, Fenced unit.Kbps
	Silent       unit.Kbps `json:",omitempty"` // the part of that quota whose edges do not answer
}
