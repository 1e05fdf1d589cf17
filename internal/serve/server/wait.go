package server

import (
	"time"

	"headroom/internal/core/call"
)

// waitNotGiven marks a Reserve or Modify that leaves its wait to the topology. No caller can send
// it, since a negative wait is a flaw.
const waitNotGiven time.Duration = -1

// defaultWait is applied here and not by the edge, because a call that may wait is counted apart,
// and orders the rest of its batch.
func (a *admission) defaultWait(r *call.Request) {
	if r.Wait == waitNotGiven {
		r.Wait = a.backend.Plan().Wait
		r.Selective = r.Wait > 0
	}
}
