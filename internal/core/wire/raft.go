package wire

import "headroom/internal/core/unit"

const (
	kindRaft kind = 32 + iota
	kindRaftSurvey
	kindRaftStanding
	kindRaftNotice
	kindRaftInvite
	kindRaftOffer
)

func init() {
	register[Raft]()
	register[RaftSurvey]()
	register[RaftStanding]()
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
	Index    uint64   // of the entry that made it; zero if none is known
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
	Change bool // of membership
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
	Type     uint8 // a raftpb.MessageType
	Term     unit.Term
	Entry    EntryID // in a heartbeat, the last entry that the receiver has acknowledged
	Commit   uint64
	Reject   bool
	Hint     uint64
	Entries  []RaftEntry
	Snapshot *RaftSnapshot
	Roster   uint64 // the Index of the sender's
	Fitness  uint8  // the sender's
	Ballot   uint64 // in a request for a vote and its answer, tells the candidate's runs apart
	Calm     bool   // from a leader: heartbeats come at the slower pace
	Quiet    bool   // a heartbeat that needs no answer
}

// RaftSurvey asks a replica how far it has come.
type RaftSurvey struct {
	_      struct{} `cbor:",toarray"`
	Route  Route
	Nonce  uint64
	Roster uint64    // the Index of the sender's
	Jump   unit.Term // reach this term, and save it, before answering
}

// RaftStanding answers a RaftSurvey.
type RaftStanding struct {
	_       struct{} `cbor:",toarray"`
	Route   Route
	Nonce   uint64
	Term    unit.Term
	Last    EntryID // of its log; zero unless it is a voter
	Led     bool    // it has a live leader
	Settled Settled
	Pending []Roster // what the changes still unapplied in its log lead to
}

// RaftNotice corrects a replica that is out of date about who the members are.
type RaftNotice struct {
	_       struct{} `cbor:",toarray"`
	Route   Route
	Gone    bool    // the replica Route.From no longer exists
	Settled Settled // the most that the sending node knows
}

// RaftInvite asks the node of Route.To for a new replica.
type RaftInvite struct {
	_       struct{} `cbor:",toarray"`
	Route   Route
	Settled Settled
}

// RaftOffer answers a RaftInvite: Route.From is an empty replica, ready to be a learner.
type RaftOffer struct {
	_     struct{} `cbor:",toarray"`
	Route Route
}

// Class implements Message.
func (*Raft) Class() Class { return ClassRaft }
func (*Raft) kind() kind   { return kindRaft }

// Routing implements RaftMessage.
func (m *Raft) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftSurvey) Class() Class { return ClassRaft }
func (*RaftSurvey) kind() kind   { return kindRaftSurvey }

// Routing implements RaftMessage.
func (m *RaftSurvey) Routing() Route { return m.Route }

// Class implements Message.
func (*RaftStanding) Class() Class { return ClassRaft }
func (*RaftStanding) kind() kind   { return kindRaftStanding }

// Routing implements RaftMessage.
func (m *RaftStanding) Routing() Route { return m.Route }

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
