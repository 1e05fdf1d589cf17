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
	Now     unit.Time     `pb:"1"`
	Trusted bool          `pb:"2"`
	Offset  time.Duration `pb:"3"` // The peers' median time less Now.

	Measured bool  `pb:"4"`
	GainPPM  int64 `pb:"5"` // How much the oscillator gains, once Measured.

	Disputed bool `pb:"6" since:"8"` // Something speaks against it.
}

// Account is an edge's standing with one steward, as the edge sees it.
type Account struct {
	Steward   unit.StewardID `pb:"1"`
	Leader    unit.NodeID    `pb:"2"` // A guess, unless the account is CheckedIn and not CutOff.
	CheckedIn bool           `pb:"3"`
	CutOff    bool           `pb:"4"`
	Epoch     unit.Epoch     `pb:"5"`
	Horizon   unit.Time      `pb:"6"`
	Fenced    bool           `pb:"7"` // The steward still holds a fence for this edge.
	Links     []Share        `pb:"8"`
	Limits    []Share        `pb:"9"` // These are the shares of class limits, by the limits' ids.

	Leased bool      `pb:"40" since:"8"` // It is not CheckedIn, and the edge spends what its log has kept.
	Soon   unit.Time `pb:"80" since:"8"` // This is the short horizon, or zero.
}

// Fence is what an edge's stewards hold for one of its earlier incarnations.
type Fence struct {
	Name       unit.IncarnationID `pb:"1"` // Zero stands for all that it admitted before a steward was refounded.
	Until      unit.Time          `pb:"2"`
	LastHeard  unit.Time          `pb:"3"` // The incarnation last renewed its horizon at about this time. It is zero if nobody knows.
	RestoredTo unit.Time          `pb:"4"` // The log has the incarnation's records up to this time. It is zero if nobody knows.
	Earlier    bool               `pb:"5"` // An earlier break than the last one made it, or a refounding that followed such a break.

	Leased time.Duration `pb:"40" since:"8"` // For up to so long, the incarnation's disk may spend the quota after a reboot.
	Soon   unit.Time     `pb:"80" since:"8"` // All but its long allowances is freed by then. It is zero if no more will be freed before Until.
}

// Share is an edge's part of one link.
type Share struct {
	Link   unit.LinkID `pb:"1"`
	Quota  unit.Kbps   `pb:"2"`
	Used   unit.Kbps   `pb:"3"`
	Fenced unit.Kbps   `pb:"4"` // The steward holds this much for the edge's earlier incarnations.
	Full   bool        `pb:"5"` // The link is full, as far as the edge knows.
	Down   bool        `pb:"6"`

	Excused unit.Kbps `pb:"-"` // So much of Used is left to a fence, and takes none of the slack.

	LongSlack unit.Kbps `pb:"-"` // So much more could come to outlast the account's short horizon, if it has one.
}

// Backup is how far one backup has copied an edge's log.
type Backup struct {
	Node     unit.NodeID `pb:"1"`
	Has      unit.Mark   `pb:"2"`
	CaughtUp bool        `pb:"3"` // The backup lags by no more than shipping takes.
}

// Steward is one replica's committed ledger. What only a leader knows is zero on the others.
type Steward struct {
	Steward    unit.StewardID    `pb:"1"`
	Generation unit.Generation   `pb:"2"`
	Term       unit.Term         `pb:"3"`
	Leading    bool              `pb:"4"`
	Applied    uint64            `pb:"5"` // The ledger reflects this many operations, which is the same on every replica.
	Leader     unit.NodeID       `pb:"6"` // Valid if HasLeader is set.
	HasLeader  bool              `pb:"7"`
	Voters     []unit.NodeID     `pb:"8"`
	Learners   []unit.NodeID     `pb:"9"`
	Missed     []unit.NodeID     `pb:"10"` // A leader has heard that some edges cannot reach these voters.
	Roster     uint64            `pb:"11"` // The entry with this index made those the members.
	WaitsFor   []unit.NodeID     `pb:"12"` // This replica takes no part until it has heard from enough of these members.
	Needs      uint64            `pb:"13"` // This replica has heard that so many entries were committed,
	Holds      uint64            `pb:"14"` // and it has so many.
	Plan       plan.Version      `pb:"15"`
	Ordered    plan.Rank         `pb:"16"` // The Arbiter has committed this plan, which its node may still be saving.
	Stopwatch  time.Duration     `pb:"17"` // This is the last reading of ledger.Ledger's stopwatch.
	Links      []Link            `pb:"18"`
	Limits     []Link            `pb:"19"` // These are the books of class limits, by the limits' ids.
	Edges      []Standing        `pb:"20"`
	Awaited    []unit.NodeID     `pb:"21"` // A refounded steward keeps links fenced for these edges. They are sorted.
	Forfeits   []lineage.LastRun `pb:"22"` // These edges have yet to hear that their quota was freed.
}

// HoldsFor reports whether any bandwidth is held for an edge, so that it may have live reservations.
func (s *Steward) HoldsFor(node unit.NodeID) bool {
	return slices.Contains(s.Awaited, node) ||
		slices.ContainsFunc(s.Edges, func(e Standing) bool { return e.Node == node && (e.Quota > 0 || e.Fenced) })
}

// Link is one link's books. Quota, Fenced and Pool add up to Capacity, unless it is draining.
type Link struct {
	Link     unit.LinkID `pb:"1"`
	Capacity unit.Kbps   `pb:"2"`
	Quota    unit.Kbps   `pb:"3"`
	Fenced   unit.Kbps   `pb:"4"`
	Unknown  int         `pb:"5"` // So many fences hold an unknown amount, which Fenced counts as all that is left of the capacity.
	Pool     unit.Kbps   `pb:"6"`
	Reserved unit.Kbps   `pb:"7"` // A leader has heard that this much of Quota is used.
	Silent   unit.Kbps   `pb:"8"` // A leader finds this much of Quota held by edges that do not answer.
	Down     bool        `pb:"9"`
	Holders  []Holder    `pb:"10"` // Listed only on request.

	// Detoured is what a leader withholds for rerouted edges that it has not heard, and for their fences. It may be more than the Pool.
	Detoured unit.Kbps `pb:"60" since:"8"`
	Detours  []Holder  `pb:"61" since:"8"` // They add up to that, and are listed along with the Holders.

	// Unheard are the edges that have not told a leader of the link's latest state, and may have booked under any earlier one.
	Unheard    []unit.NodeID `pb:"62" since:"8"`
	DeclaredAt unit.Time     `pb:"63" since:"8"` // It is that state's,
	Reuses     uint32        `pb:"64" since:"8"` // and so is this.
}

// Holder is an edge's quota on a link, or a fence.
type Holder struct {
	Node        unit.NodeID        `pb:"1"`
	Quota       unit.Kbps          `pb:"2"`
	Reserved    unit.Kbps          `pb:"3"` // Only a leader knows this.
	Fence       bool               `pb:"4"`
	Unowned     bool               `pb:"5"` // This is a refounded steward's fence of unknown amount, and Quota is zero.
	Incarnation unit.IncarnationID `pb:"6"` // This is the name of a fence.
	Silent      bool               `pb:"7"` // Only a leader knows this.
	Horizon     unit.Time          `pb:"8"` // The quota returns to the pool soon after this, unless the edge reports.

	// So much of the Quota returns already after an earlier time. Both are zero if none does.
	Brief unit.Kbps `pb:"80" since:"8"`
	Soon  unit.Time `pb:"81" since:"8"`
}

// Standing is an account as its steward sees it.
type Standing struct {
	Node      unit.NodeID   `pb:"1"`
	Epoch     unit.Epoch    `pb:"2"`
	Heard     unit.Mark     `pb:"3"`
	Horizon   unit.Time     `pb:"4"`
	Quota     unit.Kbps     `pb:"5"` // The sum over all of the steward's links.
	Fenced    bool          `pb:"6"`
	Silent    bool          `pb:"7"`  // Only a leader knows this.
	Closed    bool          `pb:"8"`  // The edge's last run stopped cleanly.
	SilentFor time.Duration `pb:"9"`  // A leader last heard the edge this long ago. It is zero if it never has.
	Condition Condition     `pb:"10"` // A leader heard this at the last renewal.

	Settled plan.Rank `pb:"65" since:"9"` // A leader has heard that the edge has left nothing behind on its paths' former routes, under this plan.

	Leased time.Duration `pb:"40" since:"8"` // For up to so long, one of the edge's disks may spend quota after a reboot. Only a leader knows this.
	Soon   unit.Time     `pb:"80" since:"8"` // All but the long allowances returns soon after this. It is zero if nothing more returns before the Horizon.
}
