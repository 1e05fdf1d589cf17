package check

import (
	"fmt"
	"time"
)

// Name is the kind of a violation.
type Name string

// Promise 1, and the books that it rests on.
const (
	Overbooked    Name = "overbooked"     // live reservations exceed a link's capacity
	OverGranted   Name = "over-granted"   // so would they, if the edges spent the quota they have
	UnbackedQuota Name = "unbacked-quota" // an edge has more than the committed ledger gives it
	Outlasts      Name = "outlasts"       // or may keep it for longer than the ledger will
	OverLimit     Name = "over-limit"     // a class has, or could have, more than its limit on a link
	Unbalanced    Name = "unbalanced"     // a ledger handed out more than the capacity, or grew while draining
	LedgersDiffer Name = "ledgers-differ" // two replicas disagree at one index
)

// Promise 2, and the rest of what callers are told.
const (
	Lost          Name = "lost"            // a live reservation is missing after a restart
	EndedEarly    Name = "ended-early"     // or without one
	RunsAhead     Name = "runs-ahead"      // a node's time is ahead of every clock, so that it would end reservations early
	Revived       Name = "revived"         // an ended reservation reads as live
	Shortened     Name = "shortened"       // an expiry is earlier than was asked for or stated
	Altered       Name = "altered"         // a reservation reads as no request made it
	RepeatDiffers Name = "repeat-differs"  // a repeated Reserve was not answered as the first was
	AdmittedOnCut Name = "admitted-on-cut" // an edge gave out more of a link that it knew to be down
	WrongWay      Name = "wrong-way"       // the wrong renewals gave way on a link that lacked room, or too many or too few
	BadEvents     Name = "bad-events"      // events changed, came out of order, or left out a change
	BadAnswer     Name = "bad-answer"      // a request was answered twice or never, or a listing repeats
)

// Starts and breaks.
const (
	NeedlessBreak Name = "needless-break" // an edge broke, was fenced or was superseded, and no fault calls for that
	NeedlessDoubt Name = "needless-doubt" // it says data_loss where it may not
	HiddenLoss    Name = "hidden-loss"    // it does not say so where it must
	Overdrawn     Name = "overdrawn"      // it confirms a reservation while its use exceeds its quota
	Unregistered  Name = "unregistered"   // a run answers before home has checked it in
	Usurper       Name = "usurper"        // a process goes on after it has heard of a later run
)

// The copies of an edge's log.
const (
	WorseLog   Name = "worse-log"   // a break took a log, and a whole one that ranks higher had survived
	FalseCopy  Name = "false-copy"  // a copy is said to be whole or synced, and the disk shows that it is not
	CopyErased Name = "copy-erased" // a backup let go of its whole copy before a later one had replaced it
)

// Promise 4.
const (
	EarlyReclaim  Name = "early-reclaim"  // the ledger took back what an edge may still be using
	FastStopwatch Name = "fast-stopwatch" // a ledger has counted more time than has passed
)

// Failures of the run as a whole.
const (
	Panic     Name = "panic"
	Storm     Name = "storm"      // messages bred faster than they were consumed
	LongStep  Name = "long-step"  // one step did so much that requests would wait too long behind it
	Stuck     Name = "stuck"      // the healed cluster did not come back into order
	Leaked    Name = "leaked"     // the healed cluster cannot use all of a link
	NoBackup  Name = "no-backup"  // a backup in the healed cluster did not catch up
	TooNew    Name = "too-new"    // a node sent what the feature version does not allow yet
	EmptyPass Name = "empty-pass" // too little happened for a pass to mean anything
)

// Violation is a broken promise.
type Violation struct {
	Name   Name          `json:"name"`
	At     time.Duration `json:"atNanos"`
	Detail string        `json:"detail"`
}

func (v *Violation) String() string {
	return fmt.Sprintf("%s at %.6fs: %s", v.Name, v.At.Seconds(), v.Detail)
}
