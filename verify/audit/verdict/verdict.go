// Package verdict judges a record against the promises. A call without an answer counts as
// possibly applied, and a record with too little in it fails.
package verdict

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"headroom/verify/audit/history"
)

// Name names a kind of violation.
type Name string

// Wrong answers, and a pass that would mean nothing.
const (
	Overbooked    Name = "overbooked"
	Lost          Name = "lost"
	EndedEarly    Name = "ended-early"
	Revived       Name = "revived"
	Shortened     Name = "shortened"
	WrongNotFound Name = "wrong-not-found"
	NotRestored   Name = "not-restored"
	TornTail      Name = "torn-tail"
	HiddenLoss    Name = "hidden-loss"
	WrongExit     Name = "wrong-exit"
	StaleAnswer   Name = "stale-answer"
	WrongTerms    Name = "wrong-terms"
	Phantom       Name = "phantom"
	WrongAnswer   Name = "wrong-answer"
	EarlyReclaim  Name = "early-reclaim"
	StaleVote     Name = "stale-vote"
	NeedlessDoubt Name = "needless-doubt"
	Unconfirmed   Name = "unconfirmed"
	WrongEvents   Name = "wrong-events"
	WrongMove     Name = "wrong-move"
	Refused       Name = "refused"
	Unbacked      Name = "unbacked"
	Trespass      Name = "trespass"
	OverHeld      Name = "over-held"
	WrongLimit    Name = "wrong-limit"
	LockedOut     Name = "locked-out"
	HalfBatch     Name = "half-batch"
	WrongGate     Name = "wrong-gate"
	WrongCall     Name = "wrong-call"
	WrongExport   Name = "wrong-export"
	WrongWay      Name = "wrong-way"
	Empty         Name = "empty"
)

// Missed targets of time.
const (
	QuotaStuck   Name = "quota-stuck"
	FalseRejects Name = "false-rejects"
	SlowAnswers  Name = "slow-answers"
	Stalled      Name = "stalled"
	SlowCutOff   Name = "slow-cut-off"
	StopsCutOff  Name = "stops-cut-off"
	SlowRefill   Name = "slow-refill"
	SlowRestart  Name = "slow-restart"
	SlowMove     Name = "slow-move"
	SlowWait     Name = "slow-wait"
	SlowPlan     Name = "slow-plan"
	SlowWay      Name = "slow-way"
)

// LimitLateQuota is a miss that the guarantees own up to, drawn as narrowly as they draw it.
const LimitLateQuota Name = "limit:late-quota"

// Documented reports whether the guarantees state the miss as a limit.
func (n Name) Documented() bool { return strings.HasPrefix(string(n), "limit:") }

// OfTime reports whether a busy machine alone could cause the violation.
func (n Name) OfTime() bool {
	return slices.Contains([]Name{QuotaStuck, FalseRejects, SlowAnswers, Stalled, SlowCutOff, StopsCutOff, SlowRefill, SlowRestart, SlowPlan, SlowMove, SlowWait, SlowWay, SlowTakeover}, n)
}

// Kinds of evidence that a check had something to judge.
const (
	ReadsAfterCrash    = "reads after a crash"
	ReadsAfterDiskLoss = "reads after a lost disk"
	CutOffAdmits       = "admits while cut off"
	CrashesOutOfReach  = "crashes out of reach timed"
	Renewals           = "restored reservations renewed"
	Tails              = "tails seen undone whole"
	LostRevisions      = "changes refused for a lost revision"
	Readmits           = "lost admits asked for again"
	HomeWaits          = "starts seen to wait for home"
	BackupWaits        = "starts seen to wait for a backup"
	Overdrafts         = "overdrafts seen to outlast a fence"
	Supersessions      = "originals that exited with 3"
	KeptReads          = "reads of what a fence's end kept"
	CleanStops         = "clean stops whose slack was watched"
	OriginalAdmits     = "admits by a cloned edge's original"
	LeaderLosses       = "leader losses timed"
	Reclaims           = "reclaims timed"
	FrozenWindows      = "frozen quotas watched"
	Joins              = "admits to a flowing group"
	UrgentAdmits       = "urgent admits"
	Waits              = "calls that could wait"
	SkippedWaits       = "waits skipped on a link past 95%"
	Fallbacks          = "second choices taken"
	EventLives         = "lives matched with their events"
	KeptAhead          = "refusals for a planned outage"
	Moved              = "moves seen"
	Stranded           = "reads of stranded ids"
	RestartsInOutage   = "restarts while a region is down"
	BigRestarts        = "restarts with 15,000 live"
	StaleMajorities    = "stale majorities watched"
	BareMajorities     = "bare majorities timed"
	LastExpiries       = "clean stops watched past their last expiry"
	CallsBehindWaits   = "reads behind a call that waited"
	Drains             = "lowered links watched"
	LatenciesJudged    = "latencies judged"
	Refoundings        = "refounded stewards that moved quota"
	Departures         = "departed links watched"
	MovesBack          = "moves back to a path's first links"
	RestoredEvents     = "events read again after a lost disk"
	LostCursors        = "cursors lost with a tail"
	RenamedReads       = "reads of a renamed link"
	RejectedRepeats    = "waits ended by a rejected repeat"
	UnknownWindows     = "unknown fences watched"
	EarlierFences      = "earlier fences seen to stay"
	AdmitsUnderLimit   = "admits under a lowered limit"
	RenewalsFirst      = "renewals after new admits had filled the link"
	UrgentRenewals     = "urgent renewals after a lesser edge was back first"
	UnaskedRoom        = "links filled beside what nobody renews"
	MachineLeaders     = "answers of a steward machine that led"
	OrderedCalls       = "calls behind others in a batch"
	Namesakes          = "ids that tenants had live at once"
	Intrusions         = "intrusions denied"
	BarredClasses      = "barred classes denied"
	BarredPaths        = "barred paths denied"
	LastHops           = "parts of paths denied"
	TenantListings     = "listings of one tenant"
	TenantEvents       = "events read by their tenant"
	FullTenants        = "rejections at a tenant's limit"
	FullOwners         = "rejections at an owner's limit"
	FailedBatches      = "atomic batches that failed whole"
	UnansweredBatches  = "looks after an unanswered atomic batch"
	TailBatches        = "looks after an atomic batch in a tail"
	Searches           = "edges covered by a complete search"
	Failovers          = "calls answered while the other gateway was down"
	Passes             = "viewers let through"
	Barred             = "viewers kept out"
	Returns            = "viewers admitted anew"
	CallGrants         = "grants to calls"
	CallRefusals       = "refusals of calls"
	CallCopies         = "late copies of updates"
	CallAborts         = "calls aborted"
	RelayedGroups      = "squeezes of groups that never renew"
	Exported           = "events exported"
	ExportRepeats      = "events exported again"
	GapsTold           = "gaps told"
	MixedFaults        = "faults between two releases"
	GaveWay            = "sessions that gave way"
	RoomMade           = "stranded sessions that were given room"
	Foretold           = "admits after a hint"

	liveReads    = "reads of live ids"
	deadReads    = "calls on ended ids"
	listings     = "complete listings"
	transfers    = "transfers"
	fullLinks    = "links over 95%"
	settledTries = "settled requests"
	forgotten    = "reads of what a lost disk took"
)

// Verdict is what a record shows.
type Verdict struct {
	Violations map[Name][]string
	Evidence   map[string]int
	Figures    []string
}

type judge struct {
	forecasts []forecast
	keptAhead []keptAhead

	*history.Record
	Verdict
	byEdge      map[string][]*history.Op // in the order sent
	holds       map[string][]hold        // by link
	watching    map[string][]hold        // by link: what Ensure has admitted
	allotted    map[allowance]level      // what each may be counted as holding
	losses      []*loss
	plans       []plan
	eras        map[string][]era         // by edge
	stranded    []*history.Op            // the answers that show a stranded reservation
	lesser      map[string][]*history.Op // what lesserOn has found
	callEdges   map[string]string        // by the id of each reservation that a peer asked for
	unconfirmed []withheld
	hasty       []*history.Op     // the calls that could wait, and did without their best choice before their time was up
	missed      []*history.Op     // the false rejects, in settled time or not
	overdue     map[string][]span // by link: when quota was frozen within LimitLateQuota
}

// Judge checks the record. It is empty if it lacks any of the needed kinds of evidence.
func Judge(r *history.Record, needs ...string) Verdict {
	j := &judge{
		Record: r, Verdict: Verdict{Violations: map[Name][]string{}, Evidence: map[string]int{}}, callEdges: callEdges(r.Exchanges),
		byEdge: map[string][]*history.Op{}, holds: map[string][]hold{}, watching: map[string][]hold{}, overdue: map[string][]span{}, lesser: map[string][]*history.Op{},
	}
	slices.SortStableFunc(r.Ops, func(a, b history.Op) int { return cmp.Compare(a.Sent, b.Sent) })
	slices.SortStableFunc(r.Faults, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	for i := range r.Ops {
		op := &r.Ops[i]
		j.byEdge[op.Edge] = append(j.byEdge[op.Edge], op)
		j.Evidence["calls"]++
		j.Evidence[fmt.Sprint(op.Call, " ", op.Outcome)]++
	}
	j.findLosses()
	j.findPlans()
	j.findEras()
	for _, edge := range r.Network.Edges {
		j.checkIDs(edge.ID)
		j.checkLeads(edge.ID)
		j.checkIncarnations(edge.ID)
	}
	j.checkForecasts()
	j.checkLinks()
	j.checkDetours()
	j.checkScopes()
	j.checkLimits()
	j.checkBundles()
	j.checkWishes()
	j.checkGate()
	j.checkPieces()
	j.checkCalls()
	j.checkExports()
	j.checkGivingWay()
	j.checkMoves()
	j.checkThaw()
	j.checkMachines()
	j.checkUnknown()
	j.checkDoubt()
	j.checkUnconfirmed()
	j.checkUrgentRenewals()
	j.checkUnaskedRoom()
	j.checkWaitsForHome()
	j.checkWaitsForBackups()
	j.checkExits()
	j.checkSureAdmits()
	j.checkRejects()
	j.checkHaste()
	j.checkAdvice()
	j.checkLatency()
	j.checkStalls()
	j.checkAnswered()
	j.checkTransfers()
	for _, f := range r.Faults {
		j.checkFault(f)
	}
	j.showCosts()
	usual := []string{"Reserve live", "Reserve rejected", "Release released", "Extend live", "Modify live",
		liveReads, deadReads, listings, transfers, fullLinks, settledTries}
	for _, need := range slices.Concat(usual, needs) {
		if j.Evidence[need] == 0 {
			j.violate(Empty, "the record has no evidence of this kind: %s", need)
		}
	}
	return j.Verdict
}

func (j *judge) violate(name Name, format string, args ...any) {
	j.Violations[name] = append(j.Violations[name], fmt.Sprintf(format, args...))
}

func (j *judge) figure(format string, args ...any) {
	j.Figures = append(j.Figures, fmt.Sprintf(format, args...))
}

// within reports a time, which is a violation if it is over its limit.
func (j *judge) within(name Name, took, limit time.Duration, what string) {
	j.figure("%s: %v", what, took.Round(time.Millisecond/10))
	if took > limit {
		j.violate(name, "%s: %v, over %v", what, took.Round(time.Millisecond/10), limit)
	}
}

// Print writes the verdict, with up to so many examples of each violation.
func (v Verdict) Print(w io.Writer, examples int) {
	for _, kind := range slices.Sorted(maps.Keys(v.Evidence)) {
		fmt.Fprintf(w, "%s %d; ", kind, v.Evidence[kind])
	}
	fmt.Fprintln(w)
	for _, figure := range v.Figures {
		fmt.Fprintln(w, " ", figure)
	}
	for _, name := range slices.Sorted(maps.Keys(v.Violations)) {
		found := v.Violations[name]
		heading := "VIOLATION"
		if name.Documented() {
			heading = "DOCUMENTED"
		}
		fmt.Fprintf(w, "%s %s: %d\n", heading, name, len(found))
		for _, text := range found[:min(examples, len(found))] {
			fmt.Fprintln(w, "   ", text)
		}
	}
}
