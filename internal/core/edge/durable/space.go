package durable

import (
	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Only a compaction frees space in the log, and it must write before it frees any. So the edge has its disk hold
// enough ready for one, and lives within what the disk can give: it compacts as soon as the spare space is down to
// what that takes, and holds no more than fits twice. Old events give way before reservations do.

// spaceMargin is for the notes of a base, and for the records that no estimate counts.
const spaceMargin = 192 << 10

// noLimit is more bytes than any disk has.
const noLimit = 1 << 50

// SpaceFor returns what a log of some length has of the disk. What would take it past the size of a copy counts as claimed,
// so the edge compacts for that and refuses new reservations, but does not stall.
func SpaceFor(ask func() disk.Space, p *plan.Plan, self unit.NodeID, length int) disk.Space {
	space := disk.Space{Spare: noLimit}
	if ask != nil {
		space = ask()
	}
	if len(p.Nodes[self].Backups) > 0 {
		space.Claimed = max(space.Claimed, space.Spare-(p.CopySize()-length))
	}
	return space
}

func (l *Frames) MeasureSpace() {
	l.space = SpaceFor(l.DiskSpace, l.Plan, l.Self, l.compaction.logBytes-l.unsynced())
}

// unsynced is how many bytes are on their way to the disk.
func (l *Frames) unsynced() (bytes int) {
	for i := range l.inFlight[l.shipped:] {
		bytes += len(l.inFlight[l.shipped+i].Frame.Data)
	}
	return bytes
}

// padded is how much space to allow for restating so many bytes.
func padded(bytes int) int { return bytes + bytes/4 + spaceMargin }

// baseCost is the most that restating the tables takes.
func (l *Frames) baseCost() int { return l.Records.Worth() + book.PutExcess*l.Records.Book.Live() }

// SpaceWanted is how much the disk is to hold ready. It is enough for the edge to go on, and to grow a little, if the disk then fills.
// Events get none: they never age, so an edge that had once been busy would hold that space for good.
func (l *Frames) SpaceWanted() int { return spaceWanted(l.Records.Owed(), l.compaction.logBytes) }

func spaceWanted(owed, logBytes int) int {
	need := padded(owed)
	return max(need-logBytes, 0) + need*3/2
}

// unwritten is how many bytes of records the disk has yet to count.
func (l *Frames) unwritten() int { return l.Log.Pending() + l.unsynced() }

func (l *Frames) spare() int { return l.space.Spare - l.unwritten() }

// unclaimed is what is spare, less what the node's copies of other logs are likely to need. The edge plans
// by that, but does not stall for it.
func (l *Frames) unclaimed() int { return l.spare() - l.space.Claimed }

// surplus is what the log has of the disk, beyond those claims and what it takes to hold the reservations twice.
func (l *Frames) surplus() int {
	return l.space.Spare - l.space.Claimed + l.compaction.logBytes - l.unsynced() - 2*padded(l.Records.Owed())
}

// eventRoom is how many bytes of events a compaction may restate.
func (l *Frames) eventRoom() int {
	return min(eventsIn(l.surplus()), l.Records.History.Records)
}

// eventsIn is how many bytes of events fit some space. They too are padded, and must fit twice.
func eventsIn(space int) int { return max(space*2/5, 0) }

// FillsDisk reports whether requests that would lengthen a compaction must be refused.
func (l *Frames) FillsDisk() bool { return l.surplus() < 0 || l.downTo(l.Records.Owed()) }

// Crowds reports whether a run of the log would soon fill a disk with so much space. The margin keeps two halves from handing over to and fro.
func (l *Replayed) Crowds(space disk.Space) bool {
	return space.Spare-space.Claimed < l.SpaceWanted()*7/8
}

// CopySizeNeeded is the least copy_size that would not make it so. It is zero for a log that has no copies.
func (l *Frames) CopySizeNeeded() int {
	if len(l.Plan.Nodes[l.Self].Backups) == 0 {
		return 0
	}
	return 2 * padded(l.Records.Owed())
}

// OutgrowsCopies reports whether the disk saves, and copy_size is what the log has filled.
func (l *Frames) OutgrowsCopies() bool { return !l.Stalled() && l.CopySizeNeeded() > l.Plan.CopySize() }

// RoomLeft is how many more bytes the log may come to owe before FillsDisk.
func (l *Frames) RoomLeft() int { return eventsIn(l.surplus()) }

// TakesTombstones reports whether ids that are not live may be released. They get a little more room than reservations.
func (l *Frames) TakesTombstones() bool {
	return l.surplus() > -spaceMargin/2 && !l.downTo(l.Records.Owed())
}

// trimAwaited reports whether a compaction has begun, and has yet to free any space.
func (l *Frames) trimAwaited() bool { return l.compaction.phase != resting || l.trimming() }

// restated is how many bytes a compaction has restated, until its trim has freed the space. Entries that have
// ended meanwhile do not count: they are no longer part of its cost, and their tombstones are still to come.
func (l *Frames) restated() int {
	if !l.trimAwaited() {
		return 0
	}
	live, _ := l.Records.Book.RecordBytes()
	return max(l.compaction.restated-max(l.compaction.mostLive-live, 0), 0)
}

// downTo reports whether no more is spare than what is left of a compaction that takes so many bytes in all.
func (l *Frames) downTo(bytes int) bool {
	return l.spare() < max(bytes-l.restated(), 0)+spaceMargin/2
}

// CompactionFirst reports whether a compaction needs all that is spare, so that even ends must wait for it.
func (l *Frames) CompactionFirst() bool { return l.trimAwaited() && l.downTo(l.baseCost()) }

// OutOfSpace reports whether even renewals must leave what is spare alone. None is kept for a compaction that
// is not going to begin, as on a disk that was too small when the edge came to it.
func (l *Frames) OutOfSpace() bool {
	return l.downTo(l.baseCost()) && (l.trimAwaited() || l.baseFits() && l.compactionGains() || l.downTo(l.Records.OwedToEnds()))
}

// compactionGains reports whether a compaction would free enough to be worth its writes. Just before one
// ceases to fit, very little is enough.
func (l *Frames) compactionGains() bool {
	s, left := &l.compaction, l.Records.Worth()+l.eventRoom()
	gain := s.logBytes - min(left, s.trimmedTo) // The estimate may be high.
	return gain > left/8+spaceMargin/4 || s.logBytes-s.trimmedTo > spaceMargin/4 && l.downTo(l.baseCost())
}

// spaceTight reports whether a compaction must be sparing with what it and the records beside it write.
func (l *Frames) spaceTight() bool {
	return l.unclaimed() < 2*padded(l.Records.Owed()+l.Records.History.Records)
}

// pressed reports whether the log must be compacted at once for the sake of space.
func (l *Frames) pressed() bool {
	short := l.unclaimed() < padded(l.Records.Owed()+l.eventRoom())-l.restated()
	return short && (l.compaction.phase != resting || l.compactionGains())
}

// baseFits reports whether a compaction that began now could end. One that cannot would use up the space that lets reservations end.
func (l *Frames) baseFits() bool { return l.spare() >= l.baseCost()+spaceMargin/4 }

// eventSlice is how many bytes of events may be restated in a slice that has room for so many.
func (l *Frames) eventSlice(room int) int {
	if !l.spaceTight() {
		return room
	}
	left := min(l.eventRoom()-l.compaction.eventBytes, l.spare()-spaceMargin/2)
	return min(room, max(left, compactionSlice))
}

// eventsCut reports whether the compaction must end without the events that it has yet to restate.
func (l *Frames) eventsCut() bool {
	room := l.eventRoom()
	return l.compaction.events > l.Records.History.First && (room < l.Records.History.Records && l.compaction.eventBytes >= room || l.spare() < spaceMargin/2)
}
