package edge

import (
	"bytes"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A cluster of one has no witness. When it starts in doubt, its steward's ledger may be as old as its own log, and the fence may
// lack any grant since. So it takes on nothing new until the doubt ends, and the operators' service adds no node to it meanwhile.
// See journal/bug-cluster-of-one-is-put-back.md.

// InDoubt reports whether a reservation that the edge knows nothing of may still be live.
func (e *Edge) InDoubt() bool { return e.recovery.Doubtful() }

// LostBefore reports whether the edge's latest start without proof is known to have been before a time.
func (e *Edge) LostBefore(t unit.Time) bool {
	at := e.recovery.Record().LostAt
	return at != 0 && at < t
}

// SetUnwitnessed says whether the edge is still a cluster of one to some steward, whatever nodes the plan names.
func (e *Edge) SetUnwitnessed(unwitnessed bool) { e.unwitnessed = unwitnessed }

func (e *Edge) onlyRenews() bool { return (e.unwitnessed || e.plan.Alone(e.self)) && e.InDoubt() }

// leaveRoomForTheForgotten has such an edge reject any choice but one that carries a reservation on, in its group, at no higher rate on any link.
// A caller that still renews one has not released it, in any history.
func (e *Edge) leaveRoomForTheForgotten(k book.Key, c *choice, old *book.Entry) *call.Answer {
	if !e.onlyRenews() {
		return nil
	}
	var held holding
	if old.Rate != 0 {
		_, group, _ := book.Split(e.book.Text(k), old)
		if _, next, _ := book.Split(c.text, &c.entry); len(group) == 0 || bytes.Equal(group, next) {
			held = holding{route: e.routeOf(old), rate: old.Rate}
		}
	}
	for _, s := range c.route.shares {
		if c.rate > held.rateOn(s) {
			return s.rejection(call.CatchingUp, retryLater)
		}
	}
	return nil
}

// renewsForgottenTerms reports whether an Extend shows that such an edge has lost a change. What that change gave up may be another's by now.
func (e *Edge) renewsForgottenTerms(r *call.Request, old *book.Entry) bool {
	return outlived(r, old) && e.onlyRenews()
}
