package disk

import (
	"fmt"
	"time"
)

// Fate is an operator's word on a disk whose machine is off. A trusted one may boot while it is cut off, and then spends its quota until its lease ends.
type Fate bool

// The fates.
const (
	MayStart   Fate = false
	NeverAgain Fate = true
)

// Allows returns a LeaseError if an order must wait for what is left of the disk's lease.
func (f Fate) Allows(left time.Duration) error {
	if f == NeverAgain || left <= 0 {
		return nil
	}
	return LeaseError{left}
}

// LeaseError refuses an order, which is never kept for later: the edge may admit meanwhile, and the operator's word would not cover that.
type LeaseError struct{ Left time.Duration }

func (e LeaseError) Error() string {
	return fmt.Sprintf("the old disk is trusted, so if its machine boots cut off it may admit for another %v; "+
		"give the order again after that, or now with --never-again if that disk will never start again", (e.Left + time.Second - 1).Truncate(time.Second))
}
