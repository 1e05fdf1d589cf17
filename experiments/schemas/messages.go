//go:build generated

package main

// These are the hot messages and the plan as they were when the schema was chosen, less the rare parts.

import (
	"time"

	"headroom/internal/core/unit"
)

type Report struct {
	Group   Group         `pb:"1"`
	Header  Header        `pb:"2"`
	Epoch   unit.Epoch    `pb:"3"`
	Run     uint64        `pb:"4"`
	Pos     unit.Position `pb:"5"`
	Lines   []ReportLine  `pb:"6"`
	Routine bool          `pb:"8"`
	Promise uint64        `pb:"12"`
}

type ReportLine struct {
	Link     unit.LinkID `pb:"1"`
	Reuses   uint32      `pb:"2"`
	Returned unit.Kbps   `pb:"3"`
	Used     unit.Kbps   `pb:"4"`
	Standby  unit.Kbps   `pb:"5"`
	Leaving  bool        `pb:"6"`
	Urgent   bool        `pb:"7"`
	Signal   Signal      `pb:"8"`
}

type Group struct {
	Steward    unit.StewardID  `pb:"1"`
	Generation unit.Generation `pb:"2"`
}

type Statement struct {
	Group       Group           `pb:"1"`
	Header      Header          `pb:"2"`
	Term        unit.Term       `pb:"3"`
	Epoch       unit.Epoch      `pb:"4"`
	Run         uint64          `pb:"5"`
	Horizon     unit.Time       `pb:"6"`
	Lines       []StatementLine `pb:"7"`
	Routine     bool            `pb:"9"`
	NewestLimit unit.LinkID     `pb:"11"`
	Witness     Witness         `pb:"12"`
	Lone        bool            `pb:"13"`
}

type StatementLine struct {
	Link     unit.LinkID `pb:"1"`
	Granted  unit.Kbps   `pb:"2"`
	Returned unit.Kbps   `pb:"3"`
	Draining bool        `pb:"4"`
	Urgent   bool        `pb:"5"`
	Advice   Advice      `pb:"6"`
}

type Witness struct {
	Promise uint64  `pb:"1"`
	Entry   EntryID `pb:"2"`
}

type EntryID struct {
	Term  unit.Term `pb:"1"`
	Index uint64    `pb:"2"`
}

type Raft struct {
	Route       Route         `pb:"1"`
	Type        uint8         `pb:"2"`
	Term        unit.Term     `pb:"3"`
	Entry       EntryID       `pb:"4"`
	Commit      uint64        `pb:"5"`
	Reject      bool          `pb:"6"`
	Hint        uint64        `pb:"7"`
	Entries     []RaftEntry   `pb:"8"`
	Roster      uint64        `pb:"10"`
	Fitness     uint8         `pb:"11"`
	Sync        time.Duration `pb:"12"`
	Incarnation uint64        `pb:"13"`
	VoteNonce   uint64        `pb:"15"`
	Calm        bool          `pb:"16"`
	Quiet       bool          `pb:"17"`
	Pair        bool          `pb:"18"`
}

type Route struct {
	Steward    unit.StewardID  `pb:"1"`
	Generation unit.Generation `pb:"2"`
	From       uint64          `pb:"3"`
	To         uint64          `pb:"4"`
}

type RaftEntry struct {
	Term   unit.Term `pb:"1"`
	Change bool      `pb:"2"`
	Data   []byte    `pb:"3"`
}

type Ship struct {
	Attempt Attempt   `pb:"1"`
	Prev    Mark      `pb:"2"`
	Parts   []Part    `pb:"3"`
	SentAt  unit.Mono `pb:"4"`
	Gap     bool      `pb:"5"`
	Confirm bool      `pb:"6"`
	Sync    bool      `pb:"7"`
	Fed     bool      `pb:"8"`
	Called  bool      `pb:"9"`
}

type Attempt struct {
	Run uint64 `pb:"1"`
	N   uint32 `pb:"2"`
}

type Part struct {
	End   Mark  `pb:"1"`
	Frame Frame `pb:"2"`
}

type Mark struct {
	Incarnation uint64        `pb:"1"`
	Run         uint64        `pb:"2"`
	Pos         unit.Position `pb:"3"`
}

type Frame struct {
	Base bool   `pb:"1"`
	Trim bool   `pb:"2"`
	Data []byte `pb:"3"`
}

type Header struct {
	Seq      uint64        `pb:"1"`
	Ack      uint64        `pb:"2"`
	Full     bool          `pb:"3"`
	Urgent   bool          `pb:"4"`
	Resend   bool          `pb:"5"`
	Deferred time.Duration `pb:"6"`
}

type Signal struct {
	Requests  uint32    `pb:"1"`
	Freed     unit.Kbps `pb:"2"`
	Refill    uint32    `pb:"3"`
	Trip      uint32    `pb:"4"`
	Idle      uint32    `pb:"5"`
	Contested uint8     `pb:"6"`
	Trusted   bool      `pb:"7"`
	Sizes     Sizes     `pb:"8"`
	Timing    Timing    `pb:"9"`
	Need      unit.Kbps `pb:"10"`
	Least     unit.Kbps `pb:"11"`
	Want      unit.Kbps `pb:"12"`
	WantLeast unit.Kbps `pb:"13"`
}

type Sizes struct {
	Samples   uint16    `pb:"1"`
	Mean      unit.Kbps `pb:"2"`
	Sample    unit.Kbps `pb:"3"`
	Large     unit.Kbps `pb:"4"`
	Peak      unit.Kbps `pb:"5"`
	PeakEvery uint16    `pb:"6"`
	Recurs    bool      `pb:"7"`
}

type Timing struct {
	AfterRequest Gaps  `pb:"1"`
	AfterRelease Gaps  `pb:"2"`
	Burst        uint8 `pb:"3"`
	Thirds       uint8 `pb:"4"`
	Lasting      uint8 `pb:"5"`
}

type Gaps struct {
	Count   uint8    `pb:"1"`
	ByClass [6]uint8 `pb:"2"`
}

type Advice struct {
	Low      unit.Kbps `pb:"1"`
	Keep     unit.Kbps `pb:"2"`
	High     unit.Kbps `pb:"3"`
	Boost    unit.Kbps `pb:"4"`
	Linger   uint32    `pb:"5"`
	Retain   uint32    `pb:"6"`
	Trim     bool      `pb:"7"`
	Declined bool      `pb:"8"`
	Served   unit.Kbps `pb:"9"`
	TooLarge unit.Kbps `pb:"10"`
	Promised unit.Kbps `pb:"11"`
	Turnover unit.Kbps `pb:"12"`
	Trip     uint32    `pb:"13"`
	Scarce   bool      `pb:"14"`
	Refused  bool      `pb:"15"`
	Full     bool      `pb:"16"`
	Rationed bool      `pb:"17"`
	Shed     unit.Kbps `pb:"18"`
}

type Caller struct {
	Node  unit.NodeID   `pb:"1"`
	Epoch unit.Epoch    `pb:"2"`
	Run   uint64        `pb:"3"`
	Pos   unit.Position `pb:"4"`
}

type Transfer struct {
	Caller Caller      `pb:"1"`
	Link   unit.LinkID `pb:"2"`
	Total  unit.Kbps   `pb:"3"`
}

type Term struct {
	Now    unit.Time     `pb:"1"`
	Length time.Duration `pb:"2"`
}

type Renew struct {
	Caller Caller `pb:"1"`
	Term   Term   `pb:"2"`
}

type Plan struct {
	Cluster    string        `pb:"1"`
	Version    uint64        `pb:"2"`
	MaxTTL     time.Duration `pb:"3"`
	Lease      time.Duration `pb:"4"`
	Reach      time.Duration `pb:"5"`
	Nodes      []Node        `pb:"6"`
	Links      []Link        `pb:"7"`
	Stewards   []Steward     `pb:"8"`
	Features   uint32        `pb:"9"`
	LimitsMade uint32        `pb:"12"`
	Author     string        `pb:"15"`
	ReachEnds  unit.Time     `pb:"16"`
	Wait       time.Duration `pb:"17"`
	Outline    bool          `pb:"18"`
}

type Node struct {
	Name           string        `pb:"1"`
	Region         string        `pb:"2"`
	PeerAddr       string        `pb:"3"`
	APIAddr        string        `pb:"4"`
	State          uint8         `pb:"5"`
	Paths          []Path        `pb:"6"`
	Backups        []unit.NodeID `pb:"7"`
	Peers          []unit.NodeID `pb:"8"`
	TrustDisk      uint8         `pb:"9"`
	Steward        int8          `pb:"10"`
	FormerPeers    []string      `pb:"12"`
	FormerAPIs     []string      `pb:"13"`
	FormerBackups  []unit.NodeID `pb:"14"`
	Returns        int           `pb:"15"`
	Tracked        bool          `pb:"16"`
	StewardMachine bool          `pb:"17"`
}

type Path struct {
	Name    string        `pb:"1"`
	Links   []unit.LinkID `pb:"2"`
	Protect []unit.LinkID `pb:"3"`
}

type Link struct {
	Name      string         `pb:"1"`
	Capacity  unit.Kbps      `pb:"2"`
	Steward   unit.StewardID `pb:"3"`
	Sharers   []unit.NodeID  `pb:"4"`
	Former    []unit.NodeID  `pb:"5"`
	FirstName string         `pb:"6"`
	Was       string         `pb:"7"`
	Between   []string       `pb:"8"`
	Reuses    uint32         `pb:"9"`
}

type Steward struct {
	Name       string          `pb:"1"`
	Region     string          `pb:"2"`
	Generation unit.Generation `pb:"3"`
	Founders   []unit.NodeID   `pb:"4"`
	FoundedAt  unit.Time       `pb:"5"`
	Seats      []unit.NodeID   `pb:"6"`
}

type Op struct {
	Grant  *Transfer `pb:"1"`
	Return *Transfer `pb:"2"`
	Renew  *Renew    `pb:"4"`
}

type Entry struct {
	Ops []Op `pb:"1"`
}
