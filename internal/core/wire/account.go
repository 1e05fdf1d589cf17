package wire

import (
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Group names one generation of a steward.
type Group struct {
	_          struct{} `cbor:",toarray"`
	Steward    unit.StewardID
	Generation unit.Generation
}

// Promise numbers a check-in, a grant or a renewal. The later ones of a steward's generation have higher numbers.
type Promise uint64

// Witness is what an edge remembers of a steward, so that the steward cannot forget unnoticed.
type Witness struct {
	_       struct{} `cbor:",toarray"`
	Promise Promise  // This is the last that the edge was made.
	Entry   EntryID  // It was committed by this entry.
}

// Hello is an edge asking a steward's leader for its Standing.
type Hello struct {
	Group   Group
	Promise Promise // The edge remembers this one.

	Closed unit.RunID `cbor:",omitempty"` // This run has closed on a disk that saves nothing, and so can make no offer.
}

// Redirect tells an edge which node to try instead.
type Redirect struct {
	Group  Group
	Leader unit.NodeID
}

// Standing is an account as the ledger has it. A leader sends it to any edge that is not in
// touch: one that has not checked in, has been reclaimed, or has yet to hear of the election.
type Standing struct {
	Group     Group
	Term      unit.Term
	Voters    []unit.NodeID
	Epoch     unit.Epoch
	Mark      unit.Mark
	Heard     unit.Position // The leader has heard the run get this far, which the ledger may not show.
	Open      bool
	Closed    bool // The run has offered its slack.
	Forfeited bool // An operator has freed the quota, so the edge must end its reservations.
	Horizon   unit.Time

	ClosedUnsaved bool `cbor:",omitempty"` // The run has told this leader of its close in a Hello.

	// Void means that the ledger has been shown to have forgotten something, so what it granted may be another's. No other field is then set.
	Void bool `cbor:",omitempty"`

	// ForfeitedUpTo is the edge's run when an earlier generation freed its quota, if it may not have heard of that.
	ForfeitedUpTo unit.Mark `cbor:",omitzero"`

	// DistrustedIn is the leader's plan, if that does not trust the edge's disk.
	DistrustedIn plan.Rank `cbor:",omitzero"`

	// Unconfirmable is a run whose proof the steward cannot confirm, because it has been refounded and
	// has lost what it knew of this edge. It is set only in the answer to that run's CheckIn.
	Unconfirmable unit.RunID
}

// CheckIn asks that a run become the account's current one, if its Standing is still as seen.
// A Mark of another incarnation than SeenMark's fences the account's quota.
type CheckIn struct {
	Group      Group
	SeenEpoch  unit.Epoch
	SeenMark   unit.Mark
	Mark       unit.Mark
	Claims     []Claim   // The edge holds this. Only a refounded steward takes its word.
	OldHorizon unit.Time // The quota in Claims cannot have been reclaimed before this.
	InDoubt    bool      // The edge may have admitted more than it knows.
	Forfeited  bool      `cbor:",omitempty"` // The edge has ended its reservations, as a Standing told it to.

	Until unit.Time `cbor:",omitempty"` // No reservation expires later, and any may move to this steward's links.

	// Draining lists the links that the previous generation was draining, or that have been lowered since it was last heard.
	Draining []unit.LinkID `cbor:",omitempty"`

	// Unconfirmed means that the run's proof holds only if this steward remembers no later run.
	Unconfirmed bool `cbor:",omitempty"`

	Promise Promise `cbor:",omitempty"` // The edge remembers this one.
}

// Claim is what an edge used and held of a link under a steward's previous generation.
type Claim struct {
	_     struct{} `cbor:",toarray"`
	Link  unit.LinkID
	Used  unit.Kbps
	Quota unit.Kbps
}

// Held returns what the edge may keep of each link. Past its old horizon that is only what it uses:
// it may have been reclaimed without hearing of it.
func (c *CheckIn) Held(now unit.Time) []Amount {
	held := make([]Amount, len(c.Claims))
	for i, claim := range c.Claims {
		held[i] = Amount{Link: claim.Link, Kbps: claim.Used}
		if now < c.OldHorizon {
			held[i].Kbps = max(claim.Used, claim.Quota)
		}
	}
	return held
}

const (
	// MaxAmount is beyond any link, and small enough that sums of it cannot overflow.
	MaxAmount = 1000 * unit.Tbps
	// Unknown is the amount of a fence that may hold anything.
	Unknown = 2 * MaxAmount

	// BeforeRefounding names the fence for all that an edge admitted under a steward's earlier generations.
	BeforeRefounding unit.IncarnationID = 0
)

// Report is what a checked-in edge tells its steward.
type Report struct {
	_         struct{} `cbor:",toarray"`
	Group     Group
	Header    exchange.Header
	Epoch     unit.Epoch
	Run       unit.RunID
	Pos       unit.Position
	Lines     []ReportLine
	Condition *view.Condition // Set once in each renewal period, and in a restatement.
	Routine   bool            // Only the time for a renewal prompted this report.
	EndFences *FenceEnd
	Closing   *Closing    // The run has closed, and offers its slack.
	States    []LinkState // Set in a full report.
	Promise   Promise     // The edge remembers this one.
}

// Amount is some of one link.
type Amount struct {
	_    struct{} `cbor:",toarray"`
	Link unit.LinkID
	Kbps unit.Kbps
}

// Keep is what an edge's reservations need of a steward's links.
type Keep struct {
	Amounts []Amount
}

// FenceEnd is an operator's order to end some fences. What is kept of them becomes quota.
type FenceEnd struct {
	Keep
	Fences []unit.IncarnationID
	Until  unit.Time // All that is kept expires by then, so the horizon must reach it.
}

// Fence is what a steward holds for one of an edge's earlier incarnations.
type Fence struct {
	_       struct{} `cbor:",toarray"`
	Name    unit.IncarnationID
	Until   unit.Time
	Renewed unit.Time   // The incarnation last renewed its horizon then. It is zero if that is not known.
	Lines   []FenceLine // Set only in a statement that is full, or that answers a FenceEnd.
}

// FenceLine is a fence's amount on one link.
type FenceLine struct {
	_       struct{} `cbor:",toarray"`
	Link    unit.LinkID
	Kbps    unit.Kbps // It may be Unknown.
	Granted unit.Kbps // The account's total at that moment. Any later grant may have come out of the fence.
}

// Closing is what a closed run's reservations need, and for how long.
type Closing struct {
	Keep
	From  unit.Time     // The true time was no earlier than this when the run closed.
	Lasts time.Duration // The last reservation expires this long after From.
}

// ReportLine is an edge's news of one link.
type ReportLine struct {
	_        struct{} `cbor:",toarray"`
	Link     unit.LinkID
	Reuses   uint32 // The plan.Link's, and so tells the link from another with its id.
	Returned unit.Kbps
	Used     unit.Kbps
	Standby  unit.Kbps // This part of Used is only kept ready for important classes.
	Leaving  bool      // The edge has no path over the link any more.
	Urgent   bool      // The answer must have this link's line.
	Signal   policy.Signal
}

// Statement is what a steward tells a checked-in edge. All its totals are committed.
type Statement struct {
	_       struct{} `cbor:",toarray"`
	Group   Group
	Header  exchange.Header
	Term    unit.Term
	Epoch   unit.Epoch
	Run     unit.RunID
	Horizon unit.Time
	Lines   []StatementLine
	Fences  []Fence
	Routine bool        // Only a renewal prompted this statement.
	States  []LinkState // Set in a full statement.

	// NewestLimit is the highest id among the steward's class limits. An edge whose plan is older must
	// not take quota, since it would spend it outside a limit that it does not know.
	NewestLimit unit.LinkID

	Witness Witness
	Lone    bool // The leader is the only voter.
}

// StatementLine is a steward's news of one link.
type StatementLine struct {
	_        struct{} `cbor:",toarray"`
	Link     unit.LinkID
	Granted  unit.Kbps
	Returned unit.Kbps
	Draining bool // The link is above a lowered capacity, so the edge must admit nothing and return all slack.
	Urgent   bool // This is a recall, and the answer must have this link's line.
	Advice   policy.Advice
}

func init() {
	register[Hello]()
	register[Redirect]()
	register[Standing]()
	register[CheckIn]()
	register[Report]()
	register[Statement]()
}

func (*Hello) kind() kind     { return 1 }
func (*Redirect) kind() kind  { return 2 }
func (*Standing) kind() kind  { return 3 }
func (*CheckIn) kind() kind   { return 4 }
func (*Report) kind() kind    { return 5 }
func (*Statement) kind() kind { return 6 }

// Class implements Message.
func (*Hello) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*Redirect) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*Standing) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*CheckIn) Class() Class { return ClassUpkeep }

// Class implements Message.
func (r *Report) Class() Class { return accountClass(r.Routine) }

// Class implements Message.
func (s *Statement) Class() Class { return accountClass(s.Routine) }

func accountClass(routine bool) Class {
	if routine {
		return ClassUpkeep
	}
	return ClassRebalance
}
