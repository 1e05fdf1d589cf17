package traffic

import (
	"time"

	"headroom/verify/audit/history"
)

// An edge that has lost its disk refuses new ids for a minute. A load that left it at that would never ask it for what its fence holds.

// press makes a Reserve of an id that has not been released. If it is refused for the minute, it is sent again as that of a
// lost session, with the revision of the latest admit anywhere. An edge in doubt must then find new quota for it.
func (c caller) press(reserve history.Op) history.Op {
	refusal := c.call(reserve)
	if !refusal.RefusedForLong() {
		return refusal
	}
	reserve.First, reserve.Revision = false, c.revision.Load()
	if answer := c.call(reserve); answer.Outcome != history.NotFound {
		return answer
	}
	return refusal // The doubt is over, and the minute is not.
}

// Refuses is for how much longer an edge has said that it will refuse new ids.
func (l *Load) Refuses(edge string) time.Duration {
	return max(0, time.Duration(l.conns[edge].refusesUntil.Load())-l.Now())
}
