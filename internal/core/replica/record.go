package replica

import (
	"errors"
	"fmt"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// formatVersion is the first byte of every frame.
const formatVersion = 1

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

// record is one frame of a replica's log.
type record struct {
	_          struct{} `cbor:",toarray"`
	Generation unit.Generation
	ID         wire.ReplicaID // zero in a tombstone
	Hard       hardState
	Snapshot   *wire.RaftSnapshot // if set, nothing earlier counts
	After      uint64             // Entries replace whatever follows this index
	Entries    []wire.RaftEntry
}

func (r *record) encode() []byte { return append([]byte{formatVersion}, wire.Marshal(r)...) }

// durable is what a log's records add up to.
type durable struct {
	generation unit.Generation
	id         wire.ReplicaID
	hard       hardState
	snapshot   wire.RaftSnapshot
	log        entryLog
}

func replay(frames []disk.Frame) (*durable, error) {
	var d *durable
	for _, f := range frames {
		if len(f.Data) == 0 {
			return nil, errDamaged
		}
		if f.Data[0] != formatVersion {
			return nil, fmt.Errorf("%w (format %d, where this one reads %d)", errVersion, f.Data[0], formatVersion)
		}
		var r record
		if err := wire.Unmarshal(f.Data[1:], &r); err != nil {
			return nil, err
		}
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
