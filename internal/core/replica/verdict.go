package replica

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file decides when a probe has heard enough.

// lastCall is when the probe stops waiting to hear from everyone.
func (p *probe) lastCall() unit.Mono {
	g := p.g
	onItsWay := func(id wire.ReplicaID) bool {
		return id != g.id && !p.answered(id) && !slices.Contains(p.down, id.Node())
	}
	switch {
	case p.witnesses.until != 0: // They are called only after it.
		return p.began
	case g.state == Recovering && g.empty() && !g.intact():
		return p.began.Add(waitForFounder)
	case g.state != Recovering || p.led:
		return p.began.Add(waitForLast)
	case slices.ContainsFunc(g.roster.Voters, onItsWay):
		// An election is needed anyway. The wait is only for an answer that is on its way, since a
		// second round would upset the campaign of a member that has heard everyone.
		return p.heardAt.Add(stagger)
	default:
		return p.heardAt
	}
}

// answers sums up what the other voters have said. Each field holds only if it does in every electorate.
type answers struct {
	allLive     bool // All have answered with their data.
	allAnswered bool // All have answered, with their data or without.
	majority    bool // Those with data are a majority by themselves.
	quorum      bool // They are one together with this replica.
	blocking    bool // Those with data are more than a minority, and so share a member with every majority.
	vouched     bool // So are those that need no recovery, by themselves.
}

func (p *probe) tally() answers {
	a := answers{allLive: true, allAnswered: true, majority: true, quorum: true, blocking: true, vouched: true}
	for _, r := range p.electorates() {
		others, live, recovered, answered := without(r.Voters, p.g.id), 0, 0, 0
		for _, id := range others {
			live += one(slices.Contains(p.live, id))
			recovered += one(slices.Contains(p.recovered, id))
			answered += one(p.answered(id))
		}
		a.allLive = a.allLive && live == len(others)
		a.allAnswered = a.allAnswered && answered == len(others)
		a.majority = a.majority && live >= majority(len(r.Voters))
		a.quorum = a.quorum && live+len(r.Voters)-len(others) >= majority(len(r.Voters))
		minority := len(r.Voters) - majority(len(r.Voters))
		a.blocking, a.vouched = a.blocking && live > minority, a.vouched && recovered > minority
	}
	return a
}

// judge ends the round if it has heard enough.
func (p *probe) judge() {
	g := p.g
	if p.unconfirmed() {
		g.discardEmpty(p.settled)
		return
	}
	if g.aside() {
		p.judgeAside()
		return
	}
	p.canvassAgain()
	following, count := g.state != Recovering, p.tally()
	// Once everyone has answered there is nothing more to learn, even if some had lost their data.
	conclusive := count.blocking || count.allAnswered && len(p.uncanvassed()) == 0
	waited := count.allAnswered || g.host.now >= p.lastCall()
	wantsFloor := !following || !p.led && p.awaitsLostLog()
	onTrust := g.intact() && p.asked && count.quorum && wantsFloor && (!conclusive || !p.outside.satisfied())
	needsWitnesses := onTrust || p.needsWitnesses(count)
	if needsWitnesses && waited {
		p.callWitnesses()
	}
	switch {
	case g.contradicted() && conclusive && !count.blocking:
		g.slot.discard(contradiction, g.settled()) // Too few have data to recover from.
	case needsWitnesses && p.awaitsWitnesses():
	case onTrust && (g.since(p.began) < waitForAll || !waited):
	case onTrust:
		p.end(p.floor())
	case !p.outside.satisfied():
	case conclusive && (count.allLive || p.jump != 0):
		p.end(p.floor())
	case !waited:
	case !wantsFloor:
		p.end(g.store.recovery.Floor) // A new floor is not worth an election.
	case conclusive:
		// A candidate is at most one term ahead of a majority, so two is past it.
		g.probe = newProbe(g, p.floor().Term+2)
		g.probe.settled, g.probe.canvass = p.settled, p.canvass
	case following && g.since(p.began) > reprobeEvery:
		p.end(g.store.recovery.Floor) // The next probe starts from fresh answers.
	}
}

// awaitsLostLog tells whether the vote floor names a log that nobody within reach has.
func (p *probe) awaitsLostLog() bool {
	needed := p.g.store.recovery.Floor.Log
	return compareLogs(p.g.store.log.last(), needed) < 0 && compareLogs(p.floor().Log, needed) < 0
}

func (p *probe) end(floor VoteFloor) {
	g := p.g
	g.probe, g.election.reprobeAt = nil, g.host.now.Add(reprobeEvery)
	r := &g.store.recovery
	if g.state != Recovering {
		// Nothing has been forgotten since the replica recovered, so a later probe can only lower the floor.
		if compareLogs(floor.Log, r.Floor.Log) < 0 {
			r.Floor.Log, r.Owed = floor.Log, earlier(r.Owed, floor.Log)
			g.store.recoveryChanged()
		}
		g.catchUpOnRoster(p.settled)
		return
	}
	if !g.intact() {
		r.Owed = floor.Log
	}
	r.Floor, r.Suspicion = floor, unsuspected
	g.slot.knewAtCopy, g.vouchedFor = nil, p.tally().vouched
	g.store.recoveryChanged()
	g.store.floorFrame = g.store.recoveryFrame
	g.enter(Following)
	g.reachTerm(floor.Term)
	// Only a holder of the best log can win an election.
	ownIsBest := compareLogs(g.store.log.last(), p.log) > 0
	g.election.begin(p.led, func(id wire.ReplicaID) bool { return !ownIsBest && slices.Contains(p.holders, id) })
}
