package view

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Stage is how far an edge's process has got. The API shows these names.
type Stage string

// The stages.
const (
	Judging    Stage = "unvouched"   // The start has no verdict yet, and may still continue with its own log.
	Restoring  Stage = "restoring"   // The start is choosing a log, or saving the one that it chose.
	Alone      Stage = "alone"       // The edge answers from a trusted disk, and home has yet to check it in.
	Judged     Stage = "vouched"     // The start has its verdict, and home has yet to check it in.
	CheckingIn Stage = "checking-in" // The edge answers, and some steward has yet to check it in.
	Serving    Stage = "serving"
	InDoubt    Stage = "in-doubt" // It is serving, and what it lost in a break may still be in use.
	Closed     Stage = "closed"
	Superseded Stage = "superseded"
	StandingBy Stage = "standing-by" // It is the half of a pair that does not run the edge.
)

// Verdict is how a start ended. The API shows these names as its proof.
type Verdict string

// The verdicts.
const (
	Undecided Verdict = ""
	Resumed   Verdict = "same-boot"    // The process took up the run of one that crashed in this boot.
	ClosedLog Verdict = "closed"       // A new run continues a closed log.
	BoundDisk Verdict = "trusted-disk" // A new run continues the log of a bound disk.
	MarkedLog Verdict = "boot-mark"    // A new run continues a log that is as this boot left it.
	Mirrored  Verdict = "standby"      // A new run continues the log that this half of a pair has kept in step with the other's.
	Broke     Verdict = "none"         // A new incarnation has begun, and the old quota is fenced.
)

// Obstacle is what keeps an edge from being ready.
type Obstacle uint8

// The obstacles.
const (
	NoObstacle Obstacle = iota
	Ended               // Its run is closed or superseded.
	AwaitsDisk
	AwaitsClock // Its peers dispute its time, or its own two clocks disagree.
	AwaitsPlan
	AwaitsHome
	AwaitsWitnesses // This wait ends by itself, within seconds.
	AwaitsBackups
	AwaitsSteward // It answers, and admits on the links of the other stewards.
	AwaitsTime    // No peer has told it the time yet, and nothing speaks against its clock.
	Follows       // The other half of its pair leads.
	AwaitsPartner // Neither half leads, and this one cannot without the other.
)

// Edge is one edge's own state.
type Edge struct {
	Node     unit.NodeID  `pb:"1"`
	Plan     plan.Version `pb:"2"`
	Ready    bool         `pb:"3"` // The edge has checked in with every steward.
	Obstacle Obstacle     `pb:"4"`
	Waiting  string       `pb:"5"` // This is the Obstacle in words.
	Stage    Stage        `pb:"6"`
	Clock    Clock        `pb:"7"`

	Run     unit.RunNumber `pb:"8"` // It is zero until home has given the process one.
	Verdict Verdict        `pb:"9"`
	Start   string         `pb:"10"` // This is the reason for the Verdict.
	From    unit.Mark      `pb:"11"` // The log that the process began with ended here.
	Written unit.Mark      `pb:"12"` // The last frame that was handed to the disk ends here.
	Saved   unit.Mark      `pb:"13"` // The synced log ends here.
	Awaited []unit.NodeID  `pb:"14"` // The start cannot choose a log until these backups answer, or are given up.

	InDoubt       bool      `pb:"15"` // An id that is not live may be one that was lost in a break.
	DoubtUntil    unit.Time `pb:"16"` // The doubt ends by itself no earlier.
	RestoredTo    unit.Time `pb:"17"` // In doubt, the restored log reaches this time for every fence.
	Fences        []Fence   `pb:"18"` // The stewards hold these for its earlier incarnations, oldest first.
	FencesUnheard bool      `pb:"19"` // Some steward has yet to tell this process what is fenced, so Fences may lack some.
	EndingFences  bool      `pb:"20"` // An operator's order to end fences is under way.
	Links         int       `pb:"21"` // Its paths cross so many links.
	Overdrawn     int       `pb:"22"` // On so many, restored reservations wait for quota of the link or of a limit, so the classes which that binds get nothing new there.
	Paths         int       `pb:"23"` // It has so many paths.
	FencedPaths   int       `pb:"24"` // So many admit nothing, because a link is overdrawn, or is full while the edge has a fence on it.
	Unwitnessed   bool      `pb:"25"` // It is in doubt and only renews, since no other node has joined one of its stewards.

	DiskTrusted  bool          `pb:"26"` // A start after a power loss would believe the disk.
	DiskTrustWhy string        `pb:"27"` // This says why it would not.
	BootMark     bool          `pb:"28"` // A start after a crash of the process would go on at once.
	DiskStalled  bool          `pb:"29"`
	DiskCrowded  bool          `pb:"30"` // It is stalled only for new ids.
	FormerCopies []unit.NodeID `pb:"31"` // This node keeps copies of their logs until their new backups are complete.
	Memory       int64         `pb:"32"` // The process may use this many bytes. Zero means no limit.

	Live        int       `pb:"33"` // It has this many reservations.
	Unconfirmed int       `pb:"34"` // Its quota is not known to cover so many of them.
	Stranded    int       `pb:"35"` // This many lie on a link that is down, or off their path.
	Admits      uint64    `pb:"36"`
	Rejects     Rejects   `pb:"37"`
	Admitted    unit.Kbps `pb:"38"` // The sum of all rates that this process has admitted.
	Moved       unit.Kbps `pb:"39"` // The sum of all quota that this process has received and returned.
	Refills     Refills   `pb:"40"`
	Accounts    []Account `pb:"41"`
	Backups     []Backup  `pb:"42"`

	AdmitsInPart bool `pb:"43"` // It is not Ready only because some stewards are away, and admits on the links of the others.
	PlanUnsure   bool `pb:"44"` // It has yet to hear that its plan is the current one.
	PlanBehind   bool `pb:"45"` // A peer has a later one.
	PlanUnheard  bool `pb:"46"` // It has peers, and none has named its plan to this process.

	CopySizeNeeded int  `pb:"70" since:"6"` // With a smaller copy_size it takes no new ids. It is zero without backups.
	OutgrowsCopies bool `pb:"71" since:"6"` // It is DiskCrowded for that reason.

	BarredPaths int  `pb:"90" since:"7"` // So many paths admit nothing whatever their slack. They include FencedPaths and DownPaths.
	DownPaths   int  `pb:"91" since:"7"` // So many cross a link that is down.
	MemoryFull  bool `pb:"92" since:"7"` // It takes no new ids for that reason.

	StrandedRate unit.Kbps `pb:"130" since:"8"` // The Stranded have this bandwidth.

	SpendsUntil unit.Time `pb:"190" since:"8"` // Until then it spends, on the links of a steward that has not checked it in, what a trusted log holds.
	Unmeasured  bool      `pb:"191" since:"8"` // It cannot spend that, since no stopwatch has measured its downtime.

	Pair        *Pair  `pb:"210" since:"8"` // It is nil unless the node has a partner.
	Resequenced uint64 `pb:"211" since:"8"` // Unless it is zero, the process's break has given the events from this number on new sequences.

	Overdue  Overdue `pb:"150" since:"8"`
	Pathless bool    `pb:"131" since:"8"` // It is an edge in service, and its plan gives it no path.

	DatesWantedUntil unit.Time `pb:"100" since:"7"` // It is set while the edge rejects a new Reserve that has no date.

	EventsAwaited []unit.NodeID `pb:"81" since:"7"` // These may have older events that it has yet to fetch.

	EventCursor string `pb:"80" since:"6"` // A reader that has every event has this cursor. It is empty while the edge starts.

	Tenants []Tenant `pb:"47" since:"6"` // Sorted by id, so the default tenant comes first.
	Lapsed  uint64   `pb:"60" since:"6"` // So many reservations have expired after their last Extend was refused.
	Hints   Hints    `pb:"61" since:"8"`
}

// Overdue is the reservations that keep their room past their expiries, because no stopwatch measured a gap in their ttls.
type Overdue struct {
	Count int       `pb:"1" since:"8"`
	Rate  unit.Kbps `pb:"2" since:"8"` // This is the sum of their rates, so a group counts for each of its members.
	Until unit.Time `pb:"3" since:"8"` // The last of them ends then.
}

// ClockSuspect reports whether something speaks against the node's clock, as opposed to its not having heard the time.
func (e *Edge) ClockSuspect() bool {
	return e.Obstacle == AwaitsClock || e.Obstacle == AwaitsDisk && e.Clock.Disputed
}

// Tenant is what one tenant has at an edge.
type Tenant struct {
	ID   unit.Tenant `pb:"1" since:"6"`
	Live int         `pb:"2" since:"6"`
	Held unit.Kbps   `pb:"3" since:"6"` // It holds no more of any one link. This is not counted for the default tenant, which has no limit.
}
