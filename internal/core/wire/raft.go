package wire

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	kindRaft kind = 32 + iota
	kindRaftProbe
	kindRaftProbeReply
	kindRaftNotice
	kindRaftInvite
	kindRaftOffer
)

func init() {
	register[Raft]()
	register[RaftProbe]()
	register[RaftProbeReply]()
	register[RaftNotice]()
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
	_           struct{} `cbor:",toarray"`
	Replica     ReplicaID
	Incarnation Incarnation
}

// RaftMessage is any message of ClassRaft.
type RaftMessage interface {
	Message
	Routing() Route
}

// Route says which group a message belongs to, and which of its replicas it passes between.
// The receiver checks From against the node that the transport authenticated.
type Route struct {
	_          struct{} `cbor:",toarray"`
	Steward    unit.StewardID
	Generation unit.Generation
	From, To   ReplicaID
}

// Roster is a group's committed membership.
type Roster struct {
	_        struct{} `cbor:",toarray"`
	Index    uint64   // The entry at this index made the roster. It is zero if none is known.
	Voters   []ReplicaID
	Learners []ReplicaID
}

// EntryID identifies an entry of a Raft log, and so the whole log up to it.
type EntryID struct {
	_     struct{} `cbor:",toarray"`
	Term  unit.Term
	Index uint64
}

// Settled is what a replica knows to be committed. It stays true whatever becomes of the replica.
type Settled struct {
	_      struct{} `cbor:",toarray"`
	Entry  EntryID
	Roster Roster
}

// RaftEntry is a log entry. Its index follows from its place.
type RaftEntry struct {
	_      struct{} `cbor:",toarray"`
	Term   unit.Term
	Change bool // The entry changes the members.
	Data   []byte
}

// RaftSnapshot stands for a log up to Last.
type RaftSnapshot struct {
	_      struct{} `cbor:",toarray"`
	Last   EntryID
	Roster Roster
	State  []byte
}

// Raft carries one message of the Raft library.
type Raft struct {
	_        struct{} `cbor:",toarray"`
	Route    Route
	Type     uint8 // This is a raftpb.MessageType.
	Term     unit.Term
	Entry    EntryID // In a heartbeat, this is the last entry that the receiver has acknowledged.
	Commit   uint64
	Reject   bool
	Hint     uint64
	Entries  []RaftEntry
	Snapshot *RaftSnapshot

	Roster      uint64        // This is the Index of the sender's roster.
	Fitness     uint8         // This is the sender's fitness to lead.
	Sync        time.Duration // The slowest of the sender's last few syncs.
	Incarnation Incarnation   // This is the sender's own.
	Known       Incarnations  // Votes, snapshots and changes of members carry what the sender knows.
	VoteNonce   uint64        // A vote repeats its request's nonce, which tells the candidate's processes apart.
	Calm        bool          // The leader sends heartbeats at the slower pace.
	Quiet       bool          // The heartbeat needs no answer.
	Pair        bool          // The heartbeat's sender has only one other voter, and so cannot replace it.
}

// RaftProbe asks a replica how far it has come. One whose Route.To has the number zero asks a node
// what it knows of the group, and is answered by a RaftNotice.
type RaftProbe struct {
	_           struct{} `cbor:",toarray"`
	Route       Route
	Incarnation Incarnation // This is the sender's own.
	Nonce       uint64
	Roster      uint64    // This is the Index of the sender's roster.
	Jump        unit.Term // The receiver must reach this term, and save it, before it answers.
	Recovering  bool      // The sender's own log is not proven.
	Bar         unit.Term // The sender is the only voter, and asks the node to heed no leader of an earlier term.
}

// RaftProbeReply answers a RaftProbe.
type RaftProbeReply struct {
	_           struct{} `cbor:",toarray"`
	Route       Route
	Incarnation Incarnation // This is the sender's own.
	Known       Incarnations
	Nonce       uint64
	Term        unit.Term
	Last        EntryID // This is the end of the sender's log, or zero unless it is a voter.
	Led         bool    // The sender has a live leader.
	Recovered   bool    // The sender is not itself waiting for the end of a recovery probe. To a prober that is not recovering, it also says that its vote can be counted on.
	Moved       bool    // The sender is on trial after a move, and its log counts as lost.
	Cofounder   bool    // The sender knew the prober's incarnation before its own log held any entry.
	Settled     Settled
	Pending     []Roster // The changes that are still unapplied in the sender's log lead to these.
}

// RaftNotice corrects a replica that is out of date about who the members are.
type RaftNotice struct {
	_       struct{} `cbor:",toarray"`
	Route   Route
	Gone    bool        // The replica Route.From no longer exists.
	Settled Settled     // This is the most that the sending node knows.
	Nonce   uint64      // This is the nonce of the RaftProbe that the notice answers, if any.
	Latest  Incarnation // This is the highest that the sender knows of the replica Route.To.
	Plan    plan.Rank   // With Gone, this is the sending node's.
	PutBack bool        // With Gone, an operator has declared that the replica's disk was put back.
	Bar     Bar         // With Gone, this is the sending node's.
}

// RaftInvite asks the node of Route.To for a new replica.
type RaftInvite struct {
	_       struct{} `cbor:",toarray"`
	Route   Route
	Settled Settled
}

// RaftOffer answers a RaftInvite: Route.From is an empty replica, ready to be a learner.
type RaftOffer struct {
	_       struct{} `cbor:",toarray"`
	Route   Route
	PutBack bool // An operator has declared that the disk of the node's last replica was put back.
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
func (*RaftNotice) Class() Class { return ClassRaft }
func (*RaftNotice) kind() kind   { return kindRaftNotice }

// Routing implements RaftMessage.
func (m *RaftNotice) Routing() Route { return m.Route }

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
