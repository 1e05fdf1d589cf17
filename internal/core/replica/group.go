package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	maxAppendBytes = 256 << 10
	maxInflight    = 256 // So many appends may be on their way to one follower.
)

// Group is this node's replica of one steward. It routes messages and timers to its parts, each of
// which has one job.
type Group struct {
	host       *Host
	slot       *slot
	generation unit.Generation
	id         wire.ReplicaID
	state      State
	machine    Machine     // Nil while the replica is Blank.
	applied    uint64      // The machine holds the entries up to this index.
	roster     wire.Roster // These are the members as of applied.
	arrivals   arrivals
	savedBy    map[unit.NodeID]uint64 // This process has seen these nodes save committed entries up to these indexes.

	raft      *raft.RawNode
	role      raft.StateType
	leader    wire.ReplicaID
	stirred   bool       // The library may have output that has not been absorbed.
	answering *wire.Raft // The library is handling this message.

	store      store
	election   election
	probe      *probe // Set while Recovering, and at times while Following without a leader.
	rollCall   rollCall
	founding   founding
	leadership *leadership // Set just while Leading.

	bound      bool // Its disk is trusted and nothing speaks against it, or an operator has vouched for it.
	metTwin    bool // It was the only voter, and has met proof of another copy.
	vouchedFor bool // In this process it has taken a new id, or has recovered from members that needed no recovery.

	succeedsUntil unit.Mono // It was handed the leadership, and one stuck sync does not move that on before then.
}

// newGroup returns a Blank replica around what its log holds.
func newGroup(s *slot, d *durable) *Group {
	g := &Group{host: s.host, slot: s, generation: d.generation, id: d.id, roster: d.snapshot.Roster, bound: s.host.Origin == Bound}
	g.store, g.savedBy = newStore(s, d), map[unit.NodeID]uint64{}
	g.election = election{g: g, voteNonce: s.host.Rand.Uint64()}
	g.arrivals.add(0, s.host.nodeTime())
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(d.id),
		ElectionTick:              1 << 30, // The library's timer never fires: see election.go.
		HeartbeatTick:             1,
		Storage:                   storage{g},
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflight,
		MaxInflightBytes:          16 * maxAppendBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newSilent(),
	})
	if err != nil {
		panic(err) // The configuration is constant.
	}
	g.raft = node
	return g
}

// ID is the steward that this is a replica of.
func (g *Group) ID() unit.StewardID { return g.slot.steward }

// Generation is the founding that this replica belongs to.
func (g *Group) Generation() unit.Generation { return g.generation }

// Machine is the replicated state.
func (g *Group) Machine() Machine { return g.machine }

// Term is the latest that this replica knows of.
func (g *Group) Term() unit.Term { return g.store.hard.Term }

// Leader returns the node that leads the group, if this replica has heard from it lately.
func (g *Group) Leader() (unit.NodeID, bool) { return g.leader.Node(), g.election.led() }

// Voters lists the nodes of the voting members.
func (g *Group) Voters() []unit.NodeID { return nodesOf(g.roster.Voters) }

// Learners lists the nodes of the members that are still catching up.
func (g *Group) Learners() []unit.NodeID { return nodesOf(g.roster.Learners) }

// RosterIndex orders the memberships that replicas know of.
func (g *Group) RosterIndex() uint64 { return g.roster.Index }

// HeldSince is when the entry being applied reached this replica, or was found on its disk. That
// may be long ago, if there was no leader meanwhile to say that it is committed.
func (g *Group) HeldSince() unit.Mono { return g.arrivals[0].at }

// Propose offers an entry, between Lead and Follow. If it returns true, the entry is applied
// unless Follow comes first. If false, as during a handover, it may be offered again later.
func (g *Group) Propose(entry []byte) bool { return g.state == Leading && g.leadership.propose(entry) }

func (g *Group) steward() *plan.Steward { return &g.host.plan.Stewards[g.ID()] }

// fitness is the node's, made worse if the leader should rather be in the steward's own region. Seats outrank that.
func (g *Group) fitness() Fitness {
	h, fitness := g.host, g.slot.fitness()
	if home := g.steward().Region; home != "" && len(g.steward().Seats) == 0 && h.node(h.Self).Region != home {
		for _, id := range g.roster.Voters {
			if id != g.election.lastLeader && h.node(id.Node()).Region == home {
				return max(fitness, Busy)
			}
		}
	}
	return fitness
}

func (g *Group) route(to wire.ReplicaID) wire.Route {
	return wire.Route{Steward: g.ID(), Generation: g.generation, From: g.id, To: to}
}

func (g *Group) since(t unit.Mono) time.Duration { return g.host.now.Sub(t) }

func (g *Group) receive(m wire.RaftMessage) {
	g.absorb()
	if g.state == Discarded {
		return
	}
	switch m := m.(type) {
	case *wire.Raft:
		g.receiveRaft(m)
	case *wire.RaftProbe:
		g.receiveProbe(m)
	case *wire.RaftProbeReply:
		g.receiveProbeReply(m)
	case *wire.RaftGone:
		g.receiveGone(m)
	case *wire.RaftTestimony:
		g.receiveTestimony(m)
	case *wire.RaftMembers:
		if g.removedBy(m.Settled) {
			g.slot.discard(removal, m.Settled)
		}
	case *wire.RaftSuperseded:
		if m.Latest > g.incarnation() {
			g.superseded(m.Latest)
		}
	case *wire.RaftOffer:
		if g.state == Leading {
			g.leadership.repairer.offered(m)
		}
	}
}

func (g *Group) receiveProbe(m *wire.RaftProbe) {
	switch from := m.Route.From; {
	case g.state == Blank:
	case g.hasRemoved(from, m.Roster):
		g.tellMembers(from)
	case g.knowsLater(from, m.Incarnation):
		g.tellSuperseded(from)
	case g.contradicted() && m.Recovering:
		g.slot.discard(contradiction, g.settled())
	default:
		g.learnIncarnation(from, m.Incarnation)
		g.answerProbe(m)
	}
}

func (g *Group) receiveProbeReply(m *wire.RaftProbeReply) {
	g.rollCall.hear(m)
	g.host.followTrust(m.DistrustedIn)
	switch from := m.Route.From; {
	case g.probe == nil || m.Nonce != g.probe.nonce:
	case g.removedBy(m.Settled):
		g.slot.discard(removal, m.Settled)
	case g.knowsLater(from, m.Incarnation):
		g.tellSuperseded(from)
	case g.contradicted() && !m.Recovered:
		g.slot.discard(contradiction, g.settled())
	default:
		g.learnIncarnations(from, m.Incarnation, m.Known)
		g.probe.replied(m)
	}
}

func (g *Group) receiveGone(m *wire.RaftGone) {
	switch {
	case g.removedBy(m.Settled):
		g.slot.discard(removal, m.Settled)
	case g.state == Leading:
		g.leadership.memberGone(m)
	case g.probe != nil:
		g.probe.repliedGone(m)
	}
}

func (g *Group) receiveTestimony(m *wire.RaftTestimony) {
	switch {
	case g.removedBy(m.Settled):
		g.slot.discard(removal, m.Settled)
	case g.state == Leading:
		g.leadership.formerVoterTestified(m)
	case g.probe != nil:
		g.host.overtaken = g.host.overtaken || g.overtakenIn(m)
		g.probe.testified(m)
	}
}

func (g *Group) receiveRaft(m *wire.Raft) {
	switch from := m.Route.From; {
	case g.state == Recovering:
		g.election.keepEarly(m)
	case g.hasRemoved(from, m.Roster):
		g.tellMembers(from)
	case g.knowsLater(from, m.Incarnation):
		g.tellSuperseded(from)
	case g.outgrownBy(m):
		g.canvassAfresh()
	default:
		g.learnIncarnations(from, m.Incarnation, m.Known)
		g.routeRaft(m)
	}
}

func (g *Group) routeRaft(m *wire.Raft) {
	switch pb.MessageType(m.Type) {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		g.fromLeader(m)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if g.state != Leading || g.leadership.fromFollower(m) {
			g.stepPeer(m)
		}
	case pb.MsgPreVote, pb.MsgVote:
		g.election.fromCandidate(m)
	case pb.MsgTimeoutNow:
		g.succeedsUntil = g.host.now.Add(minTenure)
		g.election.takeOver(m)
	default:
		g.election.fromVoter(m)
	}
}

func (g *Group) fromLeader(m *wire.Raft) {
	heartbeat, current := pb.MessageType(m.Type) == pb.MsgHeartbeat, m.Term >= g.Term()
	if heartbeat && current && g.store.log.lacks(m.Entry) {
		// The leader would never send the entry again, and the library would panic, or commit whatever is in its place.
		if m.Pair {
			g.reachTerm(m.Term + 1) // The next leader counts on no earlier ack, and the vote floor covers them.
		} else {
			g.slot.discard("it has lost entries that it acknowledged", g.settled())
		}
		return
	}
	piles := pb.MessageType(m.Type) == pb.MsgSnap && !g.store.saved(g.store.installFrame) // A hung disk would keep each in memory.
	if heartbeat || !g.store.backlogged() && !piles {
		g.stepPeer(m)
	}
	if current && g.leader == m.Route.From {
		g.sawSaved(g.leader.Node(), m.Commit)
		g.election.strained = m.Strained
		g.election.heardLeader(m.Calm)
		g.election.early = nil
	}
}

// hungUp stops waiting for a node that seems dead.
func (g *Group) hungUp(node unit.NodeID) {
	switch g.absorb(); g.state {
	case Recovering:
		g.probe.hungUp(node)
	case Following:
		g.election.hungUp(node)
	case Blank, Leading, Discarded:
	}
}

// flush does all that is due, and returns when there will be more.
func (g *Group) flush() unit.Mono {
	g.release()
	if g.stirred { // A flush follows every request, so it must cost next to nothing.
		g.absorb()
	}
	if g.host.now >= g.due() {
		g.runTimers()
		g.absorb()
	}
	if g.store.dirty && g.state != Discarded {
		g.store.write(g.applied, g.snapshot)
	}
	return min(g.due(), g.callRoll())
}

func (g *Group) runTimers() {
	if g.probe != nil {
		g.probe.pursue()
	}
	switch {
	case g.state == Leading:
		g.leadership.runTimers()
	case g.state == Following && g.host.now >= g.election.campaignAt:
		g.election.timeOut()
	}
}

func (g *Group) due() unit.Mono {
	due := unit.Never
	switch g.state {
	case Blank, Discarded:
		return due
	case Leading:
		due = g.leadership.due()
	case Following:
		due = g.election.campaignAt
	case Recovering:
	}
	if g.probe != nil {
		due = min(due, g.probe.askAt)
	}
	return due
}
