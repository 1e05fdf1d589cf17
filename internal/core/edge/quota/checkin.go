package quota

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/edge/contact"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// repeats reports whether a standing only says again what was heard a moment ago. At a start, a leader
// answers several greetings and announces itself too, and has no time for a check-in after each.
func (a *account) repeats(now unit.Mono, m *wire.Standing) bool {
	old := a.heard
	return old != nil && now.Sub(a.heardAt) < contact.FirstGreeting && old.Term == m.Term && old.Epoch == m.Epoch && old.Mark == m.Mark && old.Open == m.Open && old.Forfeited == m.Forfeited
}

func (q *Accounts) hearStanding(from unit.NodeID, m *wire.Standing) {
	a := q.account(m.Group)
	if a == nil {
		return
	}
	if m.Void {
		q.drain(a)
		return
	}
	// A later leader lacks an epoch only if it is a lone member's clone. Until a statement has come, nothing rests on that epoch.
	lost := m.Term > a.Term && !a.checkedIn
	if m.Term < a.Term || m.Epoch < a.epoch && !lost {
		return
	}
	now := q.clock.Mono()
	if a.repeats(now, m) {
		return
	}
	a.heard, a.heardAt = m, now
	a.Follow(from, m.Term, m.Voters)
	if m.Epoch < a.epoch {
		a.outbox = nil // As after a crash, no report must count under a number that is used again.
	}
	switch {
	case q.keepsAllowance(a, m):
		a.rejoins, a.checkedIn, a.lease = true, false, lease{}
	case m.Epoch != a.epoch:
		a.enter(m.Epoch)
	}
	a.wake = 0
	if a.checkedIn {
		a.end.Resync(now)
	} else {
		a.standing = m
	}
}

// checkIn takes the next step toward being the account's current run, and returns when to take another.
func (q *Accounts) checkIn(now unit.Mono, a *account) unit.Mono {
	head, last := q.head(), q.witnessed(a)
	switch {
	case a != q.home && !q.registered, q.state.Lineage.Alone() > 0:
		return unit.Never
	case q.awaitsBackups(now, a): // A new number would outrank the replacement's.
		return now.Add(expiryPoll)
	case a == q.home && head.Number.Generation() < a.Group.Generation:
		ask := &wire.TakeNumber{Group: a.Group, Run: head.Run, Seen: head.Number, Promise: last.Promise, Proof: last.PromiseProof}
		if _, paired := q.plan.Partner(q.self); paired { // The run has no standby, or has been muted until that had this plan's frame.
			ask.Ground = wire.OtherAgrees
		}
		return a.Greet(now, q.plan, func(to unit.NodeID) { a.post(to, ask) })
	case a.standing == nil:
		hello := &wire.Hello{Group: a.Group, Promise: last.Promise, Proof: last.PromiseProof}
		return a.Greet(now, q.plan, func(to unit.NodeID) { a.post(to, hello) })
	case q.owesForfeit(a): // Expiries wait for it, so it must not wait for them.
		return q.beginForfeit(now, a)
	case a.standing.Epoch == 0 && a.Group.Generation > 0 && !q.edge.CaughtUpOnExpiry():
		// What has expired may be another's by now, and would turn into slack if it were declared.
		return now.Add(expiryPoll)
	case q.edge.HoldsExpired(q.givenAway(a)):
		// The edge may be behind the time, and would pass such a reservation off under its new horizon.
		return now.Add(expiryPoll)
	}
	c := &wire.CheckIn{
		Group: a.Group, SeenEpoch: a.standing.Epoch, SeenMark: a.standing.Mark,
		Mark: head, Forfeited: a.standing.Forfeited, Until: q.edge.LastExpiry(), Promise: last.Promise, Proof: last.PromiseProof,
	}
	if c.SeenEpoch == 0 {
		q.declare(a, c)
	}
	// The run must be on disk before anyone hears of it, and so must the releases behind the claims.
	// The position is at or past the start record, so another copy of the log that the run began with is found out.
	a.gate, a.standing = q.log.Latest(), nil
	c.Mark = c.Mark.At(a.gate)
	a.promise.checkInAt = cmp.Or(a.promise.checkInAt, now)
	a.post(a.Leader, c)
	a.GreetAt = now.Add(contact.SlowGreeting / 2)
	return a.GreetAt
}

// hearRegister takes the number that a refounded home has given the run.
func (q *Accounts) hearRegister(from unit.NodeID, m *wire.Register) {
	head := q.head()
	if a := q.account(m.Group); a != nil && m.Newest.ID == head.Run && m.Newest.Number > head.Number {
		head.Number = m.Newest.Number
		q.state.Lineage = q.state.Lineage.Begin(head)
		q.save()
		a.Follow(from, m.Term, m.Voters)
		a.Greetings, a.GreetAt, a.wake = 0, 0, 0
	}
}

// declare tells a steward that may have been refounded what the edge holds. The edge has stopped
// hearing the previous generation, so that is all that it can ever spend of the old quota.
//
// Use counts as quota only if it is known to have fitted. A restored reservation may have been released, and its room be another's.
func (q *Accounts) declare(a *account, c *wire.CheckIn) {
	settled := q.settled(a)
	c.InDoubt, c.OldHorizon = !settled || a.succession.open || q.clock.Earliest() < q.OutlastsLedgers(q.state.Breaks.PutBackAt), a.carriedUntil
	for _, s := range a.shares {
		claim := wire.Claim{Link: s.Link, Used: s.used, Quota: s.carried}
		if settled {
			claim.Quota = max(s.carried, s.used)
		}
		if claim.Quota > 0 || plan.IsLimit(s.Link) {
			c.Claims = append(c.Claims, claim)
		}
		if s.Capacity < s.fitted {
			c.Draining = append(c.Draining, s.Link)
		}
	}
}

// welcome completes a check-in.
func (q *Accounts) welcome(a *account) {
	a.checkedIn, a.standing, a.Greetings, a.renewAt = true, nil, 0, 0
	q.touchAll()
	runs := q.state.Lineage
	began := runs[slices.IndexFunc(runs, func(m unit.Mark) bool { return m.Run == q.head().Run })]
	q.clearForfeits(a, began.At(0))
	q.meet(a.Group)
	q.forgetEnd(a)
}

// Register lets the run check in with the stewards other than its home.
func (q *Accounts) Register() {
	q.registered = true
	q.Wake()
}

func (q *Accounts) rememberLeader(a *account) {
	d, hint := q.state.With(a.Group.Steward), a.Hint(q.plan)
	if (hint == nil) != (d.Leader == nil) || hint != nil && *hint != *d.Leader {
		d.Leader = hint
		q.save()
	}
}

// drain stops the spending of an account's slack, until a refounded steward has seen that all claims on a link fit.
func (q *Accounts) drain(a *account) {
	q.pacer.Spend(work.Cost(len(a.shares)) * work.Glance)
	for _, s := range a.shares {
		s.draining = true
		a.mark.note(s)
	}
	a.wake = 0
	q.touchAll()
}

// expiryPoll is how often a check-in looks whether the expiries that it waits for are done.
const expiryPoll = 10 * time.Millisecond

// givenAway is the time up to which a steward may have taken the edge's reservations for expired, and granted their bandwidth
// to others. It goes by the standing that is to be answered, and so does not rest on the edge's own clock.
func (q *Accounts) givenAway(a *account) unit.Time {
	switch m := a.standing; {
	case m.Epoch == 0 && a.Group.Generation > 0:
		return q.plan.Stewards[a.Group.Steward].FoundedAt
	case m.Epoch > 0 && !m.Open && !m.Forfeited:
		return m.Horizon
	}
	return 0
}
