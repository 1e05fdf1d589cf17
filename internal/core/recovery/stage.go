// Package recovery decides what a starting edge may believe, and follows the run from that
// verdict to its end. It holds no reservations and sends no messages: package edge tells it what
// the witnesses said, and asks it what requests may be answered.
//
// A start believes its disk only with proof (verdict.go). Without one it begins a new incarnation,
// which makes every steward fence the quota of the old one. Safety rests on three invariants:
//
//  1. At most one process spends an account's quota. A run spends only after it has won the
//     steward's compare-and-swap, and a process continues a run only if the boot mark shows that
//     the run's last process is dead and left exactly this log (trail.go).
//  2. A run takes over unfenced quota only if its log holds every admit made from that quota.
//  3. Of two incarnations that are alive at once, the one with the later date wins, and the other
//     stops as soon as any witness names the winner.
//  4. Witnesses intersect. A run acknowledges a release only once it is Known, and relies on what it began
//     with only once it is Confirmed. So of two runs from one log, the later hears of the earlier first.
package recovery

import "slices"

// Stage is how far a run has got. The values are stored in logs.
type Stage uint8

// The stages.
const (
	Restoring  Stage = iota + 1 // The start has no proof, and is fetching its backups' copies.
	Unvouched                   // The start has a proof, and waits for a backup to vouch for it.
	Vouched                     // A backup has vouched, and no steward has checked the run in.
	CheckingIn                  // Some stewards have checked the run in.
	Serving                     // Every steward has checked the run in.
	InDoubt                     // The run is Serving, but an earlier incarnation's admits may be unknown to it.
	Closed                      // The run is stopping cleanly.
	Superseded                  // A later incarnation has taken over the edge.
)

func (s Stage) String() string {
	return [...]string{"", "restoring", "unvouched", "vouched", "checking-in", "serving", "in-doubt", "closed", "superseded"}[s]
}

// transitions lists the stages that may follow each. InDoubt is not among them, because it is
// Serving until a certain time.
var transitions = map[Stage][]Stage{
	Restoring:  {Unvouched, Vouched, Closed},
	Unvouched:  {Restoring, Vouched, Closed},
	Vouched:    {Restoring, CheckingIn, Serving, Closed, Superseded},
	CheckingIn: {Restoring, Serving, Closed, Superseded},
	Serving:    {Restoring, Closed, Superseded},
}

func (s Stage) leadsTo(next Stage) bool { return slices.Contains(transitions[s], next) }

// Absence is what an edge may say of an id that is not live in its book.
type Absence uint8

// The degrees of certainty.
const (
	CannotKnow Absence = iota // A witness may yet show that the disk is old, so the answer is unavailable.
	MaybeLost                 // The id may have been lost with a disk, unless this incarnation ended it.
	NotFound                  // The id holds nothing.
)

// Rules says what each operation may answer in a stage. An operation that is not allowed is
// answered as unavailable.
type Rules struct {
	// Reserve lets a new id be decided. It is still admitted only on links whose steward has
	// checked the run in. Unless Absent is NotFound, a rejection says nothing of earlier attempts.
	Reserve bool
	// Show lets Get, List, Extend, Modify and a repeated Reserve act on live reservations, and lets
	// them expire. Before that, a backup may know of a release or an extension.
	Show bool
	// Release lets events be listed, and a release be acknowledged once the run is Known.
	Release bool
	Absent  Absence
}

var rules = [...]Rules{
	Restoring:  {},
	Unvouched:  {Reserve: true},
	Vouched:    {Reserve: true, Show: true},
	CheckingIn: {Reserve: true, Show: true, Release: true},
	Serving:    {Reserve: true, Show: true, Release: true, Absent: NotFound},
	InDoubt:    {Reserve: true, Show: true, Release: true, Absent: MaybeLost},
	Closed:     {},
	Superseded: {},
}

// Rules returns the stage's row of the table.
func (s Stage) Rules() Rules { return rules[s] }
