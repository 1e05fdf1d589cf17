package durable

import (
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/unit"
)

const (
	compactionSlice = 32 << 10             // A hurried compaction restates this many bytes at a time.
	compactionRest  = time.Millisecond     // It rests this long for each such slice.
	volumeRest      = 5 * time.Millisecond // It rests this long while it waits for a volume.
	frameSlices     = 8                    // A frame that has waited for a slow disk takes up to so many.
	longestSlice    = 2 << 20              // A caller's frame takes up to so many bytes, if space is tight.
	frameOverhead   = 48
	slackBytes      = 1 << 20 // A log is never compacted for less gain than this.

	// Tombstones and events get only this part of the room. They do not last, so the slower they are
	// restated, the fewer are left to restate. So do live entries where they are few beside the tombstones, as at
	// the top rates: doubling every frame for their sake would hardly shorten the log.
	tombstoneShare = 4
)

// compaction shortens the log by restating the book into it, a slice in each frame, so that no
// request waits for a snapshot. The same frames bring a new backup up to date.
//
// As a rule it causes no sync: a frame that is being written anyway takes as many bytes again as
// it holds. It hurries, in frames of its own, only if something waits for it or the log is far too long.
type compaction struct {
	wanted  bool // A compaction must begin at the next chance, even if one is under way.
	hurried bool
	base    bool // The next frame is the first of a compaction.
	last    bool // The run was closing when this one began. A backup that keeps falling behind must not put the close off again.
	phase   phase
	cursor  uint64
	events  uint64    // The events before this one are still to be restated.
	sliceAt unit.Mono // A hurried compaction takes its next slice then.

	remainder  *store.Remainder // It is set while the compaction of an earlier process is being finished.
	overflowAt int              // The filter of released ids is restated up to this byte.
	restated   int              // This one has restated so many bytes.
	eventBytes int              // So many of them are events.
	mostLive   int              // The live entries were worth so many bytes at most, at any of its slices.

	unfinished int // So many compactions have begun since the last one ended.
	logBytes   int // A restart would read this many bytes.
	baseBytes  int // This many of them follow the latest base.
	trimmedTo  int // The last trim left this many.
}

type phase uint8

const (
	resting phase = iota
	restatingLive
	restatingDead
	restatingRemainder // It stands for the two phases before it.
	restatingOverflow
	restatingEvents
)

// recall counts a frame that an earlier process wrote.
func (s *compaction) recall(f disk.Frame) {
	s.count(f)
	// A backup may have begun at the base of a compaction that was left unfinished.
	s.wanted = (s.wanted || f.Base) && !f.Trim
}

// compactionNeeded reports whether the log or a backup's copy is incomplete until a compaction has ended.
func (l *Frames) compactionNeeded(now unit.Mono) bool {
	return l.compaction.wanted || l.compaction.hurried || l.compaction.base || !l.compaction.last && l.Shipper.NeedsBase(now)
}

func (s *compaction) count(f disk.Frame) {
	if f.Base {
		s.baseBytes, s.unfinished = 0, s.unfinished+1
	}
	s.logBytes += len(f.Data) + frameOverhead
	s.baseBytes += len(f.Data) + frameOverhead
	if f.Trim {
		s.logBytes, s.trimmedTo, s.unfinished = s.baseBytes, s.baseBytes, 0
	}
}

// ownFrameAt is when a compaction that is under way needs a frame, even if nothing else does.
// The backups pace only these frames, so none of them can keep the log from being shortened as it grows.
func (l *Frames) ownFrameAt(now unit.Mono) unit.Mono {
	if s := &l.compaction; s.base || s.hurried && !l.Shipper.Congested(now) && (l.Mirror == nil || !l.Mirror.Congested()) {
		return s.sliceAt
	}
	return unit.Never
}

// planCompaction begins a compaction if one is called for. That can happen only at the start of a frame:
// records ahead of the base would rest on notes that the trim is going to drop.
func (l *Frames) planCompaction(now unit.Mono) {
	s := &l.compaction
	worth, events := l.Records.Worth(), l.Records.History.Records
	l.Shipper.SetRoom(store.LongestLog*worth + events)
	// An unhurried compaction ends with the log at four or five times its worth.
	tooLong := func() bool { return s.logBytes > min(6*worth, l.Records.LogRoom(l.Sums()))+4*events+2*slackBytes }
	hurry := s.wanted || l.Shipper.NeedsTrim() || !l.closing.begun && (l.Mirror != nil && l.Mirror.NeedsTrim() || tooLong() || l.pressed()) // A close waits for whatever is hurried.
	s.hurried = s.phase != resting && (s.hurried || hurry)
	switch {
	case l.Log.Pending() > 0, s.resumed(), !l.baseFits():
		return
	case s.wanted:
	case s.hurried:
		return
	case l.Mirror != nil && !l.closing.begun && l.Mirror.NeedsBase(): // No close waits for a standby that is behind, but the last trim may.
		hurry = true
	case l.trimming():
		return
	case !s.last && l.Shipper.NeedsBase(now):
		hurry = true
	case s.phase != resting, !hurry && (l.closing.begun || s.logBytes < 2*worth+events+slackBytes):
		return
	}
	*s = compaction{base: true, hurried: hurry, last: l.closing.begun, phase: restatingLive, events: l.Records.History.Next, sliceAt: now, unfinished: s.unfinished, logBytes: s.logBytes}
	l.Records.BeginEra()
	if l.eventRoom() < events {
		l.Records.History.Shelve(s.events) // The volume is then ready by the time that it is needed.
	}
}

// advanceCompaction restates a frame's share of the book, and reports whether that was the last.
func (l *Frames) advanceCompaction(now unit.Mono) (done bool) {
	s := &l.compaction
	if !s.hurried || now < l.ownFrameAt(now) {
		return l.restateSlice(l.usualSlice())
	}
	// Only one frame is in flight, so with one slice in each the time of a sync would set the pace.
	due := min(1+now.Sub(s.sliceAt)/compactionRest, frameSlices)
	s.sliceAt = now.Add(compactionRest)
	done = l.restateSlice(max(l.usualSlice(), compactionSlice))
	for room := l.Shipper.Room(now); due > 1 && !done && l.Log.Pending()+compactionSlice <= room; due-- {
		done = l.restateSlice(compactionSlice)
	}
	return done
}

// usualSlice is how many bytes are restated in a frame that is being written anyway.
func (l *Frames) usualSlice() int {
	room := l.Log.Pending() + frameOverhead
	if l.compaction.hurried && l.spaceTight() { // New records must take little of the space that it needs.
		return max(room, min(frameSlices*room, longestSlice))
	}
	if live, dead := l.Records.Book.RecordBytes(); l.compaction.phase != restatingLive || dead > tombstoneShare*live {
		return room / tombstoneShare
	}
	return room
}

// restateSlice restates about so many bytes, and reports whether they were the last.
func (l *Frames) restateSlice(room int) (done bool) {
	s := &l.compaction
	live, dead := l.Records.Book.RecordBytes()
	s.mostLive = max(s.mostLive, live)
	defer func(before int) { s.restated += l.Log.Pending() - before }(l.Log.Pending())
	if s.phase == restatingRemainder {
		if done := l.Records.RestateRemainder(s.remainder, room); !done {
			return false
		}
		s.phase = restatingOverflow
	}
	if s.phase == restatingLive {
		s.cursor = l.Records.Book.Restate(s.cursor, room*l.Records.Book.Live()/(live+1)+1, l.Records.RestateEntry)
		if s.cursor != 0 {
			return false
		}
		s.phase = restatingDead
	}
	if s.phase == restatingDead {
		s.cursor = l.Records.Book.ScanDead(s.cursor, room*l.Records.Book.Dead()/(dead+1)+1, l.Records.RestateTombstone)
		if s.cursor != 0 {
			return false
		}
		s.phase = restatingOverflow
	}
	if s.phase == restatingOverflow {
		if s.overflowAt = l.Records.RestateOverflow(s.overflowAt, room); s.overflowAt != 0 {
			return false
		}
		s.phase = restatingEvents
	}
	if before := l.Log.Pending(); !l.eventsCut() {
		s.events = l.Records.RestateEvents(s.events, l.eventSlice(room))
		s.eventBytes += l.Log.Pending() - before
	}
	// The slice that fills the events' room is the last, since one more frame may bring a caller's large batch.
	if s.events > l.Records.History.First && (!l.eventsCut() || !l.cutEvents()) {
		return false
	}
	s.phase, s.hurried, s.remainder = resting, false, nil
	return true
}

// cutEvents gives up the events that are still to be restated, unless a volume is about to have them. If the disk
// takes none, reservations come first: those events are then in memory alone until it does.
func (l *Frames) cutEvents() (done bool) {
	s, h := &l.compaction, &l.Records.History
	if wait := h.Shelve(s.events); wait {
		s.sliceAt = l.Clock.Mono().Add(volumeRest)
		return false
	}
	if h.Cut(s.events); !h.Shelved(s.events) {
		l.Env.Note("the disk takes no more events, so the oldest will not outlast a restart until it does", "events", s.events-h.First)
	}
	return true
}
