package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Elections keep two invariants beyond Raft's own, and the recovery probe rests on both:
//  1. No replica is a candidate in a term unless a majority has saved the term before. A voter saves
//     that term before it grants a pre-vote, and a grant counts only for the term that it names.
//     The successor in a handover needs none, since a majority saved the term of its leader.
//  2. No replica votes for a candidate below its vote floor.

const (
	heartbeatEvery = 100 * time.Millisecond // A calm group takes twice as long, since heartbeats are most of its work.
	missedBeats    = 3
	stagger        = 50 * time.Millisecond  // This separates one voter's campaign from the next one's.
	moment         = 10 * time.Millisecond  // A message from a member that acts at the same time takes this long.
	retryAfter     = 150 * time.Millisecond // A retry takes one to two times this, doubled for each failed election.
	maxDoublings   = 4
)

// reluctance is how much longer a replica waits before it campaigns, by Fitness.
var reluctance = [...]time.Duration{Fit: 0, Busy: 4 * stagger, Unfit: time.Second}

// election is a replica's view of the leader, and its part in choosing the next one.
type election struct {
	g          *Group
	lastLeader wire.ReplicaID
	calm       bool      // The leader has had little to do lately.
	strained   bool      // Its node has had too much.
	heardAt    unit.Mono // The leader last spoke then.
	campaignAt unit.Mono
	reprobeAt  unit.Mono
	voteNonce  uint64       // Only votes that repeat it are counted.
	early      []*wire.Raft // These requests for pre-votes came while Recovering, or since the leader last spoke.
	vacancy
}

// vacancy is what has happened since the group last had a leader.
type vacancy struct {
	votesCast    int
	campaigned   bool
	gaveWay      bool // The replica has put off its own campaign for another's.
	withdrawn    bool // It has given up its own campaign for a better one that began at the same time.
	awaitingDisk bool // Its term and vote are not saved yet. The timer starts once they are.

	preVotes, votes tally
	handedOver      bool // The library is being told to campaign by a leader that hands over.
}

// tally lists the other voters who support this replica in a term.
type tally struct {
	term unit.Term
	from []wire.ReplicaID
}

func (t *tally) add(term unit.Term, id wire.ReplicaID) {
	if t.term != term {
		*t = tally{term: term}
	}
	t.from = append(without(t.from, id), id)
}

// tempo is how quickly a group notices that its leader has gone, and replaces it.
type tempo struct{ beat, calmBeat, stagger time.Duration }

var (
	onEdges = tempo{heartbeatEvery, 2 * heartbeatEvery, stagger}
	// Steward machines lead few groups and answer no requests, so they can afford more heartbeats, and are seldom late with one.
	onMachines = tempo{heartbeatEvery / 2, heartbeatEvery / 2, 20 * time.Millisecond}
)

func (e *election) tempo() tempo {
	if len(e.g.steward().Seats) > 0 {
		return onMachines
	}
	return onEdges
}

func (e *election) beat() time.Duration {
	if e.calm {
		return e.tempo().calmBeat
	}
	return e.tempo().beat
}

// patience is how long a leader may be silent and still count as live.
func (e *election) patience() time.Duration {
	usual := missedBeats * e.beat()
	return max(usual, missedBeats*onMachines.beat+e.g.host.forbearance(e.strained))
}

// outranks reports whether a rival with as good a log should win: the one with the earlier seat, or else the lower id.
func (e *election) outranks(rival wire.ReplicaID) bool {
	g, st := e.g, e.g.steward()
	return cmp.Or(cmp.Compare(st.Seat(rival.Node()), st.Seat(g.id.Node())), cmp.Compare(rival, g.id)) < 0
}

// inOrder lists the voters in the order in which they campaign.
func (e *election) inOrder() []wire.ReplicaID {
	st, voters := e.g.steward(), e.g.roster.Voters
	if len(st.Seats) == 0 {
		return voters
	}
	return slices.SortedStableFunc(slices.Values(voters), func(a, b wire.ReplicaID) int { return st.Seat(a.Node()) - st.Seat(b.Node()) })
}

// led tells whether the group has a live leader. While it does, no rival is helped.
func (e *election) led() bool {
	return e.g.state == Leading || e.g.leader != 0 && e.g.since(e.heardAt) < e.patience()
}

func (e *election) campaigning() bool { return e.campaigned && !e.withdrawn }

// begin starts the timer of a replica that has just begun to follow. If nobody is known to lead, the first
// voter that can win campaigns at once. That is the last leader if it can be, since its edges call there first.
func (e *election) begin(led bool, canWin func(wire.ReplicaID) bool) {
	g := e.g
	e.awaitingDisk, e.reprobeAt = false, g.host.now.Add(reprobeEvery)
	switch {
	case led:
		e.heardLeader(true)
	case len(g.roster.Voters) == 1:
		e.campaignAt = g.host.now
	default:
		var wait time.Duration
		if g.slot.lastVote == 0 && g.store.log.last().Index > foundingIndex {
			wait = moment // This replica does not know who led last.
		}
		e.schedule(wait, slices.Concat([]wire.ReplicaID{g.slot.lastVote}, without(e.inOrder(), g.slot.lastVote)), canWin)
	}
	e.answerEarly()
}

func (e *election) heardLeader(calm bool) {
	g := e.g
	e.vacancy, e.calm, e.heardAt, e.reprobeAt = vacancy{}, calm, g.host.now, g.host.now.Add(reprobeEvery)
	if g.leader != 0 {
		e.lastLeader = g.leader
	}
	e.schedule(e.patience()+e.tempo().stagger, e.inOrder(), func(id wire.ReplicaID) bool { return id != g.leader })
}

// hungUp takes the hint that a node is dead. If it led, all its followers campaign at once, and give
// way to the best. Should it live after all, those that still hear it ignore the rest.
func (e *election) hungUp(node unit.NodeID) {
	if g := e.g; e.led() && g.leader.Node() == node {
		e.heardAt = g.host.now.Add(-e.patience())
		e.campaignAt = min(e.campaignAt, g.host.now.Add(reluctance[g.fitness()]))
		e.answerEarly()
	}
}

// keepEarly holds a candidate's latest request for a pre-vote, which cannot be answered yet.
func (e *election) keepEarly(m *wire.Raft) {
	if pb.MessageType(m.Type) == pb.MsgPreVote {
		e.early = slices.DeleteFunc(e.early, func(old *wire.Raft) bool { return old.Route.From.Node() == m.Route.From.Node() })
		e.early = append(e.early, new(*m))
	}
}

func (e *election) answerEarly() {
	early := e.early
	e.early = nil
	for _, m := range early {
		e.g.receive(m)
	}
}

// schedule sets the time to campaign. The voters that can win go in order, which splits fewer votes
// than random waits do.
func (e *election) schedule(wait time.Duration, order []wire.ReplicaID, canWin func(wire.ReplicaID) bool) {
	for _, id := range order {
		if id == e.g.id {
			break
		}
		if id != 0 && canWin(id) {
			wait += e.tempo().stagger
		}
	}
	e.campaignAt = e.g.host.now.Add(wait + reluctance[e.g.fitness()])
}

func (e *election) retryLater(doublings int) {
	wait := retryAfter << min(doublings, maxDoublings)
	e.campaignAt = e.g.host.now.Add(wait + e.g.host.jitter(wait) + reluctance[e.g.fitness()])
}

// termChanged runs whenever the library has changed the term or the vote.
func (e *election) termChanged() {
	g := e.g
	if vote := g.store.hard.Vote; vote != 0 {
		e.votesCast++
		invariant.Check(g.state != Recovering && g.Term() > g.store.recovery.Floor.Term, "a replica votes only once it has recovered, and above its floor")
		invariant.Check(vote != g.id || e.handedOver || e.hasPreVotes(), "a replica is a candidate only once a majority has saved the term before")
	}
	e.awaitingDisk = true
	e.retryLater(0)
}

func (e *election) hasPreVotes() bool {
	need := majority(len(e.g.roster.Voters)) - 1
	return need == 0 || e.preVotes.term == e.g.Term() && len(e.preVotes.from) >= need
}

// termSaved starts the wait for an election's outcome. It grows with each that fails, or
// voters with slow disks would never answer in time.
func (e *election) termSaved() {
	e.awaitingDisk = false
	if e.g.store.hard.Vote != 0 {
		e.retryLater(max(e.votesCast-1, 0))
	}
}

func (e *election) mayCampaign() bool {
	g := e.g
	return g.state == Following && slices.Contains(g.roster.Voters, g.id) && g.store.recovery.Floor.allows(g.Term()+1, g.store.log.last())
}

func (e *election) timeOut() {
	g := e.g
	e.retryLater(0)
	if g.probe == nil && g.host.now >= e.reprobeAt {
		g.probe = newProbe(g, 0)
	}
	if !e.awaitingDisk {
		e.campaign()
	}
}

func (e *election) campaign() {
	if e.mayCampaign() {
		e.campaigned, e.withdrawn = true, false
		e.g.stepTimer(pb.MsgHup)
	}
}

// takeOver campaigns at once, at the request of a leader that hands over.
func (e *election) takeOver(m *wire.Raft) {
	if m.Term == e.g.Term() && e.mayCampaign() && e.g.fitness() != Unfit {
		e.handedOver = true
		e.g.stepPeer(m)
		e.handedOver = false
	}
}

func (e *election) fromCandidate(m *wire.Raft) {
	g, answer := e.g, pb.MsgVoteResp
	if pb.MessageType(m.Type) == pb.MsgPreVote {
		if e.led() && m.Route.From != g.leader {
			e.keepEarly(m) // The candidate may only have been the first to learn of the leader's death.
			return
		}
		g.reachTerm(m.Term - 1)
		answer = pb.MsgPreVoteResp
	}
	switch {
	case g.state == Blank:
	case !g.store.recovery.Floor.allows(m.Term, m.Entry):
		g.send(g.store.termFrame, &pb.Message{Type: answer.Enum(), To: new(uint64(m.Route.From)), Term: new(uint64(g.Term())), Reject: new(true)})
	default:
		if order := compareLogs(m.Entry, g.store.log.last()); m.Term > g.Term() && order >= 0 {
			e.giveWay(order > 0 || e.outranks(m.Route.From))
		}
		g.stepPeer(m)
	}
}

// fromVoter passes on only the answers to the request that is now open. The library would count a
// late answer to an earlier one.
func (e *election) fromVoter(m *wire.Raft) {
	g, preVote := e.g, pb.MessageType(m.Type) == pb.MsgPreVoteResp
	switch {
	case m.Reject:
		if preVote && m.Term <= g.Term() {
			return
		}
	case preVote:
		if e.withdrawn || g.role != raft.StatePreCandidate || m.Term != g.Term()+1 {
			return
		}
		e.preVotes.add(m.Term, m.Route.From)
	default:
		if m.VoteNonce != e.voteNonce || m.Term != g.Term() {
			return
		}
		e.votes.add(m.Term, m.Route.From)
	}
	g.stepPeer(m)
}

// discount abandons an election in which a superseded incarnation's vote has been counted.
func (e *election) discount(id wire.ReplicaID) {
	if g := e.g; g.role == raft.StateCandidate && e.votes.term == g.Term() && slices.Contains(e.votes.from, id) {
		e.voteNonce = g.host.Rand.Uint64()
	}
}

// giveWay keeps this replica from splitting the vote with a candidate that it is about to support.
func (e *election) giveWay(outranked bool) {
	e.withdrawn = e.withdrawn || outranked
	if !e.gaveWay { // It does so only once, or a candidate that can send but not hear would hold off all the others.
		e.gaveWay = true
		e.campaignAt = max(e.campaignAt, e.g.host.now.Add(retryAfter))
	}
}
