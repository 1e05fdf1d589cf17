package wire

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

const (
	kindRaft kind = 32 + iota
	kindRaftProbe
	kindRaftProbeReply
	kindRaftGone
	kindRaftInvite
	kindRaftOffer
	kindRaftMembers
	kindRaftSuperseded
	kindRaftUnfounded
	kindRaftCanvass
	kindRaftTestimony
)

func init() {
	register[Raft]()
	register[RaftProbe]()
	register[RaftProbeReply]()
	register[RaftMembers]()
	register[RaftSuperseded]()
	register[RaftGone]()
	register[RaftUnfounded]()
	register[RaftCanvass]()
	register[RaftTestimony]()
	register[RaftInvite]()
	register[RaftOffer]()
}

// ReplicaID names one replica for as long as its data lasts: a node in the low bits, and above
// them a number which that node never uses again.
type ReplicaID uint64

const replicaNodeBits = 24

// NewReplicaID joins a node and the low 40 bits of a number.
func NewReplicaID(node unit.NodeID, number uint64) ReplicaID {
	return ReplicaID(number<<replicaNodeBits | uint64(node))
}

// Node is where the replica runs.
func (r ReplicaID) Node() unit.NodeID { return unit.NodeID(r & (1<<replicaNodeBits - 1)) }

// Incarnation tells apart the processes that have run a replica from one disk, or from copies of it.
// A start that cannot prove its disk draws a higher one, and members heed only the highest.
type Incarnation uint64

// Incarnations holds the highest Incarnation that is known of each replica, in no order.
// A replica that is not listed is in its first, which is zero.
type Incarnations []ReplicaIncarnation

// ReplicaIncarnation is one entry of Incarnations.
type ReplicaIncarnation struct {
	Replica     ReplicaID   `pb:"1"`
	Incarnation Incarnation `pb:"2"`
}

// RaftMessage is any message of ClassRaft.
type RaftMessage interface {
	Message
	Routing() Route
}

// Route says which group a message belongs to, and which of its replicas it passes between.
// The receiver checks From against the node that the transport authenticated.
type Route struct {
	Steward    unit.StewardID  `pb:"1"`
	Generation unit.Generation `pb:"2"`
	From       ReplicaID       `pb:"3"`
	To         ReplicaID       `pb:"4"`
}

// Back is the route of an answer.
func (r Route) Back() Route {
	r.From, r.To = r.To, r.From
	return r
}

// Roster is a group's committed membership.
type Roster struct {
	Index    uint64      `pb:"1"` // The entry at this index made the roster. It is zero if none is known.
	Voters   []ReplicaID `pb:"2"`
	Learners []ReplicaID `pb:"3"`
}

// EntryID identifies an entry of a Raft log, and so the whole log up to it.
type EntryID struct {
	Term  unit.Term `pb:"1"`
	Index uint64    `pb:"2"`
}

// Commit is an entry that a steward has committed.
type Commit struct {
	Group Group     `pb:"1"`
	Entry EntryID   `pb:"2"`
	Proof proof.Tag `pb:"3" since:"6"` // It is the steward's, if that has a secret.
}

// Settled is what a replica knows to be committed. It stays true whatever becomes of the replica.
type Settled struct {
	Entry  EntryID `pb:"1"`
	Roster Roster  `pb:"2"`
}

// RaftEntry is a log entry. Its index follows from its place.
type RaftEntry struct {
	Term   unit.Term `pb:"1"`
	Change bool      `pb:"2"` // The entry changes the members.
	Data   []byte    `pb:"3"`
}

// RaftSnapshot stands for a log up to Last.
type RaftSnapshot struct {
	Last   EntryID `pb:"1"`
	Roster Roster  `pb:"2"`
	State  []byte  `pb:"3"`
}

// Raft carries one message of the Raft library.
type Raft struct {
	Route    Route         `pb:"1"`
	Type     uint8         `pb:"2"` // This is a raftpb.MessageType.
	Term     unit.Term     `pb:"3"`
	Entry    EntryID       `pb:"4"` // In a heartbeat, this is the last entry that the receiver has acknowledged.
	Commit   uint64        `pb:"5"`
	Reject   bool          `pb:"6"`
	Hint     uint64        `pb:"7"`
	Entries  []RaftEntry   `pb:"8"`
	Snapshot *RaftSnapshot `pb:"9"`

	Roster      uint64        `pb:"10"` // This is the Index of the sender's roster.
	Fitness     uint8         `pb:"11"` // This is the sender's fitness to lead.
	Sync        time.Duration `pb:"12"` // The slowest of the sender's last few syncs.
	Incarnation Incarnation   `pb:"13"` // This is the sender's own.
	Known       Incarnations  `pb:"14"` // Votes, snapshots and changes of members carry what the sender knows.
	VoteNonce   uint64        `pb:"15"` // A vote repeats its request's nonce, which tells the candidate's processes apart.
	Calm        bool          `pb:"16"` // The leader sends heartbeats at the slower pace.
	Quiet       bool          `pb:"17"` // The heartbeat needs no answer.
	Pair        bool          `pb:"18"` // The heartbeat's sender has only one other voter, and so cannot replace it.
	Strained    bool          `pb:"19"` // The sender's node has lately had more work than it could do, so its next message may be late.
}

// RaftProbe asks a replica how far it has come.
type RaftProbe struct {
	Route       Route       `pb:"1"`
	Incarnation Incarnation `pb:"2"` // This is the sender's own.
	Nonce       uint64      `pb:"3"`
	Roster      uint64      `pb:"4"` // This is the Index of the sender's roster.
	Jump        unit.Term   `pb:"5"` // The receiver must reach this term, and save it, before it answers.
	Recovering  bool        `pb:"6"` // The sender's own log is not proven.
}

// RaftProbeReply answers a RaftProbe.
type RaftProbeReply struct {
	Route       Route        `pb:"1"`
	Incarnation Incarnation  `pb:"2"` // This is the sender's own.
	Known       Incarnations `pb:"3"`
	Nonce       uint64       `pb:"4"`
	Term        unit.Term    `pb:"5"`
	Last        EntryID      `pb:"6"`  // This is the end of the sender's log, or zero unless it is a voter.
	Led         bool         `pb:"7"`  // The sender has a live leader.
	Recovered   bool         `pb:"8"`  // The sender is not itself waiting for the end of a recovery probe. To a prober that is not recovering, it also says that its vote can be counted on.
	Aside       bool         `pb:"9"`  // The sender is set aside, and its log counts as lost.
	Cofounder   bool         `pb:"10"` // The sender knew the prober's incarnation before its own log held any entry.
	Settled     Settled      `pb:"11"`
	Pending     []Roster     `pb:"12"` // The changes that are still unapplied in the sender's log lead to these.

	DistrustedIn plan.Rank `pb:"40" since:"7"` // This is the sender's plan, if that does not trust the prober's disk.
}

// RaftMembers tells a replica that has been removed who the members are.
type RaftMembers struct {
	Route   Route   `pb:"1"`
	Settled Settled `pb:"2"`
}

// RaftSuperseded tells a replica that another process has run it since.
type RaftSuperseded struct {
	Route  Route       `pb:"1"`
	Latest Incarnation `pb:"2"`
}

// RaftGone says that the replica Route.From does not exist.
type RaftGone struct {
	Route   Route   `pb:"1"`
	Settled Settled `pb:"2"` // This is the most that its node knows.
	PutBack bool    `pb:"3"` // An operator has declared that its disk was put back.

	PutBackTo uint64 `pb:"4" since:"7"` // The declared log ended at this index. It is zero if that is not known.
}

// RaftUnfounded is never sent. It keeps its kind, which the released schema has, from being used again.
type RaftUnfounded struct {
	Route Route  `pb:"1"`
	Nonce uint64 `pb:"2"`
}

// RaftCanvass asks the node of Route.To what it knows of the group.
type RaftCanvass struct {
	Route Route  `pb:"1"`
	Nonce uint64 `pb:"2"`
	Bar   Bar    `pb:"3"` // If it has a term, the sender is the only voter, and asks for this promise.
}

// RaftTestimony answers a RaftCanvass.
type RaftTestimony struct {
	Route     Route     `pb:"1"`
	Nonce     uint64    `pb:"2"`
	Settled   Settled   `pb:"3"` // This is the most that the node knows.
	Plan      plan.Rank `pb:"4"`
	PutBack   bool      `pb:"5"` // An operator has declared that the disk of the node's last replica was put back.
	Bar       Bar       `pb:"6"` // It is zero if the node may have come after a canvass.
	BarUnsure bool      `pb:"7"` // A canvass may have set a higher bar while the node was draining.

	Witnessed []Commit `pb:"8" since:"6"` // The node can prove these.
	PutBackTo uint64   `pb:"9" since:"7"` // This is as in RaftGone.
}

// RaftInvite asks the node of Route.To for a new replica.
type RaftInvite struct {
	Route   Route     `pb:"1"`
	Settled Settled   `pb:"2"`
	Plan    plan.Rank `pb:"3" since:"8"` // The leader has this one.
}

// RaftOffer answers a RaftInvite: Route.From is an empty replica, ready to be a learner.
type RaftOffer struct {
	Route   Route `pb:"1"`
	PutBack bool  `pb:"2"` // An operator has declared that the disk of the node's last replica was put back.

	PutBackTo uint64 `pb:"3" since:"7"` // This is as in RaftGone.
}

// Class implements Message.
func (*Raft) Class() Class { return ClassRaft }
func (*Raft) kind() kind   { return kindRaft }

// Routing implements RaftMessage.
func (m *Raft) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftProbe) Class() Class { return ClassRaft }
func (*RaftProbe) kind() kind   { return kindRaftProbe }

// Routing implements RaftMessage.
func (m *RaftProbe) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftProbeReply) Class() Class { return ClassRaft }
func (*RaftProbeReply) kind() kind   { return kindRaftProbeReply }

// Routing implements RaftMessage.
func (m *RaftProbeReply) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftMembers) Class() Class { return ClassRaft }
func (*RaftMembers) kind() kind   { return kindRaftMembers }

// Routing implements RaftMessage.
func (m *RaftMembers) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftSuperseded) Class() Class { return ClassRaft }
func (*RaftSuperseded) kind() kind   { return kindRaftSuperseded }

// Routing implements RaftMessage.
func (m *RaftSuperseded) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftGone) Class() Class { return ClassRaft }
func (*RaftGone) kind() kind   { return kindRaftGone }

// Routing implements RaftMessage.
func (m *RaftGone) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftUnfounded) Class() Class { return ClassRaft }
func (*RaftUnfounded) kind() kind   { return kindRaftUnfounded }

// Routing implements RaftMessage.
func (m *RaftUnfounded) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftCanvass) Class() Class { return ClassRaft }
func (*RaftCanvass) kind() kind   { return kindRaftCanvass }

// Routing implements RaftMessage.
func (m *RaftCanvass) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftTestimony) Class() Class { return ClassRaft }
func (*RaftTestimony) kind() kind   { return kindRaftTestimony }

// Routing implements RaftMessage.
func (m *RaftTestimony) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftInvite) Class() Class { return ClassRaft }
func (*RaftInvite) kind() kind   { return kindRaftInvite }

// Routing implements RaftMessage.
func (m *RaftInvite) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftOffer) Class() Class { return ClassRaft }
func (*RaftOffer) kind() kind   { return kindRaftOffer }

// Routing implements RaftMessage.
func (m *RaftOffer) Routing() Route { return m.Route }
