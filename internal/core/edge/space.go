package edge

import (
	"math"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
)

// Only a compaction frees space in the log, and it must write before it frees any. So the edge has its disk hold
// enough ready for one. When the disk can give no more, the edge lives within what the log has: it compacts as soon as
// the spare space is down to what that takes, and holds no more than fits twice. Old events give way before reservations do.

// spaceMargin is for the notes of a base, and for the records that no estimate counts.
const spaceMargin = 192 << 10

var diskCrowded = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk is full, and takes no more reservations until some have ended or space is freed"}

// space is what the disk last said of the log.
type space struct {
	disk.Space
	ask func() disk.Space // It is nil for a disk without limit.
}

func (s *space) update() {
	s.Space = disk.Space{Spare: math.MaxInt / 2}
	if s.ask != nil {
		s.Space = s.ask()
	}
}

// padded is how much space to allow for restating so many bytes.
func padded(bytes int) int { return bytes + bytes/4 + spaceMargin }

// owed is how many bytes the edge must be able to write with no help from a trim: the tables, and for each
// live entry the record of its end and its tombstone.
func (e *Edge) owed() int { return e.worth() + 2*book.EndBytes*e.book.Live() }

// spaceWanted is how much the disk is to hold ready. It is enough for the edge to go on, and to grow a little, if the disk then fills.
func (e *Edge) spaceWanted() int {
	need := padded(e.owed() + e.history.records)
	return max(need-e.compaction.logBytes, 0) + need*3/2
}

// unwritten is how many bytes of records the disk has yet to count.
func (e *Edge) unwritten() int { return e.log.Pending() + len(e.unshipped.Frame.Data) }

func (e *Edge) spare() int { return e.space.Spare - e.unwritten() }

// surplus is what the log has of the disk, beyond what it takes to hold the reservations twice.
func (e *Edge) surplus() int {
	return e.space.Spare + e.compaction.logBytes - len(e.unshipped.Frame.Data) - 2*padded(e.owed())
}

// eventRoom is how many bytes of events a compaction may restate.
func (e *Edge) eventRoom() int {
	if !e.space.Full {
		return e.history.records
	}
	return min(max(e.surplus()*2/5, 0), e.history.records) // They too are padded, and must fit twice.
}

// fillsDisk reports whether requests that would lengthen a compaction must be refused.
func (e *Edge) fillsDisk() bool { return e.space.Full && (e.surplus() < 0 || e.outOfSpace()) }

// takesTombstones reports whether ids that are not live may be released. They get a little more room than reservations.
func (e *Edge) takesTombstones() bool {
	return !e.space.Full || e.surplus() > -spaceMargin/2 && !e.outOfSpace()
}

// restated is how many bytes a compaction has restated, until its trim has freed the space.
func (e *Edge) restated() int {
	if e.compaction.phase == resting && !e.unshipped.Frame.Trim {
		return 0
	}
	return e.compaction.restated
}

// outOfSpace reports whether what is spare must be kept for ends and for the compaction.
func (e *Edge) outOfSpace() bool {
	return e.space.Full && e.spare() < max(e.owed()-e.restated(), 0)+spaceMargin/2
}

// pressed reports whether the log must be compacted at once for the sake of space.
func (e *Edge) pressed() bool {
	if !e.space.Full {
		return false
	}
	s, events := &e.compaction, e.eventRoom()
	left := e.worth() + events
	return e.spare() < padded(e.owed()+events)-e.restated() && (s.phase != resting || s.logBytes > left+left/8+spaceMargin/4)
}

// baseFits reports whether a compaction that began now could end. One that cannot would use up the space that lets reservations end.
func (e *Edge) baseFits() bool { return !e.space.Full || e.spare() >= e.owed()+spaceMargin/4 }

// eventSlice is how many bytes of events may be restated in a slice that has room for so many.
func (e *Edge) eventSlice(room int) int {
	if !e.space.Full {
		return room
	}
	return min(room, compactionSlice)
}

// eventsCut reports whether the compaction must end without the events that it has yet to restate.
func (e *Edge) eventsCut() bool {
	room := e.eventRoom()
	return e.space.Full && e.compaction.events > e.history.first && (room < e.history.records && e.compaction.eventBytes >= room || e.spare() < spaceMargin/2)
}
