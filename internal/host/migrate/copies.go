package migrate

import (
	"errors"
	"time"

	"github.com/fxamacker/cbor/v2"

	"headroom/internal/core/backup"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// This file converts the copies of other nodes' logs. A backup may have far less memory than their edges, so it never holds
// a copy or its reservations whole. It replays the copy once for each shard of the ids, straight from the disk.

const (
	shardIDs     = 1 << 17 // A shard has about so many ids, live or ended.
	sampleShards = 64      // One of so many tells how many ids there are.
)

// copy converts as much of a copy as is whole.
func (c *conversion) copy(id disk.LogID, stored *oldLog) error {
	owner, whole := unit.NodeID(id.N), wholeness{}
	if int(owner) < len(c.Plan.Nodes) && c.Plan.Nodes[owner].StewardMachine {
		return nil
	}
	if err := stored.each(whole.take); err != nil || whole.frames == 0 {
		return err
	}
	c.found[id] = evidenceFor(c.Marks[id], whole.digest)
	m, err := c.replayCopy(stored, whole.frames, shard{of: sampleShards})
	if err != nil || m.state.restoring() {
		return err
	}
	end, log := *m.state.head(), backup.Logs(owner)[0]
	w := m.newWriter(end, owner, m.state.Sealed && m.state.Stage == closed, func(f disk.Frame) {
		c.write(log, backup.Stored(recast[unit.Mark](end), f.Trim, f))
	})
	events, shards := m.events(), c.shardsFor((len(m.live)+len(m.dead))*sampleShards)
	for i := range shards {
		part, err := c.replayCopy(stored, whole.frames, shard{i, shards})
		if err := errors.Join(err, c.awaitDisk()); err != nil {
			return err
		}
		part.restateTables(w)
		events = mergeEvents(events, part.events())
	}
	finishWith(w, events, m.next)
	return nil
}

func shardsFor(ids int) uint64 { return uint64(ids/shardIDs + 1) }

// replayCopy replays one shard of a copy's first frames.
func (c *conversion) replayCopy(stored *oldLog, frames int, part shard) (*image, error) {
	return replay(c.Plan, part, func(visit func(disk.Frame) error) error {
		return stored.each(func(f disk.Frame) error {
			if frames--; frames < 0 {
				return nil
			}
			return visit(unwrap(f).Frame)
		})
	})
}

// mergeEvents fills in the events of one more shard. Both lists have the newest first.
func mergeEvents(known, more []event) []event {
	known = known[:min(len(known), len(more))]
	for i := range known {
		if known[i].reservation == nil {
			known[i] = more[i]
		}
	}
	return known
}

// awaitDisk returns once no frame waits in memory.
func (c *conversion) awaitDisk() error {
	for c.unsaved.Load() > 0 && c.store.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	return c.store.Err()
}

// copied is an edge's frame as its backup stored it: behind a format and the mark at which it ends.
type copied struct {
	disk.Frame
	format byte // It is zero if the frame is malformed.
	end    mark
	whole  bool // Format 2 says whether the copy has all of the log up to there.
}

func unwrap(f disk.Frame) copied {
	r := reader{rest: f.Data}
	c := copied{Frame: f, format: r.byte(), end: mark{Incarnation: unit.IncarnationID(r.word()), Run: unit.RunID(r.word()), Pos: unit.Position(r.word())}}
	if c.format == 2 {
		c.whole = r.byte() == 1
	}
	if c.Data = r.rest; r.err != nil {
		return copied{}
	}
	return c
}

// wholeness follows a copy's frames, to find the last at which it had all of its log.
type wholeness struct {
	frames int // So many lead up to that.
	seen   int
	last   copied
	digest uint64 // This is of all that it has seen.
}

func (w *wholeness) take(stored disk.Frame) error {
	f := unwrap(stored)
	w.digest = digestAfter(w.digest, stored)
	switch f.format {
	case 1:
		f.whole = f.Trim || w.last.whole && (!f.Base || continues(f.Data, w.last.end))
	case 2:
	default:
		return errMalformed
	}
	if w.seen, w.last = w.seen+1, f; f.whole {
		w.frames = w.seen
	}
	return nil
}

// continues reports whether a base begins at the very mark at which a copy ended. It leads with the edge's state.
func continues(base []byte, end mark) bool {
	r := reader{rest: base}
	kind, tag, body := r.byte(), r.byte(), r.bytes(r.varint())
	var s state
	if kind != recordNote || tag != noteState || cbor.Unmarshal(body, &s) != nil {
		return false
	}
	return s.holds(end) && s.head().Pos == end.Pos
}
