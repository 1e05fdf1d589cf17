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
	leader     unit.NodeID
	term       unit.Term
	voters     []unit.NodeID
	turn       int
	redirected bool // Another node named the leader, which has not been tried yet.
	deaf       bool // A redirect has been followed since the last message. Following more could loop between two nodes.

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

// nextContact picks whom to try after some tries that went unanswered: by turns the last known
// leader, and anyone who may know of a new one.
func (e *Edge) nextContact(a *account, tries int) unit.NodeID {
	if a.redirected {
		a.redirected = false
		return a.leader
	}
	a.deaf = false
	if tries%2 == 0 {
		return a.leader
	}
	if tries == 1 {
		return e.plan.Stewards[a.group.Steward].Fallback(e.self, a.leader)
	}
	// Asking a peer takes no handshake, and a new leader announces itself. So the other voters are
	// left alone for the first seconds, in which all their edges would otherwise call on them.
	const voterTries = 7
	others := e.plan.Nodes[e.self].Peers
	if tries >= voterTries || len(others) == 0 {
		others = slices.Concat(a.voters, others)
	}
	a.turn = (a.turn + 1) % len(others)
	return others[a.turn]
}

// Leader returns a steward's leader, if this edge is in touch with it.
func (e *Edge) Leader(g wire.Group) (unit.NodeID, bool) {
	a := e.account(g)
	if a == nil || !a.checkedIn || a.end.Tries() > 0 {
		return 0, false
	}
	return a.leader, true
}

func (e *Edge) hearRedirect(m *wire.Redirect) {
	a := e.account(m.Group)
	if a == nil || a.deaf || int(m.Leader) >= len(e.plan.Nodes) {
		return
	}
	if a.hellos == 1 && m.Leader == a.leader {
		return // A peer agrees with the guess that has just been tried.
	}
	a.leader, a.redirected, a.deaf = m.Leader, true, true
	a.helloAt, a.wake = 0, 0
	a.end.Hurry(e.clock.Mono())
}

func (e *Edge) hearStanding(from unit.NodeID, m *wire.Standing) {
	a := e.account(m.Group)
	if a == nil {
		return
	}
	finding, stands := e.hearWitness(unit.Mark{Incarnation: m.Mark.Incarnation, Run: m.Mark.Run, Pos: max(m.Mark.Pos, m.Heard)})
	if !stands {
		return
	}
	if finding != recovery.Consistent && m.Open && !a.checkedIn {
		e.recovery.DoubtUntil(m.Horizon)
	}
	if m.Term < a.term || m.Epoch < a.epoch {
		return
	}
	if m.Awaited && a.carriedUntil == 0 {
		e.loseWitness()
	}
	now := e.clock.Mono()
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
	if a.wake = 0; a.checkedIn {
		a.end.Restart()
	} else {
		a.standing = m
	}
}

// checkIn takes the next step toward being the account's current run, and returns when to take another.
func (e *Edge) checkIn(now unit.Mono, a *account) unit.Mono {
	switch {
	case a.standing != nil && !e.rules().Show:
		return unit.Never // The account is woken when a backup has vouched.
	case a.standing != nil && a.standing.Epoch == 0 && a.group.Generation > 0 && !e.caughtUpOnExpiry():
		// A refounded steward takes what is claimed off the fence that it keeps for the others.
		// What has expired may be theirs by now, so none of it may be in the claim.
		return now.Add(expiryGrain)
	case a.standing != nil:
		e.acceptForfeit(a, a.standing)
		// Reservations that are being kept are not in the claims yet, so a refounded steward must go on fencing for them.
		c := &wire.CheckIn{
			Group: a.group, SeenEpoch: a.standing.Epoch, SeenMark: a.standing.Mark,
			Mark: e.recovery.Head(), InDoubt: e.recovery.Doubtful() || e.state.Ending != nil, OldHorizon: a.carriedUntil, Forfeited: a.standing.Forfeited,
		}
		for _, s := range a.shares {
			if (max(s.used, s.carried) > 0 || plan.IsLimit(s.link)) && c.SeenEpoch == 0 {
				c.Claims = append(c.Claims, wire.Claim{Link: s.link, Used: s.used, Quota: s.carried})
			}
		}
		// The run must be on disk before anyone hears of it, and so must the releases behind the claims.
		// The position is past the frame that unsealed the log, so a copy from before it is found out.
		a.gate, a.standing = e.log.Latest(), nil
		c.Mark.Pos = a.gate
		a.post(a.leader, c)
		a.helloAt = now.Add(slowHello / 2)
	case now >= a.helloAt:
		if a.hellos == 0 {
			e.askPeers(a)
		}
		a.post(e.nextContact(a, a.hellos), &wire.Hello{Group: a.group})
		a.helloAt = now.Add(min(firstHello<<min(a.hellos/2, 3), slowHello))
		a.hellos++
	}
	return a.helloAt
}

// askPeers asks them where the leader is, in case the edge's own guess is down. That takes no new
// connection, and usually one of them deals with the same steward.
func (e *Edge) askPeers(a *account) {
	for _, peer := range e.plan.Nodes[e.self].Peers {
		if peer != a.leader {
			a.post(peer, &wire.Hello{Group: a.group})
		}
	}
}

// welcome completes a check-in.
func (e *Edge) welcome(a *account) {
	a.checkedIn, a.standing, a.hellos, a.renewAt = true, nil, 0, 0
	for _, s := range a.shares {
		e.touch(s)
	}
	e.recovery.CheckedIn(e.unchecked() == nil)
}
