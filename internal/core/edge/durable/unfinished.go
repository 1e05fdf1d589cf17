package durable

import (
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/unit"
)

// A start that finds a compaction unfinished usually begins another, which is quick and serves any backup. But what the
// first restated stays in the log until one ends, so a loop of crashes would make the log ever longer. A start that
// cannot afford that finishes the old compaction instead, and no other begins until it has.

// resumeCompaction goes on with the compaction that the replayed frames leave unfinished, if that is called for.
func (l *Frames) resumeCompaction(frames []disk.Frame, now unit.Mono) {
	s := &l.compaction
	if s.unfinished == 0 || s.unfinished == 1 && l.space.Spare >= padded(l.Records.Owed()+l.Records.History.Records) {
		return
	}
	stated := l.sinceBase(frames)
	if stated == nil {
		return
	}
	s.phase, s.hurried, s.sliceAt, s.events = restatingRemainder, true, now, stated.History.First
	at, left := stated.OverflowReplayed()
	s.overflowAt, s.restated, s.eventBytes = at, stated.Worth()-left+stated.History.Records, stated.History.Records
	s.remainder = l.Records.LackedBy(stated)
	s.wanted = false
}

// sinceBase replays what a trim would leave of a log. It returns nil if that could not be read by itself.
func (l *Frames) sinceBase(frames []disk.Frame) *store.Image {
	m := store.NewImage(l.Records.Memory)
	base := len(frames) - 1
	for !frames[base].Base {
		base--
	}
	if slices.ContainsFunc(frames[base:], func(f disk.Frame) bool { return m.Replay(f) != nil }) {
		return nil
	}
	return m
}

// resumed reports whether a compaction of an earlier process is being finished.
func (s *compaction) resumed() bool { return s.remainder != nil }
