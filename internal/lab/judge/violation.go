package judge

import (
	"fmt"
	"slices"
)

// Kind names a way to fail a run.
type Kind string

// The violations.
const (
	Overbooked   Kind = "overbooked"     // a link's live reservations exceeded its capacity
	OverLimit    Kind = "over limit"     // some classes together exceeded their limit on a link
	Misplaced    Kind = "misplaced"      // a reservation held something that was none of its request's options
	DeadLink     Kind = "dead link"      // a link that was down admitted a request, or kept one in silence
	WrongEvents  Kind = "wrong events"   // an edge's events did not tell what its answers did
	Lost         Kind = "lost"           // a live reservation could not be read back as it was made
	Revived      Kind = "revived"        // an ended reservation read as live
	LateBackup   Kind = "late backup"    // a lost disk took a record that a backup should just have had
	Phantom      Kind = "phantom"        // a rejected request read as live
	TTLShortened Kind = "ttl shortened"  // an admit stated an earlier expiry than was asked for
	ShortRun     Kind = "short run"      // less was sent, placed or read back than the trace has
	NoQuotaMoved Kind = "no quota moved" // the run refused requests but never needed rebalancing, so it shows nothing
	ClockUnsure  Kind = "clock unsure"   // the parts' clocks are too far apart to rule out overbooking
)

// Violation is all failures of one kind.
type Violation struct {
	Kind     Kind     `json:"kind"`
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

const maxExamples = 5

// Has reports whether the run failed in that way.
func (r *Result) Has(k Kind) bool {
	return slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Kind == k })
}

func (r *Result) violate(k Kind, format string, args ...any) {
	i := slices.IndexFunc(r.Violations, func(v Violation) bool { return v.Kind == k })
	if i < 0 {
		i = len(r.Violations)
		r.Violations = append(r.Violations, Violation{Kind: k})
	}
	v := &r.Violations[i]
	if v.Count++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}
