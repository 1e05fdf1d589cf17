package migrate

import (
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// convertReplica returns one record for a whole log. It puts what is committed into the snapshot. Each later entry keeps its
// term and index, and gets data that depends only on the log up to it. So logs that matched still do, wherever each had got to.
func convertReplica(frames []disk.Frame) (*replica.Record, error) {
	r, err := replayReplica(frames, decodeRecord)
	if err != nil {
		return nil, err
	}
	b, err := restore(r.Snapshot.State)
	if err != nil {
		return nil, err
	}
	for ; len(r.Entries) > 0 && r.After < r.Hard.Commit; r.Entries = r.Entries[1:] {
		if _, err := b.replayRaft(r.Entries[0]); err != nil {
			return nil, err
		}
		r.After++
		r.Snapshot.Last = wire.EntryID{Term: r.Entries[0].Term, Index: r.After}
		r.Snapshot.Roster = rosterAfter(r.Snapshot.Roster, r.Entries[0], r.After)
	}
	if len(r.Snapshot.State) > 0 || b.Applied > 0 {
		r.Snapshot.State = b.Snapshot()
	}
	for i := range r.Entries {
		e, err := b.replayRaft(r.Entries[i])
		if err != nil {
			return nil, err
		}
		if e == nil {
			continue
		}
		ops, exact := e.translation()
		if !exact {
			ops = []ledger.Op{{Restate: b.Ledger}}
		}
		r.Entries[i].Data = slices.Concat(r.Entries[i].Data[:1], ledger.Encode(ops))
	}
	const unsuspected, unproven = 0, 5
	if founded := r.After+uint64(len(r.Entries)) == 1; founded && r.ID != 0 && r.Recovery.Suspicion == unsuspected {
		r.Recovery.Suspicion = unproven
	}
	return r, nil
}

// replayRaft returns nil for an entry that is Raft's own. Any other is a byte, and then the ledger's.
func (b books) replayRaft(raft wire.RaftEntry) (*entry, error) {
	if raft.Change || len(raft.Data) == 0 {
		return nil, nil
	}
	e, err := decodeEntry(raft.Data[1:])
	if err == nil {
		b.replay(e)
	}
	return &e, err
}

func rosterAfter(r wire.Roster, e wire.RaftEntry, index uint64) wire.Roster {
	var change pb.ConfChange
	if !e.Change || proto.Unmarshal(e.Data, &change) != nil {
		return r
	}
	id := wire.ReplicaID(change.GetNodeId())
	without := func(ids []wire.ReplicaID) []wire.ReplicaID {
		return slices.DeleteFunc(slices.Clone(ids), func(other wire.ReplicaID) bool { return other == id })
	}
	next := wire.Roster{Index: index, Voters: without(r.Voters), Learners: without(r.Learners)}
	switch change.GetType() {
	case pb.ConfChangeAddLearnerNode:
		next.Learners = append(next.Learners, id)
	case pb.ConfChangeAddNode:
		next.Voters = append(next.Voters, id)
	}
	return next
}

var errMisfit = errors.New("its frames do not fit together")

// replayReplica adds a log's frames up. The ledger's snapshot and entries are still as they were stored.
func replayReplica(frames []disk.Frame, decode func([]byte) (replica.Record, error)) (whole *replica.Record, _ error) {
	for _, f := range frames {
		r, err := decode(f.Data)
		if err != nil {
			return nil, err
		}
		if r.Snapshot != nil {
			whole = &replica.Record{Generation: r.Generation, ID: r.ID, Snapshot: r.Snapshot, After: r.Snapshot.Last.Index, Recovery: new(replica.RecoveryState)}
		}
		switch {
		case whole == nil, whole.ID != r.ID:
			return nil, errMisfit
		case len(r.Entries) == 0:
		case r.After < whole.After, r.After > whole.After+uint64(len(whole.Entries)):
			return nil, errMisfit
		default:
			whole.Entries = append(whole.Entries[:r.After-whole.After], r.Entries...)
		}
		whole.Hard = r.Hard
		if r.Recovery != nil {
			whole.Recovery = r.Recovery
		}
	}
	return whole, nil
}

// The first byte of a replica's frame.
const (
	bareRecord     = 1
	withoutHeardOf = 2
	withRecovery   = 3
)

func decodeRecord(data []byte) (replica.Record, error) {
	if len(data) == 0 {
		return replica.Record{}, errMalformed
	}
	var f struct {
		_        struct{} `cbor:",toarray"`
		Record   raftRecord
		Recovery cbor.RawMessage
	}
	var recovery recoveryState
	var recoveryAs any
	switch data[0] {
	case bareRecord:
		err := cbor.Unmarshal(data[1:], &f.Record)
		return recast[replica.Record](f.Record), err
	case withoutHeardOf:
		recoveryAs = (*earlierRecoveryState)(&recovery)
	case withRecovery:
		recoveryAs = &recovery
	default:
		return replica.Record{}, errMalformed
	}
	err := cbor.Unmarshal(data[1:], &f)
	if err == nil {
		err = cbor.Unmarshal(f.Recovery, recoveryAs)
	}
	r := recast[replica.Record](f.Record)
	r.Recovery = new(recast[replica.RecoveryState](recovery))
	r.Recovery.Owed = r.Recovery.Floor.Log
	return r, err
}

type raftRecord struct {
	_          struct{}        `cbor:",toarray"`
	Generation unit.Generation `pb:"1"`
	ID         uint64          `pb:"2"`
	Hard       hardState       `pb:"3"`
	Snapshot   *raftSnapshot   `pb:"4"`
	After      uint64          `pb:"5"`
	Entries    []raftEntry     `pb:"6"`
}

type hardState struct {
	_      struct{}  `cbor:",toarray"`
	Term   unit.Term `pb:"1"`
	Vote   uint64    `pb:"2"`
	Commit uint64    `pb:"3"`
}

type raftSnapshot struct {
	_      struct{} `cbor:",toarray"`
	Last   entryID  `pb:"1"`
	Roster roster   `pb:"2"`
	State  []byte   `pb:"3"`
}

type roster struct {
	_        struct{} `cbor:",toarray"`
	Index    uint64   `pb:"1"`
	Voters   []uint64 `pb:"2"`
	Learners []uint64 `pb:"3"`
}

type raftEntry struct {
	_      struct{}  `cbor:",toarray"`
	Term   unit.Term `pb:"1"`
	Change bool      `pb:"2"`
	Data   []byte    `pb:"3"`
}

type recoveryState struct {
	_            struct{}             `cbor:",toarray"`
	Floor        voteFloor            `pb:"1"`
	Incarnations []replicaIncarnation `pb:"2"`
	Suspicion    suspicion            `pb:"3"`
	HeardOf      entryID              `pb:"4"`
}

type earlierRecoveryState struct {
	_            struct{} `cbor:",toarray"`
	Floor        voteFloor
	Incarnations []replicaIncarnation
	Suspicion    suspicion
	HeardOf      entryID `cbor:"-"`
}

type voteFloor struct {
	_    struct{}  `cbor:",toarray"`
	Term unit.Term `pb:"1"`
	Log  entryID   `pb:"2"`
}

type replicaIncarnation struct {
	_           struct{} `cbor:",toarray"`
	Replica     uint64   `pb:"1"`
	Incarnation uint64   `pb:"2"`
}

type suspicion uint8

// UnmarshalCBOR also reads the flag that stood for the first suspicion.
func (s *suspicion) UnmarshalCBOR(data []byte) error {
	var flag bool
	if cbor.Unmarshal(data, &flag) != nil {
		return cbor.Unmarshal(data, (*uint8)(s))
	}
	if flag {
		*s = 1
	}
	return nil
}
