package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
)

// Only a compaction frees space in the log, and it must write before it frees any. So the edge has its disk hold
// enough ready for one, and lives within what the disk can give: it compacts as soon as the spare space is down to
// what that takes, and holds no more than fits twice. Old events give way before reservations do.

// spaceMargin is for the notes of a base, and for the records that no estimate counts.
const spaceMargin = 192 << 10

// noLimit is more bytes than any disk has.
const noLimit = 1 << 50

var diskCrowded = call.Answer{Outcome: call.Unavailable, Cause: "the edge's disk is full, or its log has reached copy_size; it takes no more reservations until some have ended or space is freed"}

// spaceFor returns what a log of some length has of the disk. What would take it past the size of a copy counts as claimed,
// so the edge compacts for that and refuses new reservations, but does not stall.
func (s *site) spaceFor(p *plan.Plan, length int) disk.Space {
	space := disk.Space{Spare: noLimit}
	if s.diskSpace != nil {
		space = s.diskSpace()
	}
	if len(p.Nodes[s.self].Backups) > 0 {
		space.Claimed = max(space.Claimed, space.Spare-(p.CopySize()-length))
	}
	return space
}

func (e *Edge) measureSpace() { e.space = e.spaceFor(e.plan, e.compaction.logBytes-e.unsynced()) }

// unsynced is how many bytes are on their way to the disk.
func (e *Edge) unsynced() (bytes int) {
	for i := range e.inFlight[e.shipped:] {
		bytes += len(e.inFlight[e.shipped+i].Frame.Data)
	}
	return bytes
}

// padded is how much space to allow for restating so many bytes.
func padded(bytes int) int { return bytes + bytes/4 + spaceMargin }

// owedToEnds is how many bytes it takes to end every live entry, and to restate its tombstone.
func (m *image) owedToEnds() int { return 2 * book.EndBytes * m.book.Live() }

// owed is how many bytes let the edge compact with no help from a trim, and keep no end waiting meanwhile.
func (m *image) owed() int { return m.worth() + m.owedToEnds() }

// baseCost is the most that restating the tables takes.
func (e *Edge) baseCost() int { return e.worth() + book.PutExcess*e.book.Live() }

// spaceWanted is how much the disk is to hold ready. It is enough for the edge to go on, and to grow a little, if the disk then fills.
// Events get none: they never age, so an edge that had once been busy would hold that space for good.
func (e *Edge) spaceWanted() int {
	need := padded(e.owed())
	return max(need-e.compaction.logBytes, 0) + need*3/2
}

// unwritten is how many bytes of records the disk has yet to count.
func (e *Edge) unwritten() int { return e.log.Pending() + e.unsynced() }

func (e *Edge) spare() int { return e.space.Spare - e.unwritten() }

// unclaimed is what is spare, less what the node's copies of other logs are likely to need. The edge plans
// by that, but does not stall for it.
func (e *Edge) unclaimed() int { return e.spare() - e.space.Claimed }

// surplus is what the log has of the disk, beyond those claims and what it takes to hold the reservations twice.
func (e *Edge) surplus() int {
	return e.space.Spare - e.space.Claimed + e.compaction.logBytes - e.unsynced() - 2*padded(e.owed())
}

// eventRoom is how many bytes of events a compaction may restate.
func (e *Edge) eventRoom() int {
	return min(eventsIn(e.surplus()), e.history.records)
}

// eventsIn is how many bytes of events fit some space. They too are padded, and must fit twice.
func eventsIn(space int) int { return max(space*2/5, 0) }

// fillsDisk reports whether requests that would lengthen a compaction must be refused.
func (e *Edge) fillsDisk() bool { return e.surplus() < 0 || e.downTo(e.owed()) }

// takesTombstones reports whether ids that are not live may be released. They get a little more room than reservations.
func (e *Edge) takesTombstones() bool { return e.surplus() > -spaceMargin/2 && !e.downTo(e.owed()) }

// trimAwaited reports whether a compaction has begun, and has yet to free any space.
func (e *Edge) trimAwaited() bool { return e.compaction.phase != resting || e.trimming() }

// restated is how many bytes a compaction has restated, until its trim has freed the space. Entries that have
// ended meanwhile do not count: they are no longer part of its cost, and their tombstones are still to come.
func (e *Edge) restated() int {
	if !e.trimAwaited() {
		return 0
	}
	live, _ := e.book.RecordBytes()
	return max(e.compaction.restated-max(e.compaction.mostLive-live, 0), 0)
}

// downTo reports whether no more is spare than what is left of a compaction that takes so many bytes in all.
func (e *Edge) downTo(bytes int) bool { return e.spare() < max(bytes-e.restated(), 0)+spaceMargin/2 }

// compactionFirst reports whether a compaction needs all that is spare, so that even ends must wait for it.
func (e *Edge) compactionFirst() bool { return e.trimAwaited() && e.downTo(e.baseCost()) }

// outOfSpace reports whether even renewals must leave what is spare alone. None is kept for a compaction that
// is not going to begin, as on a disk that was too small when the edge came to it.
func (e *Edge) outOfSpace() bool {
	return e.downTo(e.baseCost()) && (e.trimAwaited() || e.baseFits() && e.compactionGains() || e.downTo(e.owedToEnds()))
}

// compactionGains reports whether a compaction would free enough to be worth its writes. Just before one
// ceases to fit, very little is enough.
func (e *Edge) compactionGains() bool {
	s, left := &e.compaction, e.worth()+e.eventRoom()
	gain := s.logBytes - min(left, s.trimmedTo) // The estimate may be high.
	return gain > left/8+spaceMargin/4 || s.logBytes-s.trimmedTo > spaceMargin/4 && e.downTo(e.baseCost())
}

// spaceTight reports whether a compaction must be sparing with what it and the records beside it write.
func (e *Edge) spaceTight() bool {
	return e.unclaimed() < 2*padded(e.owed()+e.history.records)
}

// pressed reports whether the log must be compacted at once for the sake of space.
func (e *Edge) pressed() bool {
	short := e.unclaimed() < padded(e.owed()+e.eventRoom())-e.restated()
	return short && (e.compaction.phase != resting || e.compactionGains())
}

// baseFits reports whether a compaction that began now could end. One that cannot would use up the space that lets reservations end.
func (e *Edge) baseFits() bool { return e.spare() >= e.baseCost()+spaceMargin/4 }

// eventSlice is how many bytes of events may be restated in a slice that has room for so many.
func (e *Edge) eventSlice(room int) int {
	if !e.spaceTight() {
		return room
	}
	left := min(e.eventRoom()-e.compaction.eventBytes, e.spare()-spaceMargin/2)
	return min(room, max(left, compactionSlice))
}

// eventsCut reports whether the compaction must end without the events that it has yet to restate.
func (e *Edge) eventsCut() bool {
	room := e.eventRoom()
	return e.compaction.events > e.history.first && (room < e.history.records && e.compaction.eventBytes >= room || e.spare() < spaceMargin/2)
}
