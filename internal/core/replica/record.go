package replica

import (
	"errors"
	"fmt"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The first byte of every frame is its format.
const (
	recordFormat   = 1 // The frame is a record.
	earlierFormat  = 2 // The frame is an earlierFrame, which is only read.
	recoveryFormat = 3 // The frame is a record and a recoveryState.
)

var (
	errVersion = errors.New("it was written by another version of the program")
	errDamaged = errors.New("its frames do not fit together")
)

type hardState struct {
	_      struct{} `cbor:",toarray"`
	Term   unit.Term
	Vote   wire.ReplicaID
	Commit uint64
}

// record is a change to a replica's Raft state.
type record struct {
	_          struct{} `cbor:",toarray"`
	Generation unit.Generation
	ID         wire.ReplicaID // Zero in a tombstone.
	Hard       hardState
	Snapshot   *wire.RaftSnapshot // If it is set, nothing earlier counts.
	After      uint64             // Entries replace whatever follows this index.
	Entries    []wire.RaftEntry
}

// recoveryState is what recovery probes have left with a replica, its own and those of other members.
type recoveryState struct {
	_            struct{} `cbor:",toarray"`
	Floor        voteFloor
	Incarnations wire.Incarnations
	Suspicion    suspicion    // It lasts until the replica has recovered.
	HeardOf      wire.EntryID // A probe has shown this entry to be committed, so the floor is never lowered below it.
}

// suspicion is a reason why a recovery probe alone will not do for a log.
type suspicion uint8

const (
	unsuspected  suspicion = iota
	contradicted           // The boot mark has shown it to be old.
	movedHere              // A copy of one that was closed cleanly, or such a copy has run since.
	declared               // An operator has said that the disk was put back. Only a tombstone has this.
	unchosen               // A founder has yet to hear that the Arbiter has chosen its disk. Its incarnation is its bid.
)

// UnmarshalCBOR also reads the flag that earlier releases stored for contradicted.
func (s *suspicion) UnmarshalCBOR(data []byte) error {
	var flag bool
	if wire.Unmarshal(data, &flag) == nil {
		*s = suspicion(one(flag))
		return nil
	}
	return wire.Unmarshal(data, (*uint8)(s))
}

// frame is one frame of a replica's log.
type frame struct {
	_        struct{} `cbor:",toarray"`
	Record   record
	Recovery *recoveryState // Nil if nothing has changed.
}

// earlierFrame is a frame as earlier releases wrote it, without HeardOf.
type earlierFrame struct {
	_        struct{} `cbor:",toarray"`
	Record   record
	Recovery struct {
		_            struct{} `cbor:",toarray"`
		Floor        voteFloor
		Incarnations wire.Incarnations
		Suspicion    suspicion
	}
}

func (f *frame) encode() []byte {
	if f.Recovery == nil {
		return append([]byte{recordFormat}, wire.Marshal(&f.Record)...)
	}
	return append([]byte{recoveryFormat}, wire.Marshal(f)...)
}

func decodeFrame(data []byte) (f frame, err error) {
	switch {
	case len(data) == 0:
		return f, errDamaged
	case data[0] == recordFormat:
		err = wire.Unmarshal(data[1:], &f.Record)
	case data[0] == earlierFormat:
		var old earlierFrame
		err = wire.Unmarshal(data[1:], &old)
		f.Record, f.Recovery = old.Record, &recoveryState{Floor: old.Recovery.Floor, Incarnations: old.Recovery.Incarnations, Suspicion: old.Recovery.Suspicion}
	case data[0] == recoveryFormat:
		err = wire.Unmarshal(data[1:], &f)
	default:
		err = fmt.Errorf("%w (format %d, where this one reads up to %d)", errVersion, data[0], recoveryFormat)
	}
	return f, err
}

// durable is what a log's records add up to.
type durable struct {
	generation unit.Generation
	id         wire.ReplicaID
	hard       hardState
	snapshot   wire.RaftSnapshot
	log        entryLog
	recovery   recoveryState
}

func replay(frames []disk.Frame) (*durable, error) {
	var d *durable
	for _, stored := range frames {
		f, err := decodeFrame(stored.Data)
		if err != nil {
			return nil, err
		}
		r := &f.Record
		if r.Snapshot != nil {
			d = &durable{generation: r.Generation, id: r.ID, snapshot: *r.Snapshot}
			d.log.reset(r.Snapshot.Last)
		}
		if d == nil || d.id != r.ID {
			return nil, errDamaged
		}
		if len(r.Entries) > 0 {
			if r.After < d.log.base.Index || r.After > d.log.last().Index {
				return nil, errDamaged
			}
			d.log.append(fromWireEntries(r.After, r.Entries))
		}
		d.hard = r.Hard
		if f.Recovery != nil {
			d.recovery = *f.Recovery
		}
	}
	if d == nil || d.id != 0 && !d.consistent() {
		return nil, errDamaged
	}
	return d, nil
}

func (d *durable) consistent() bool {
	return validSnapshot(&d.snapshot) && validID(d.id) && d.hard.Term >= d.log.last().Term &&
		d.log.base.Index <= d.hard.Commit && d.hard.Commit <= d.log.last().Index
}
