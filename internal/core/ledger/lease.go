package ledger

import (
	"time"

	"headroom/internal/core/unit"
)

// An edge on a trusted disk may spend its quota after a reboot, with no check-in, until its lease ends. So an operator's word that its
// machine is off frees nothing before then. A charge keeps the lease that was given, since the edge may know of no later plan.

func (l *Ledger) lease(t Term) Deadline {
	if t.Lease == 0 {
		return Deadline{}
	}
	return l.deadline(Term{Now: t.Now, Length: t.Lease})
}

// Leased is how long the incarnation may still spend the charge after a reboot.
func (c *Charge) Leased(now unit.Time, stopwatch time.Duration) time.Duration {
	if c.Lease == (Deadline{}) || c.Empty() {
		return 0
	}
	return max(0, c.Lease.Left(now, stopwatch))
}

// Leased is the longest of that among an edge's charges.
func (l *Ledger) Leased(node unit.NodeID, now unit.Time, stopwatch time.Duration) (left time.Duration) {
	if a := l.Account(node); a != nil {
		left = a.Leased(now, stopwatch)
	}
	for _, f := range l.FencesOf(node) {
		left = max(left, f.Leased(now, stopwatch))
	}
	return left
}
