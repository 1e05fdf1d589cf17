package wire

import (
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Group names one generation of a steward.
type Group struct {
	Steward    unit.StewardID  `pb:"1"`
	Generation unit.Generation `pb:"2"`
}

// Promise numbers a check-in, a grant or a renewal. The later ones of a steward's generation have higher numbers.
type Promise uint64

// Witness is what an edge remembers of a steward, so that the steward cannot forget unnoticed.
type Witness struct {
	Promise Promise `pb:"1"` // This is the last that the edge was made.
	Entry   EntryID `pb:"2"` // It was committed by this entry.

	// The steward's tags, if it has a secret, show that the edge has made neither up.
	PromiseProof proof.Tag `pb:"3" since:"6"`
	EntryProof   proof.Tag `pb:"4" since:"6"`
}

// Hello is an edge asking a steward's leader for its Standing.
type Hello struct {
	Group   Group   `pb:"1"`
	Promise Promise `pb:"2"` // The edge remembers this one.

	Proof proof.Tag `pb:"3" since:"6"` // It is the Promise's.
}

// Redirect tells an edge which node to try instead.
type Redirect struct {
	Group  Group       `pb:"1"`
	Leader unit.NodeID `pb:"2"`
}

// Standing is an account as the ledger has it. A leader sends it to any edge that is not in
// touch: one that has not checked in, has been reclaimed, or has yet to hear of the election.
type Standing struct {
	Group     Group         `pb:"1"`
	Term      unit.Term     `pb:"2"`
	Voters    []unit.NodeID `pb:"3"`
	Epoch     unit.Epoch    `pb:"4"`
	Newest    Run           `pb:"5"` // The steward serves no other run.
	Mark      unit.Mark     `pb:"6"`
	Heard     unit.Position `pb:"7"` // The leader has heard the run get this far, which the ledger may not show.
	Open      bool          `pb:"8"`
	Closed    bool          `pb:"9"`  // The run has offered its slack.
	Forfeited bool          `pb:"10"` // An operator has freed the quota, so the edge must end its reservations.
	Horizon   unit.Time     `pb:"11"` // If the account is not Open, the room of whatever expires by then has been freed.

	// Void means that the ledger has been shown to have forgotten something, so what it granted may be another's. No other field is then set.
	Void bool `pb:"12"`

	// ForfeitedUpTo is the edge's run when an earlier generation freed its quota, if it may not have heard of that.
	ForfeitedUpTo unit.Mark `pb:"13"`

	// DistrustedIn is the leader's plan, if that does not trust the edge's disk.
	DistrustedIn plan.Rank `pb:"14"`

	// ForfeitedAt is when this generation freed the quota, if that is known.
	ForfeitedAt unit.Time `pb:"15" since:"7"`

	// Bequests are the forfeits behind ForfeitedUpTo, and those that name no run.
	Bequests []lineage.LastRun `pb:"45" since:"7"`
}

// CheckIn asks that a run become the account's current one, if its Standing is still as seen.
// A run with a lower number than the steward knows is refused. A Mark of another incarnation than SeenMark's fences the account's quota.
type CheckIn struct {
	Group      Group      `pb:"1"`
	SeenEpoch  unit.Epoch `pb:"2"`
	SeenMark   unit.Mark  `pb:"3"`
	Mark       unit.Mark  `pb:"4"`
	Claims     []Claim    `pb:"5"` // The edge holds this. Only a refounded steward takes its word.
	OldHorizon unit.Time  `pb:"6"` // The quota in Claims cannot have been reclaimed before this.
	InDoubt    bool       `pb:"7"` // More than Claims may be in use, so a refounding's fence must stay.
	Forfeited  bool       `pb:"8"` // The edge has ended its reservations, as a Standing told it to.

	Until unit.Time `pb:"9"` // No reservation expires later, and any may move to this steward's links.

	// Draining lists the links that the previous generation was draining, or that have been lowered since it was last heard.
	Draining []unit.LinkID `pb:"10"`

	Promise Promise `pb:"11"` // The edge remembers this one.

	Proof proof.Tag `pb:"12" since:"6"` // It is the Promise's.
}

// Claim is what an edge used and held of a link under a steward's previous generation.
type Claim struct {
	Link  unit.LinkID `pb:"1"`
	Used  unit.Kbps   `pb:"2"`
	Quota unit.Kbps   `pb:"3"`
}

// Held returns what the edge may keep of each link. Past its old horizon that is only what it uses:
// it may have been reclaimed without hearing of it. Use beyond the quota is of restored reservations, which may have been released long ago.
func (c *CheckIn) Held(now unit.Time) []Amount {
	held := make([]Amount, len(c.Claims))
	for i, claim := range c.Claims {
		held[i] = Amount{Link: claim.Link, Kbps: min(claim.Used, claim.Quota)}
		if now < c.OldHorizon {
			held[i].Kbps = claim.Quota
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
	Group     Group           `pb:"1"`
	Header    exchange.Header `pb:"2"`
	Epoch     unit.Epoch      `pb:"3"`
	Run       unit.RunID      `pb:"4"`
	Pos       unit.Position   `pb:"5"`
	Lines     []ReportLine    `pb:"6"`
	Condition *view.Condition `pb:"7"` // Set once in each renewal period, and in a restatement.
	Routine   bool            `pb:"8"` // Only the time for a renewal prompted this report.
	EndFences *FenceEnd       `pb:"9"`
	Closing   *Closing        `pb:"10"` // The run has closed, and offers its slack.
	States    []LinkState     `pb:"11"` // Set in a full report.
	Promise   Promise         `pb:"12"` // The edge remembers this one.

	Proof proof.Tag `pb:"13" since:"6"` // It is the Promise's.

	Outlook   *Outlook   `pb:"64" since:"8"`
	Displaced *Displaced `pb:"65" since:"9"`
}

// Amount is some of one link.
type Amount struct {
	Link unit.LinkID `pb:"1"`
	Kbps unit.Kbps   `pb:"2"`
}

// Keep is what an edge's reservations need of a steward's links.
type Keep struct {
	Amounts []Amount `pb:"1"`
}

// FenceEnd is an operator's order to end some fences. Each becomes quota of the running edge.
type FenceEnd struct {
	Keep   `pb:"1"`             // The reservations need this much beyond the quota. A refounding's fence first shrinks to it.
	Fences []unit.IncarnationID `pb:"2"`
}

// Fence is what a steward holds for one of an edge's earlier incarnations.
type Fence struct {
	Name    unit.IncarnationID `pb:"1"`
	Until   unit.Time          `pb:"2"`
	Renewed unit.Time          `pb:"3"` // The incarnation last renewed its horizon then. It is zero if that is not known.
	Lines   []FenceLine        `pb:"4"` // Set only in a statement that is full, or that answers a FenceEnd.

	Leased time.Duration `pb:"40" since:"8"` // For up to so long, the incarnation's disk may spend the quota after a reboot.

	Soon unit.Time `pb:"80" since:"8"` // It shrinks to its long allowances then. It is zero if it will not.
}

// FenceLine is a fence's amount on one link.
type FenceLine struct {
	Link unit.LinkID `pb:"1"`
	Kbps unit.Kbps   `pb:"2"` // It may be Unknown.
}

// Closing is what a closed run's reservations need, and for how long.
type Closing struct {
	Keep  `pb:"1"`
	From  unit.Time     `pb:"2"` // The true time was no earlier than this when the run closed.
	Lasts time.Duration `pb:"3"` // The last reservation expires this long after From.
}

// ReportLine is an edge's news of one link.
type ReportLine struct {
	Link     unit.LinkID    `pb:"1"`
	Reuses   uint32         `pb:"2"` // The plan.Link's, and so tells the link from another with its id.
	Returned unit.Kbps      `pb:"3"`
	Used     unit.Kbps      `pb:"4"`
	Standby  unit.Kbps      `pb:"5"` // This part of Used is only a cushion for important classes. The name is a released one.
	Leaving  bool           `pb:"6"` // The edge has no path over the link any more.
	Urgent   bool           `pb:"7"` // The answer must have this link's line.
	Signal   policy.Signal  `pb:"8"`
	Census   *policy.Census `pb:"9"`

	Restored *policy.Restored `pb:"10" since:"8"`
	ByClass  []unit.Kbps      `pb:"11" since:"8"` // By rank, that class and those before it use so much. It is empty without classes.

	Ranking plan.Ranking `pb:"40" since:"9"` // The Census is by this list of classes.

	Long Allowance `pb:"80" since:"8"` // The edge has lowered it by so much, and asks for so much to be added.
}

// Statement is what a steward tells a checked-in edge. All its totals are committed.
type Statement struct {
	Group   Group           `pb:"1"`
	Header  exchange.Header `pb:"2"`
	Term    unit.Term       `pb:"3"`
	Epoch   unit.Epoch      `pb:"4"`
	Run     unit.RunID      `pb:"5"`
	Horizon unit.Time       `pb:"6"`
	Lines   []StatementLine `pb:"7"`
	Fences  []Fence         `pb:"8"`
	Routine bool            `pb:"9"`  // Only a renewal prompted this statement.
	States  []LinkState     `pb:"10"` // Set in a full statement.

	// NewestLimit is the highest id among the steward's class limits. An edge whose plan is older must
	// not take quota, since it would spend it outside a limit that it does not know.
	NewestLimit unit.LinkID `pb:"11"`

	Witness Witness `pb:"12"`
	Lone    bool    `pb:"13"` // The leader is the only voter.

	Leased time.Duration `pb:"40" since:"8"` // For so long, the edge may spend this quota even after a reboot.
	Lasts  time.Duration `pb:"30" since:"8"` // The steward's stopwatch had so long to run to the horizon. It is at least 1, where it is set.

	// Soon is the short horizon, or zero if there is none. SoonLasts is to that as Lasts is to the other.
	Soon      unit.Time     `pb:"80" since:"8"`
	SoonLasts time.Duration `pb:"81" since:"8"`

	Outlook *Outlook `pb:"64" since:"8"`
}

// StatementLine is a steward's news of one link.
type StatementLine struct {
	Link     unit.LinkID    `pb:"1"`
	Granted  unit.Kbps      `pb:"2"`
	Returned unit.Kbps      `pb:"3"`
	Draining bool           `pb:"4"` // The link is above a lowered capacity, so the edge must admit nothing and return all slack.
	Urgent   bool           `pb:"5"` // This is a recall, and the answer must have this link's line.
	Advice   policy.Advice  `pb:"6"`
	Relief   *policy.Relief `pb:"7"`

	UpTo    []unit.Kbps `pb:"8" since:"8"` // These are the Turns of a policy.Returner.
	Removed bool        `pb:"9" since:"8"` // The link has been removed, and its limits with it. The edge's plan may still have them.

	// Overfull says that the link's use does not fit beside the detours, so the edge must take no more and return all slack.
	// Unlike Draining, it leaves cushions and streams alone, and makes nobody give way.
	Overfull bool `pb:"10" since:"8"`
	// Bar stops the classes that do not fit beside what has yet to move onto the link. It stops no move.
	Bar ClassBar `pb:"11" since:"9"`

	Basis *ReliefBasis `pb:"40" since:"9"` // It comes with a Relief.

	Long Allowance `pb:"80" since:"8"`
}

// ReliefBasis is the plan under which a relief was worked out.
type ReliefBasis struct {
	Plan    plan.Rank    `pb:"1" since:"9"`
	Ranking plan.Ranking `pb:"2" since:"9"`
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
