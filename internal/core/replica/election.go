package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	heartbeatEvery = 100 * time.Millisecond // or half as often in a calm group, where they are most of the work
	missedBeats    = 3
	turn           = 50 * time.Millisecond  // between one voter's campaign and the next one's
	retryAfter     = 150 * time.Millisecond // to twice that, doubling with each election that fails
	maxDoublings   = 4
	resurveyEvery  = time.Second
)

// reluctance is how much longer a replica waits before it campaigns, by Fitness.
var reluctance = [...]time.Duration{Fit: 0, Busy: 4 * turn, Unfit: time.Second}

// election is a replica's view of the leader, and its timers while it does not lead.
type election struct {
	calm         bool      // the leader has had little to do lately
	heardAt      unit.Mono // from the leader
	electAt      unit.Mono
	resurveyAt   unit.Mono
	ballots      int  // cast since there was a leader
	gaveWay      bool // to another's campaign, since there was a leader
	stood        bool // itself, since then
	withdrawn    bool // from its own, in favour of one that began at the same time
	awaitingDisk bool // for the term and vote; the timer starts once they are saved
}

func (g *Group) beat() time.Duration {
	if g.calm {
		return 2 * heartbeatEvery
	}
	return heartbeatEvery
}

// led tells whether the group has a live leader. While it does, no rival is helped.
func (g *Group) led() bool {
	return g.office != nil || g.leader != 0 && g.since(g.heardAt) < missedBeats*g.beat()
}

func (g *Group) heardLeader(calm bool) {
	now := g.host.now
	g.election = election{calm: calm, heardAt: now, resurveyAt: now.Add(resurveyEvery)}
	g.awaitTurn(missedBeats*g.beat()+turn, g.roster.Voters, func(id wire.ReplicaID) bool { return id != g.leader })
}

// hungUp stops waiting for a node that seems dead. If it led, all its followers stand at once, and give
// way to the best. Should it live after all, those that still hear it ignore the rest.
func (g *Group) hungUp(node unit.NodeID) {
	if g.absorb(); g.dropped() {
		return
	}
	if g.caveat == nil {
		g.surveyedDown(node)
		return
	}
	if g.office != nil || !g.led() || g.leader.Node() != node {
		return
	}
	g.heardAt = g.host.now.Add(-missedBeats * g.beat())
	g.electAt = min(g.electAt, g.host.now.Add(reluctance[g.slot.fitness()]))
	g.answerEarly()
}

// keepEarly holds a candidate's latest request for a pre-vote, which cannot be answered yet.
func (g *Group) keepEarly(m *wire.Raft) {
	g.early = slices.DeleteFunc(g.early, func(old *wire.Raft) bool { return old.Route.From.Node() == m.Route.From.Node() })
	g.early = append(g.early, new(*m))
}

func (g *Group) answerEarly() {
	early := g.early
	g.early = nil
	for _, m := range early {
		if !g.dropped() {
			g.receive(m)
		}
	}
}

// awaitTurn schedules a campaign. The voters that may stand go in order, which splits fewer votes than
// random waits do.
func (g *Group) awaitTurn(wait time.Duration, order []wire.ReplicaID, mayStand func(wire.ReplicaID) bool) {
	for _, id := range order {
		if id == g.id {
			break
		}
		if mayStand(id) {
			wait += turn
		}
	}
	g.electAt = g.host.now.Add(wait + reluctance[g.slot.fitness()])
}

func (g *Group) retryLater(doublings int) {
	wait := retryAfter << min(doublings, maxDoublings)
	g.electAt = g.host.now.Add(wait + g.host.jitter(wait) + reluctance[g.slot.fitness()])
}

func (g *Group) termChanged() {
	if g.hard.Vote != 0 {
		g.ballots++
	}
	g.awaitingDisk = true
	g.retryLater(0)
}

// termWasSaved starts the wait for an election's outcome. It grows with each that fails, or
// voters with slow disks would never answer in time.
func (g *Group) termWasSaved() {
	g.awaitingDisk = false
	if g.hard.Vote != 0 {
		g.retryLater(max(g.ballots-1, 0))
	}
}

func (g *Group) mayCampaign() bool {
	return slices.Contains(g.roster.Voters, g.id) && g.caveat.allows(g.hard.Term+1, g.log.last())
}

// leaderless runs when the election timer does.
func (g *Group) leaderless() {
	g.retryLater(0)
	if g.survey == nil && g.host.now >= g.resurveyAt {
		g.beginSurvey(0) // it may have been removed, or be waiting for a log that died with its holder
	}
	if !g.awaitingDisk {
		g.campaign()
	}
}

func (g *Group) campaign() {
	if g.caveat != nil && g.mayCampaign() {
		g.stood, g.withdrawn = true, false
		g.step(&pb.Message{Type: pb.MsgHup.Enum(), From: new(raft.LocalAppendThread)})
	}
}

func (g *Group) fromCandidate(m *wire.Raft) {
	answer := pb.MsgVoteResp
	if pb.MessageType(m.Type) == pb.MsgPreVote {
		if g.led() && m.Route.From != g.leader {
			g.keepEarly(m) // it may only have been the first to learn of the leader's death
			return
		}
		// With this, no replica stands in a term unless a majority has saved the one before.
		// That is how a survey bounds the term of a candidate that it cannot reach.
		g.reachTerm(m.Term - 1)
		answer = pb.MsgPreVoteResp
	}
	switch {
	case g.blank():
	case !g.caveat.allows(m.Term, m.Entry):
		g.sendRaft(g.termSaved, &pb.Message{Type: answer.Enum(), To: new(uint64(m.Route.From)), Term: new(uint64(g.hard.Term)), Reject: new(true)})
	default:
		if order := compareLogs(m.Entry, g.log.last()); m.Term > g.hard.Term && order >= 0 {
			g.giveWay(order > 0 || m.Route.From < g.id)
		}
		g.stepPeer(m)
	}
}

func (g *Group) fromVoter(m *wire.Raft) {
	trial := pb.MessageType(m.Type) == pb.MsgPreVoteResp
	switch {
	case trial && m.Reject && m.Term <= g.hard.Term: // it may refuse an earlier request, and would be counted against this one
	case m.Reject, trial && !g.withdrawn, !trial && m.Ballot == g.ballot:
		g.stepPeer(m)
	}
}

// giveWay keeps this replica from splitting the vote with a candidate that it is about to support.
func (g *Group) giveWay(outranked bool) {
	g.withdrawn = g.withdrawn || outranked
	if !g.gaveWay { // only once, or a candidate that can send but not hear would hold off all the others
		g.gaveWay = true
		g.electAt = max(g.electAt, g.host.now.Add(retryAfter))
	}
}
