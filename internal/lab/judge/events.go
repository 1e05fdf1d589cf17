package judge

import (
	"headroom/internal/core/call"
	"headroom/internal/lab/record"
)

// followed says for each edge whether its clients read every one of its events. A lost disk
// takes its events with it.
func (t *trial) followed() []bool {
	followed := make([]bool, len(t.net.Edges))
	for _, p := range t.Parts {
		for _, e := range p.Followed {
			followed[e] = len(t.history.losses[e]) == 0
		}
	}
	return followed
}

// checkEvents sets each request's events beside its answers.
func (t *trial) checkEvents() {
	followed := t.followed()
	for i := range t.Requests {
		r := &t.Requests[i]
		if !followed[t.edgeOf(r)] {
			continue
		}
		t.res.Safety.EventsOf++
		wrong := func(how string) { t.res.violate(WrongEvents, "%s %s", t.describe(r), how) }
		switch admitted, ended := r.Notes&record.HeardAdmitted != 0, r.Notes&record.HeardEnded != 0; {
		case r.Notes&record.HeardOutOfOrder != 0:
			wrong("had an event twice or out of order")
		case r.Admitted == record.Never:
			if admitted && r.First == call.Rejected && r.Last == call.Rejected && !r.Standing() {
				wrong("was rejected, but an event says that it was admitted")
			}
		case !admitted:
			wrong("was admitted, but no event says so")
		case !ended && r.ReleaseAcked < t.Duration:
			wrong("was released, but no event says that it ended")
		case ended && r.ReleaseSent == record.Never && r.Owed() > t.Duration+lateEnough:
			wrong("was still live, but an event says that it ended")
		}
	}
}

// lateEnough is longer than clients go on reading events once the trace is over.
const lateEnough = 2 * call.DeadTime
