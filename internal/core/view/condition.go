package view

import (
	"runtime/debug"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Release is the tag or commit that the Go toolchain stamped into this program.
var Release = func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}()

// Condition is what an edge says of itself with each renewal, so that operators can see a whole
// fleet by asking only the stewards' leaders. No grant rests on it.
type Condition struct {
	Release      string        `cbor:"1,keyasint,omitempty"`
	Features     plan.Features `cbor:"2,keyasint,omitempty"` // The highest version that the edge supports.
	Rejects      Rejects       `cbor:"3,keyasint"`
	Refused      []Refusal     `cbor:"4,keyasint,omitempty"` // It lists only links of the steward that is told.
	DiskStalled  bool          `cbor:"5,keyasint,omitempty"`
	ClockSuspect bool          `cbor:"6,keyasint,omitempty"`
	InDoubt      bool          `cbor:"8,keyasint,omitempty"` // An unknown id may be one that was lost.
	DiskTrusted  bool          `cbor:"7,keyasint,omitempty"` // A start after a power loss would believe the disk.
	Plan         plan.Rank     `cbor:"20,keyasint"`          // The edge has saved this plan, and follows it.

	BackupsUnsaving []unit.NodeID `cbor:"30,keyasint,omitempty"` // These answer, and their disks save nothing of the edge's log.
	BackupsBehind   []unit.NodeID `cbor:"31,keyasint,omitempty"` // These have long failed to keep up for another reason.
}

// Refusal is the sum of the rates that an edge has refused on one link in the last minute.
type Refusal struct {
	_    struct{} `cbor:",toarray"`
	Link unit.LinkID
	Rate unit.Kbps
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
