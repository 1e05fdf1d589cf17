package replica

import (
	"errors"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

var errDamaged = errors.New("its frames do not fit together")

// StoredTypes lists what this package writes to its logs and the boot mark.
func StoredTypes() []any { return []any{new(Record), new(Hosting)} }

// Record is one frame of a replica's log: a change to its state.
type Record struct {
	Generation unit.Generation    `pb:"1"`
	ID         wire.ReplicaID     `pb:"2"` // Zero in a tombstone.
	Hard       HardState          `pb:"3"`
	Snapshot   *wire.RaftSnapshot `pb:"4"` // If it is set, nothing earlier counts.
	After      uint64             `pb:"5"` // Entries replace whatever follows this index.
	Entries    []wire.RaftEntry   `pb:"6"`
	Recovery   *RecoveryState     `pb:"7"` // Nil if nothing has changed.
}

// HardState is what Raft must remember besides the entries.
type HardState struct {
	Term   unit.Term      `pb:"1"`
	Vote   wire.ReplicaID `pb:"2"`
	Commit uint64         `pb:"3"`
}

// RecoveryState is what recovery probes have left with a replica, its own and those of other members.
type RecoveryState struct {
	Floor        VoteFloor         `pb:"1"`
	Incarnations wire.Incarnations `pb:"2"`
	Suspicion    Suspicion         `pb:"3"` // It lasts until the replica has recovered.
	HeardOf      wire.EntryID      `pb:"4"` // A probe has shown this entry to be committed, so the floor is never lowered below it.
	Owed         wire.EntryID      `pb:"5"` // The replica may have acknowledged a log this good, and forgotten it. Trust does not lower the floor below it.

	Overwritten bool `pb:"6" since:"7"` // It is aside only because its files were written over, and no member has recovered without it since.
}

// Suspicion is a reason why a log is not believed, even on a bound disk.
type Suspicion uint8

const (
	unsuspected  Suspicion = iota
	contradicted           // The boot mark has shown it to be old.
	aside                  // It is a copy, a copy of it has run since, or its disk has gone back.
	declared               // An operator has said that the disk was put back. Only a tombstone has this.
	unchosen               // A founder has yet to hear that the Arbiter has chosen its disk. Its incarnation is its bid.
	unproven               // It was founded, started on a disk that was not bound, or heard of a twin, and has not recovered since.
)

// durable is what a log's records add up to.
type durable struct {
	generation unit.Generation
	id         wire.ReplicaID
	hard       HardState
	snapshot   wire.RaftSnapshot
	log        entryLog
	recovery   RecoveryState
}

func replay(frames []disk.Frame) (*durable, error) {
	var d *durable
	for _, stored := range frames {
		var r Record
		if err := codec.Unmarshal(stored.Data, &r); err != nil {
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
		if r.Recovery != nil {
			d.recovery = *r.Recovery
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
