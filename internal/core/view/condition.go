package view

import (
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

	Stranded     int       `pb:"40" since:"8"`
	StrandedRate unit.Kbps `pb:"41" since:"8"`

	Overdue Overdue `pb:"50" since:"8"`

	Unpaired  bool `pb:"210" since:"8"` // The topology gives the edge a standby, and the other half could not take over now.
	OnStandby bool `pb:"211" since:"8"` // The standby leads.
}

// Refusal is the Demand that an edge has refused on one link.
type Refusal struct {
	Link unit.LinkID `pb:"1"`
	Rate unit.Kbps   `pb:"2"`
}
