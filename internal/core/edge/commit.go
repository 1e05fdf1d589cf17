package edge

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The notes that the log holds beside the book's own records.
const (
	noteState    byte = iota + 1 // A loggedState leads every base.
	noteRoute                    // A routeNote precedes the route's first use in each run and base.
	noteFrameEnd                 // A position and a watermark end every frame.
	noteClear                    // Every Restored entry is dead until the time that it holds. Formats 1 and 2 wrote it.
	noteDoubt                    // Every entry is Restored from here on.
	noteKeep                     // Every entry is ordinary from here on. Formats 1 and 2 wrote it.
)

// state is what the log says of the edge, beside its reservations and its history.
type state struct {
	Leaders  []lastLeader `cbor:",omitempty"` // They are only a hint.
	Ending   *fenceEnd    `cbor:",omitempty"`
	Forfeits []forfeit    `cbor:",omitempty"`
	Plan     plan.Rank    `cbor:",omitzero"` // The newest that the log was written under. The log can outlast the disk that held that plan.

	Witnessed witnesses `cbor:",omitempty"`
	Newcomer  bool      `cbor:",omitempty"` // The log began empty, and no run of it has been checked in by all of its stewards.

	// Unmet lists the stewards that the plan had when that ended, and that did not check the edge in. It has asked nobody for their bars.
	Unmet []wire.Group `cbor:",omitempty"`

	// Missed lists the stewards that may have canvassed without this node while it was draining, and about which it has not asked since.
	Missed []wire.Group `cbor:",omitempty"`

	// CommonEvents is commonEnd as the run found it. It counts only until the run is confirmed.
	CommonEvents uint64 `cbor:",omitempty"`
}

type loggedState struct {
	recovery.Record
	state
}

// Saved takes the news that more frames are synced.
func (e *Edge) Saved(frames int) {
	e.synced = e.inFlight[frames-1]
	e.inFlight = slices.Delete(e.inFlight, 0, frames)
	e.space.update()
	e.log.Saved(frames)
	e.ship()
	e.quota.saved()
}

// ship passes the last frame written to the backups.
func (e *Edge) ship() {
	if e.unshipped.End != (unit.Mark{}) {
		e.shipper.Append(e.unshipped)
		e.unshipped = wire.Part{}
	}
}

// commit writes the next frame if there is anything to write. One frame is in flight at a time,
// except while the run closes, when the backups must not have to wait for the disk.
func (e *Edge) commit(now unit.Mono) unit.Mono {
	if e.logStalled() {
		e.log.Abandon(&commitlog.NotSaving)
	}
	wake := e.log.Watch(now)
	if e.log.Busy() && !e.closing.begun {
		return wake
	}
	e.planCompaction(now)
	e.shipper.Hurry(e.compaction.hurried)
	refills := e.closing.begun && e.compactionNeeded(now)
	if e.closing.begun {
		at := e.sealAt(now)
		if now >= at {
			e.seal(now)
			return now
		}
		if wake = min(wake, at); e.log.Busy() && !refills {
			return wake
		}
	}
	if due := min(e.ownFrameAt(now), e.witnessFrameAt()); !e.log.Due() && now < due {
		return min(wake, due)
	}
	if at := e.gatherUntil(); now < at {
		return min(wake, at)
	}
	e.wroteAt = now
	if e.writeFrame(now, e.compaction.phase != resting); refills {
		e.ship()
	}
	e.planCompaction(now)
	if e.closing.begun {
		return now
	}
	return e.log.Watch(now)
}

func (e *Edge) writeFrame(now unit.Mono, compacting bool) {
	e.ship() // A closing run's last frame may not be saved yet.
	base := e.compaction.base
	e.compaction.base = false
	trim := compacting && e.advanceCompaction(now)

	e.logWitnesses()
	e.recovery.Reach(e.log.Next())
	head := e.recovery.Head()
	e.watermark = e.clock.Now()
	e.log.Append(appendFrameEnd(e.log.Spare(), head.Pos, e.watermark))
	e.markPosition(head)
	e.log.Reserve(e.spaceWanted())
	f := e.log.Write(now, base, trim)
	e.compaction.count(f)
	e.inFlight, e.unshipped = append(e.inFlight, head), wire.Part{End: head, Frame: f}
}

// markPosition notes in the boot mark how far a run that can admit has got. A later start of
// this boot then believes a log from elsewhere only if it reaches that far.
func (e *Edge) markPosition(head unit.Mark) {
	if e.recovery.CanAdmit() {
		e.recoverer.copies.marked = head
		e.env.Remember(tipLog, wire.Marshal(head))
	}
}

func appendFrameEnd(buf []byte, pos unit.Position, watermark unit.Time) []byte {
	var body [16]byte
	binary.LittleEndian.PutUint64(body[:], uint64(pos))
	binary.LittleEndian.PutUint64(body[8:], uint64(watermark))
	return book.AppendNote(buf, noteFrameEnd, body[:])
}

// replayNote applies a note that is not about reservations.
func (m *image) replayNote(tag byte, body []byte) error {
	switch {
	case tag == noteState:
		return m.replayState(body)
	case tag == noteWitness:
		return m.state.Witnessed.replayNote(body)
	case tag == noteFrameEnd && len(body) == 16 && m.replayed != nil:
		m.replayed.Lineage.Reach(unit.Position(binary.LittleEndian.Uint64(body)))
		m.watermark = max(m.watermark, unit.Time(binary.LittleEndian.Uint64(body[8:])))
		return nil
	}
	return fmt.Errorf("note %d is unknown or malformed", tag)
}

func (m *image) replayState(body []byte) error {
	var s loggedState
	if err := wire.Unmarshal(body, &s); err != nil {
		return err
	}
	if err := s.Check(); err != nil {
		return err
	}
	if m.replayed != nil {
		was, is := m.replayed.Lineage.Head(), s.Lineage.Head()
		m.whole = m.whole && s.Lineage.Continues(was)
		if s.Format == 1 && was.Incarnation != is.Incarnation { // Format 1 has no noteDoubt.
			m.markRestored()
		}
	}
	m.replayed, m.state = &s.Record, s.state
	return nil
}

// nextStamp is the stamp of a change in the frame that is being replayed.
func (m *image) nextStamp() lineage.Stamp {
	if m.replayed == nil {
		return 0 // The replay fails at the end of the frame.
	}
	return m.replayed.Lineage.Next()
}

// stamped gives a stamp to an entry whose record has none. That is exact for an event. Formats 1 and 2 restate
// entries without stamps too, and those get the latest that they can have had.
func (m *image) stamped(e book.Entry) book.Entry {
	switch {
	case e.Stamp != 0, m.replayed == nil:
	case e.Restored:
		e.Stamp = lineage.StampAt(m.replayed.Basis)
	default:
		e.Stamp = m.nextStamp()
	}
	return e
}

// gatherUntil is how long the records of sliced work may wait for a request's frame. With a sync for each slice
// the disk would never rest, and every admit would wait for the end of one before its own.
func (e *Edge) gatherUntil() unit.Mono {
	const longest, largest = 5 * time.Millisecond, 64 << 10
	if !e.pacer.Behind() || e.AnswersWait() || e.closing.begun || e.compaction.hurried || e.log.Pending() > largest {
		return 0
	}
	return e.wroteAt.Add(longest)
}
