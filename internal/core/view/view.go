// Package view is what a node shows of itself to operators and to the simulator's checker.
package view

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Rejects counts an edge's rejections in this run, indexed by call.Reason.
type Rejects [call.Reasons]uint64

// Edge is one edge's own state.
type Edge struct {
	Node         unit.NodeID
	Plan         plan.Version
	Ready        bool          // checked in with every steward, so it can admit on every path
	Waiting      string        // what it is waiting for, if it is not ready
	Stage        string        // This is the name of a recovery.Stage.
	Proof        string        // This is the name of a recovery.Proof.
	Start        string        // This is the verdict on the start, in words.
	DiskTrusted  bool          // A start after a power loss would believe the disk.
	DiskTrustWhy string        // This says why it would not.
	BootMark     bool          // A start after a crash of the process would go on at once.
	RestoredTo   unit.Time     // In doubt, the restored log reaches this time.
	EndingFences bool          // An operator's order to end the fences is under way.
	FormerCopies []unit.NodeID // This node keeps copies of their logs until their new backups are complete.
	Clock        Clock
	Saved        unit.Mark // the end of its synced log
	DiskStalled  bool
	Live         int // reservations, Restored among them
	Restored     int
	Stranded     int       // reservations that lie on a link that is down
	DoubtUntil   unit.Time // until when an unknown id may be one that was lost with a disk
	Admits       uint64
	Rejects      Rejects
	Admitted     unit.Kbps // the sum of all rates admitted in this run
	Moved        unit.Kbps // the sum of all quota received and returned in this run
	Accounts     []Account
	Backups      []Backup
}

// Clock is a node's opinion of the time.
type Clock struct {
	Now     unit.Time
	Trusted bool
	Offset  time.Duration // the peers' median time less Now
}

// Account is an edge's standing with one steward, as the edge sees it.
type Account struct {
	Steward    unit.StewardID
	Leader     unit.NodeID // a guess, unless CheckedIn and not CutOff
	CheckedIn  bool
	CutOff     bool
	Epoch      unit.Epoch
	Horizon    unit.Time
	Fenced     bool // the steward still holds a fence for this edge
	FenceUntil unit.Time
	LastHeard  unit.Time // The fenced incarnation last renewed its horizon at about this time.
	Links      []Share
	Limits     []Share // of class limits, by the limits' ids
}

// Share is an edge's part of one link.
type Share struct {
	Link        unit.LinkID
	Quota, Used unit.Kbps
	Fenced      unit.Kbps // The steward holds this much for the edge's earlier incarnations.
	Full        bool      // as far as the edge knows
	Down        bool
}

// Backup is how far one backup has copied an edge's log.
type Backup struct {
	Node     unit.NodeID
	Has      unit.Mark
	CaughtUp bool // it lags by no more than shipping takes
}

// Steward is one replica's committed ledger. Fields marked "leader" are zero on the others.
type Steward struct {
	Steward    unit.StewardID
	Generation unit.Generation
	Term       unit.Term
	Leading    bool
	Applied    uint64      // counts the operations that the ledger reflects; the same on every replica
	Leader     unit.NodeID // valid if HasLeader
	HasLeader  bool
	Voters     []unit.NodeID
	Learners   []unit.NodeID
	WaitsFor   []unit.NodeID // This replica takes no part until it has heard from enough of these members.
	Plan       plan.Version
	Stopwatch  time.Duration // its last reading; see ledger.Ledger
	Links      []Link
	Limits     []Link // the books of class limits, by the limits' ids
	Edges      []Standing
	Awaited    []unit.NodeID // edges for which a refounded steward keeps links fenced, sorted
}

// HoldsFor reports whether any bandwidth is held for an edge, so that it may have live reservations.
func (s *Steward) HoldsFor(node unit.NodeID) bool {
	return slices.Contains(s.Awaited, node) ||
		slices.ContainsFunc(s.Edges, func(e Standing) bool { return e.Node == node && (e.Quota > 0 || e.Fenced) })
}

// Link is one link's books. Quota, Fenced and Pool add up to Capacity, unless it is draining.
type Link struct {
	Link     unit.LinkID
	Capacity unit.Kbps
	Quota    unit.Kbps
	Fenced   unit.Kbps
	Pool     unit.Kbps
	Reserved unit.Kbps // leader: the part of Quota that edges which answer last reported as used
	Silent   unit.Kbps // leader: the part of Quota held by edges that do not answer
	Down     bool
	Holders  []Holder // only on request
}

// Holder is an edge's quota on a link, or a fence.
type Holder struct {
	Node     unit.NodeID
	Quota    unit.Kbps
	Reserved unit.Kbps // leader
	Fence    bool
	Unowned  bool      // a refounded steward's fence for the edges that have not reported; Node is unset
	Silent   bool      // leader
	Horizon  unit.Time // it returns to the pool soon after this, unless the edge reports
}

// Standing is an account as its steward sees it.
type Standing struct {
	Node      unit.NodeID
	Epoch     unit.Epoch
	Heard     unit.Mark
	Horizon   unit.Time
	Quota     unit.Kbps // over all of the steward's links
	Fenced    bool
	Silent    bool          // leader
	Closed    bool          // The edge's last run stopped cleanly.
	SilentFor time.Duration // leader: since it last heard the edge, or zero if it never has
	Condition Condition     // leader: as of its last renewal
}
