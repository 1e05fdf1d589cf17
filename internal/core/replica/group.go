package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	maxAppendBytes = 256 << 10
	maxInflight    = 256  // appends to one follower
	maxUnapplied   = 4096 // entries that a leader may have proposed
	maxHeld        = 4096 // messages that wait for the disk

	// proposal starts every proposed entry, so that an empty one differs from the library's own.
	proposal = 1
)

// Group is this node's replica of one steward.
type Group struct {
	host       *Host
	slot       *slot
	generation unit.Generation
	id         wire.ReplicaID
	raft       *raft.RawNode
	stirred    bool       // the library may have output that has not been absorbed
	ballot     uint64     // random; marks the votes that this run asked for
	answering  *wire.Raft // while the library handles it
	machine    Machine    // nil until the replica has data

	hard     hardState
	log      entryLog
	applied  uint64
	arrivals []arrival   // of the entries that are not yet applied, oldest first
	roster   wire.Roster // as of applied
	role     raft.StateType
	leader   wire.ReplicaID
	former   wire.ReplicaID // whom it had voted for when this run began: as a rule, the last leader

	saving
	election
	survey *survey      // while one is under way
	caveat *caveat      // nil until the first survey is done; the replica takes no part until then
	early  []*wire.Raft // requests for pre-votes that came before then, or since the leader last spoke
	office *leadership  // while the library has this replica as leader
}

func newGroup(s *slot, d *durable) *Group {
	g := &Group{host: s.host, slot: s, generation: d.generation, id: d.id, hard: d.hard, log: d.log, roster: d.snapshot.Roster}
	g.former = d.hard.Vote
	g.ballot, g.unwritten = s.host.Rand.Uint64(), g.log.last().Index
	g.termSaved, g.rosterSaved = s.written, s.written
	g.arrivals = []arrival{{at: s.host.nodeTime()}}
	for _, e := range g.log.entries {
		g.grown += len(e.GetData()) + entryOverhead
	}
	if d.log.base.Index == 0 {
		g.caveat = &caveat{} // a new id has nothing to have forgotten
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        uint64(d.id),
		ElectionTick:              1 << 30, // never: see election.go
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
		panic(err) // the configuration is constant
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
func (g *Group) Term() unit.Term { return g.hard.Term }

// Leader returns the node that leads the group, if this replica has heard from it lately.
func (g *Group) Leader() (unit.NodeID, bool) { return g.leader.Node(), g.led() }

// Voters lists the nodes of the voting members.
func (g *Group) Voters() []unit.NodeID { return nodesOf(g.roster.Voters) }

// Learners lists the nodes of the members that are still catching up.
func (g *Group) Learners() []unit.NodeID { return nodesOf(g.roster.Learners) }

// Propose offers an entry, between Lead and Follow. If it returns true, the entry is applied
// unless Follow comes first. If false, as during a handover, it may be offered again later.
func (g *Group) Propose(entry []byte) bool {
	o := g.office
	// No entry follows a change of members until it is applied. So whoever holds a later entry
	// knows of the change, and a survey can tell whose acks may have counted.
	if o == nil || !o.announced || o.changing || o.unapplied >= maxUnapplied || g.raft.Propose(append([]byte{proposal}, entry...)) != nil {
		return false
	}
	o.unapplied++
	g.stirred = true
	return true
}

// blank tells whether this is a replica that was offered to a leader, and has been sent no data yet.
func (g *Group) blank() bool { return g.machine == nil }

func (g *Group) dropped() bool { return g.slot.group != g }

func (g *Group) route(to wire.ReplicaID) wire.Route {
	return wire.Route{Steward: g.ID(), Generation: g.generation, From: g.id, To: to}
}

func (g *Group) since(t unit.Mono) time.Duration { return g.host.now.Sub(t) }

// step feeds the library and takes in the result, so that the group's fields are always current.
func (g *Group) step(m *pb.Message) {
	_ = g.raft.Step(m) // it refuses only answers from replicas that are no longer members
	g.absorb()
}

func (g *Group) stepPeer(m *wire.Raft) {
	g.answering = m
	g.step(fromWire(m))
	g.answering = nil
}

// reachTerm moves on to a later term, with no leader and no vote cast.
func (g *Group) reachTerm(t unit.Term) {
	if t > g.hard.Term {
		g.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), Term: new(uint64(t))})
	}
}

func (g *Group) receive(m wire.RaftMessage) {
	g.absorb()
	switch m := m.(type) {
	case *wire.Raft:
		if g.caveat != nil && !g.turnAway(m.Route.From, m.Roster) {
			g.receiveRaft(m)
		} else if g.caveat == nil && pb.MessageType(m.Type) == pb.MsgPreVote {
			g.keepEarly(m)
		}
	case *wire.RaftSurvey:
		if !g.blank() && !g.turnAway(m.Route.From, m.Roster) {
			g.answerSurvey(m)
		}
	case *wire.RaftStanding:
		if g.survey != nil && m.Nonce == g.survey.nonce && !g.removedBy(m.Settled) {
			g.surveyed(m)
		}
	case *wire.RaftNotice:
		if !g.removedBy(m.Settled) && m.Gone {
			g.memberGone(m)
		}
	case *wire.RaftOffer:
		g.offered(m.Route.From)
	}
}

func (g *Group) receiveRaft(m *wire.Raft) {
	switch pb.MessageType(m.Type) {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		g.fromLeader(m)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		g.fromFollower(m)
	case pb.MsgPreVote, pb.MsgVote:
		g.fromCandidate(m)
	case pb.MsgTimeoutNow:
		if g.mayCampaign() && g.slot.fitness() != Unfit {
			g.stepPeer(m)
		}
	default:
		g.fromVoter(m)
	}
}

func (g *Group) fromLeader(m *wire.Raft) {
	heartbeat, current := pb.MessageType(m.Type) == pb.MsgHeartbeat, m.Term >= g.hard.Term
	if heartbeat && current && g.forgot(m.Entry) {
		g.slot.discard("it has lost entries that it acknowledged", g.settled())
		return
	}
	if heartbeat || len(g.held) < maxHeld {
		g.stepPeer(m)
	}
	if current && g.leader == m.Route.From {
		g.heardLeader(m.Calm)
		g.early = nil
	}
}

// forgot tells whether the log lacks an entry that the leader knows it once had. The leader would
// never send it again, and the library would panic, or commit whatever is there in its place.
func (g *Group) forgot(acknowledged wire.EntryID) bool {
	own, ok := g.log.id(acknowledged.Index)
	return acknowledged.Index > g.log.last().Index || ok && acknowledged.Term != 0 && own != acknowledged
}

func (g *Group) memberGone(m *wire.RaftNotice) {
	if g.office != nil {
		if p := g.office.peer(m.Route.From); p != nil {
			p.gone = true
			g.office.repairAt = g.host.now
		}
	}
	if g.survey != nil {
		g.surveyedGone(m)
	}
}

// flush does all that is due, and returns when there will be more.
func (g *Group) flush() unit.Mono {
	if g.release(); g.stirred { // a flush follows every request, so it must cost next to nothing
		g.absorb()
	}
	if g.host.now >= g.due() && !g.dropped() {
		g.runTimers()
		g.absorb()
	}
	if g.dropped() {
		return unit.Never
	}
	g.write()
	return g.due()
}

func (g *Group) runTimers() {
	if g.survey != nil {
		g.pursueSurvey()
	}
	switch {
	case g.office != nil:
		g.govern()
	case g.caveat != nil && g.host.now >= g.electAt:
		g.leaderless()
	}
}

func (g *Group) due() unit.Mono {
	due := unit.Never
	switch {
	case g.office != nil:
		due = min(g.office.beatAt, g.office.repairAt, g.office.lateAt())
	case g.caveat != nil && !g.blank():
		due = g.electAt
	}
	if g.survey != nil {
		due = min(due, g.survey.askAt)
	}
	return due
}

// arrival is when the entries from an index on, up to the next arrival, were put in the log.
type arrival struct {
	first uint64
	at    unit.Mono
}

// HeldSince is when the entry being applied reached this replica, or was found on its disk. That
// may be long ago, if there was no leader meanwhile to say that it is committed.
func (g *Group) HeldSince() unit.Mono { return g.arrivals[0].at }
