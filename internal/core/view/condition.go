package view

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Condition is what an edge says of itself with each renewal, so that operators can see a whole
// fleet by asking only the stewards' leaders. No grant rests on it.
type Condition struct {
	Release      string        `pb:"1"`
	Features     plan.Features `pb:"2"` // The highest version that the edge supports.
	Rejects      Rejects       `pb:"3"`
	Refused      []Refusal     `pb:"4"` // It lists only links of the steward that is told.
	DiskStalled  bool          `pb:"5"`
	ClockSuspect bool          `pb:"6"`
	InDoubt      bool          `pb:"7"` // An unknown id may be one that was lost.
	Overdrawn    int           `pb:"8"` // These three are as in Edge.
	Paths        int           `pb:"9"`
	FencedPaths  int           `pb:"10"`
	DiskTrusted  bool          `pb:"11"` // A start after a power loss would believe the disk.
	Plan         plan.Rank     `pb:"12"` // The edge has saved this plan, and follows it.

	BackupsUnsaving []unit.NodeID `pb:"13"` // These answer, and their disks save nothing of the edge's log.
	BackupsBehind   []unit.NodeID `pb:"14"` // These have long failed to keep up for another reason.

	OutgrowsCopies bool `pb:"20" since:"6"` // These are as in Edge.
	MemoryFull     bool `pb:"30" since:"7"`
}

// Refusal is the sum of the rates that an edge has refused on one link in the last minute.
type Refusal struct {
	Link unit.LinkID `pb:"1"`
	Rate unit.Kbps   `pb:"2"`
}

// MeterWindow is how far back a Meter looks.
const MeterWindow = time.Minute

// Meter estimates the sum of the rates that were added in the last MeterWindow. It keeps the sums of
// two fixed windows, and takes the earlier one to have been even. The zero Meter is empty.
type Meter struct {
	window            int64
	current, previous unit.Kbps
}

// Add counts a rate.
func (m *Meter) Add(now unit.Mono, rate unit.Kbps) {
	m.advance(now)
	m.current += rate
}

// Sum returns the estimate.
func (m *Meter) Sum(now unit.Mono) unit.Kbps {
	m.advance(now)
	overlap := 1 - float64(time.Duration(now)%MeterWindow)/float64(MeterWindow)
	return m.current + unit.Kbps(overlap*float64(m.previous))
}

func (m *Meter) advance(now unit.Mono) {
	switch window := int64(time.Duration(now) / MeterWindow); window {
	case m.window:
	case m.window + 1:
		*m = Meter{window: window, previous: m.current}
	default:
		*m = Meter{window: window}
	}
}
