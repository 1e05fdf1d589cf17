package edge

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	firstHello = 100 * time.Millisecond
	slowHello  = 800 * time.Millisecond
)

// contact is what an edge knows of where a steward's leader is.
type contact struct {
	leader unit.NodeID
	term   unit.Term
	voters []unit.NodeID
	search

	standing *wire.Standing // This has yet to be answered with a check-in.
	heard    *wire.Standing // This is the last standing that was heard.
	heardAt  unit.Mono
	hellos   int
	helloAt  unit.Mono
}

// follow notes that a node leads in a term, and reports whether the term is new.
func (c *contact) follow(leader unit.NodeID, term unit.Term) (elected bool) {
	elected = term > c.term
	c.leader, c.term, c.deaf = leader, term, false
	return elected
}

// repeats reports whether a standing only says again what was heard a moment ago. At a start, a leader
// answers several greetings and announces itself too, and has no time for a check-in after each.
func (c *contact) repeats(now unit.Mono, m *wire.Standing) bool {
	old := c.heard
	return old != nil && now.Sub(c.heardAt) < firstHello && old.Term == m.Term && old.Epoch == m.Epoch && old.Mark == m.Mark && old.Open == m.Open && old.Forfeited == m.Forfeited
}

func (q *quota) hearStanding(from unit.NodeID, m *wire.Standing) {
	a := q.account(m.Group)
	if a == nil {
		return
	}
	if m.Void {
		q.drain(a)
		return
	}
	finding, stands := q.recoverer.hear(unit.Mark{Incarnation: m.Mark.Incarnation, Run: m.Mark.Run, Pos: max(m.Mark.Pos, m.Heard)})
	if !stands {
		return
	}
	if finding != recovery.Consistent && m.Open && !a.checkedIn {
		q.recovery.DoubtUntil(m.Horizon)
	}
	if m.Term < a.term || m.Epoch < a.epoch {
		return
	}
	if m.Unconfirmable == q.recovery.Head().Run {
		q.recoverer.loseWitness()
	}
	if m.DistrustedIn.After(q.plan.Rank()) {
		q.edge.loseTrust()
	}
	now := q.clock.Mono()
	if a.repeats(now, m) {
		return
	}
	a.heard, a.heardAt = m, now
	a.follow(from, m.Term)
	if len(m.Voters) > 0 {
		a.voters = m.Voters
	}
	if m.Epoch > a.epoch {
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
func (q *quota) checkIn(now unit.Mono, a *account) unit.Mono {
	switch {
	case a.standing != nil && !q.recovery.Stage().Rules().Show:
		return unit.Never // The account is woken when a backup has vouched.
	case a.standing != nil && a.standing.Epoch == 0 && a.group.Generation > 0 && !q.edge.caughtUpOnExpiry():
		// What has expired may be another's by now, and would turn into slack if it were declared.
		return now.Add(expiryGrain)
	case a.standing != nil && q.edge.holdsExpired(q.givenAway(a)):
		// The edge may be behind the time, and would pass such a reservation off under its new horizon.
		return now.Add(expiryGrain)
	case a.standing != nil && a.standing.Epoch == 0 && q.lacksWitness():
		return now.Add(firstHello)
	case a.standing != nil && q.fencing.owesForfeit(a):
		return q.edge.beginForfeit(now, a)
	case a.standing != nil:
		c := &wire.CheckIn{
			Group: a.group, SeenEpoch: a.standing.Epoch, SeenMark: a.standing.Mark,
			Mark: q.recovery.Head(), Forfeited: a.standing.Forfeited, Until: q.edge.lastExpiry(), Promise: q.edge.Witnessed(a.group).Promise,
			Unconfirmed: q.recovery.Record().Unconfirmed && a.carriedUntil == 0, // The last generation confirmed a run to which it gave a horizon.
		}
		if c.SeenEpoch == 0 {
			q.declare(a, c)
			q.judgeStrangers()
		}
		// The run must be on disk before anyone hears of it, and so must the releases behind the claims.
		// The position is past the frame that unsealed the log, so a copy from before it is found out.
		a.gate, a.standing = q.log.Latest(), nil
		c.Mark.Pos = a.gate
		a.post(a.leader, c)
		a.helloAt = now.Add(slowHello / 2)
	case now >= a.helloAt:
		if a.hellos == 0 {
			q.askPeers(a)
		}
		a.post(q.nextContact(a, a.hellos), q.hello(a))
		a.helloAt = now.Add(min(firstHello<<min(a.hellos/2, 3), slowHello))
		a.hellos++
	}
	return a.helloAt
}

func (q *quota) hello(a *account) *wire.Hello {
	return &wire.Hello{Group: a.group, Promise: q.edge.Witnessed(a.group).Promise}
}

// lacksWitness reports whether a steward that has never heard of the edge must wait for one that has. An earlier run from
// the same log may have served with all of its own stewards, and released ids, before a later plan added this one.
func (q *quota) lacksWitness() bool {
	checkedIn := func(a *account) bool { return a.checkedIn }
	silent := func(a *account) bool { return a.heard == nil }
	return q.plan.Version > 1 && !q.recovery.Confirmed() && !slices.ContainsFunc(q.accounts, checkedIn) && slices.ContainsFunc(q.accounts, silent)
}

// declare tells a steward that may have been refounded what the edge holds. The edge has stopped
// hearing the previous generation, so that is all that it can ever spend of the old quota.
func (q *quota) declare(a *account, c *wire.CheckIn) {
	c.InDoubt, c.OldHorizon = q.mayBeFenced(a), a.carriedUntil
	for _, s := range a.shares {
		if max(s.used, s.carried) > 0 || plan.IsLimit(s.link) {
			c.Claims = append(c.Claims, wire.Claim{Link: s.link, Used: s.used, Quota: s.carried})
		}
		if s.capacity < s.fitted {
			c.Draining = append(c.Draining, s.link)
		}
	}
}

// mayBeFenced reports whether the previous generation may have held more for this edge than it can declare.
func (q *quota) mayBeFenced(a *account) bool {
	stage := q.recovery.Stage()
	switch {
	case q.recovery.Doubtful(), q.clock.Earliest() < a.carriedFence:
		return true
	case q.fencing.order() != nil:
		return true // What is being kept is not yet in use.
	}
	// Until this incarnation has checked in, a replaced machine may go on renewing its horizon.
	return q.recovery.Record().Lost && a.carriedUntil == 0 && (stage == recovery.Vouched || stage == recovery.CheckingIn)
}

// welcome completes a check-in.
func (q *quota) welcome(a *account) {
	a.checkedIn, a.standing, a.hellos, a.renewAt, a.carriedFence = true, nil, 0, 0, 0
	q.touchAll()
	q.recovery.Judged()
	all := q.unchecked() == nil
	if all {
		q.edge.settleIn()
	}
	q.recovery.CheckedIn(all)
}
