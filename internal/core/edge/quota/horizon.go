package quota

import (
	"cmp"

	"headroom/internal/core/clock"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A steward keeps a silent edge's quota until the horizon has passed by both its calendar and its stopwatch. If its calendar is ahead
// of the edge's, only the stopwatch is left. So the edge also counts what the steward's had left, on its own, from when it asked.

// promise is the horizon as a steward has stated it, by both clocks.
type promise struct {
	until   unit.Time
	lastsTo unit.Mono

	checkInAt unit.Mono // It first asked then for the check-in that it awaits.
}

// hearHorizon takes that of a statement whose header has been received. The statement was made after the last message that it acknowledges was sent.
func (q *Accounts) hearHorizon(a *account, m *wire.Statement) {
	p, left := &a.promise, cmp.Or(m.Lasts, max(q.plan.MaxTTL+q.plan.Lease, q.plan.Reach))
	asked := max(p.checkInAt, a.end.AskedAt())
	p.until, p.lastsTo = max(p.until, m.Horizon), max(p.lastsTo, asked.Add(left))
	a.soon.hear(m.Soon, asked, m.SoonLasts)
	a.soon.heardAt = q.clock.Mono()
	q.followHorizon(a)
}

// followHorizon moves an account's horizon as far as both clocks allow, which is further once the edge's time has leapt.
// The ledger's allowance covers MaxLead, by which the calendar alone decides between sound clocks.
func (q *Accounts) followHorizon(a *account) {
	if p := &a.promise; a.horizon < p.until {
		a.horizon = max(a.horizon, q.byBothClocks(p.until, p.lastsTo))
	}
	if h := &a.soon; h.at < h.until {
		q.moveSoon(a, q.byBothClocks(h.until, h.lastsTo))
	}
}

func (q *Accounts) byBothClocks(until unit.Time, lastsTo unit.Mono) unit.Time {
	return min(until, q.clock.Now().Add(lastsTo.Sub(q.clock.Mono())+clock.MaxLead))
}
