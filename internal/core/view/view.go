// Package view is what a node shows of itself to operators and to the simulator's checker.
package view

import (
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Rejects counts an edge's rejections in this run, indexed by call.Reason.
type Rejects [call.Reasons]uint64

// Clock is a node's opinion of the time.
type Clock struct {
	Now     unit.Time
	Trusted bool
	Offset  time.Duration // The peers' median time less Now.

	Measured bool
	GainPPM  int64 // How much the oscillator gains, once Measured.
}

// Account is an edge's standing with one steward, as the edge sees it.
type Account struct {
	Steward   unit.StewardID
	Leader    unit.NodeID // A guess, unless the account is CheckedIn and not CutOff.
	CheckedIn bool
	CutOff    bool
	Epoch     unit.Epoch
	Horizon   unit.Time
	Fenced    bool // The steward still holds a fence for this edge.
	Links     []Share
	Limits    []Share // These are the shares of class limits, by the limits' ids.
}

// Fence is what an edge's stewards hold for one of its earlier incarnations.
type Fence struct {
	Name       unit.IncarnationID // Zero stands for all that it admitted before a steward was refounded.
	Until      unit.Time
	LastHeard  unit.Time // The incarnation last renewed its horizon at about this time. It is zero if nobody knows.
	RestoredTo unit.Time // The log has the incarnation's records up to this time. It is zero if nobody knows.
	Earlier    bool      // An earlier break than the last one made it, or a refounding that followed such a break.
}

// Share is an edge's part of one link.
type Share struct {
	Link        unit.LinkID
	Quota, Used unit.Kbps
	Fenced      unit.Kbps // The steward holds this much for the edge's earlier incarnations.
	Full        bool      // The link is full, as far as the edge knows.
	Down        bool
}

// Backup is how far one backup has copied an edge's log.
type Backup struct {
	Node     unit.NodeID
	Has      unit.Mark
	CaughtUp bool // The backup lags by no more than shipping takes.
}

// Steward is one replica's committed ledger. What only a leader knows is zero on the others.
type Steward struct {
	Steward    unit.StewardID
	Generation unit.Generation
	Term       unit.Term
	Leading    bool
	Applied    uint64      // The ledger reflects this many operations, which is the same on every replica.
	Leader     unit.NodeID // Valid if HasLeader is set.
	HasLeader  bool
	Voters     []unit.NodeID
	Learners   []unit.NodeID
	Missed     []unit.NodeID // A leader has heard that some edges cannot reach these voters.
	Roster     uint64        // The entry with this index made those the members.
	WaitsFor   []unit.NodeID // This replica takes no part until it has heard from enough of these members.
	Needs      uint64        // This replica has heard that so many entries were committed,
	Holds      uint64        // and it has so many.
	Plan       plan.Version
	Ordered    plan.Rank     // The Arbiter has committed this plan, which its node may still be saving.
	Stopwatch  time.Duration // This is the last reading of ledger.Ledger's stopwatch.
	Links      []Link
	Limits     []Link // These are the books of class limits, by the limits' ids.
	Edges      []Standing
	Awaited    []unit.NodeID     // A refounded steward keeps links fenced for these edges. They are sorted.
	Forfeits   []lineage.LastRun // These edges have yet to hear that their quota was freed.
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
	Unknown  int // So many fences hold an unknown amount, which Fenced counts as all that is left of the capacity.
	Pool     unit.Kbps
	Reserved unit.Kbps // A leader has heard that this much of Quota is used.
	Silent   unit.Kbps // A leader finds this much of Quota held by edges that do not answer.
	Down     bool
	Holders  []Holder // Listed only on request.
}

// Holder is an edge's quota on a link, or a fence.
type Holder struct {
	Node        unit.NodeID
	Quota       unit.Kbps
	Reserved    unit.Kbps // Only a leader knows this.
	Fence       bool
	Unowned     bool               // This is a refounded steward's fence of unknown amount, and Quota is zero.
	Incarnation unit.IncarnationID // This is the name of a fence.
	Silent      bool               // Only a leader knows this.
	Horizon     unit.Time          // The quota returns to the pool soon after this, unless the edge reports.
}

// Standing is an account as its steward sees it.
type Standing struct {
	Node      unit.NodeID
	Epoch     unit.Epoch
	Heard     unit.Mark
	Horizon   unit.Time
	Quota     unit.Kbps // The sum over all of the steward's links.
	Fenced    bool
	Silent    bool          // Only a leader knows this.
	Closed    bool          // The edge's last run stopped cleanly.
	SilentFor time.Duration // A leader last heard the edge this long ago. It is zero if it never has.
	Condition Condition     // A leader heard this at the last renewal.
}
