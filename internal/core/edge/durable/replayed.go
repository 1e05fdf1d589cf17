package durable

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Replayed is a log as a start has it: its image, and the frames that the disk would hold of it.
type Replayed struct {
	*store.Image
	stored
	space func() disk.Space
}

// stored is those frames. A standby lets the oldest go: see Follow.
type stored struct {
	frames     []disk.Frame
	ends       []unit.Mark
	compaction compaction // It has counted every frame.

	stale     int // No stream needs so many of the first frames.
	tailBytes int // The others take so much memory.
	sinceBase int // So many of the last frames are those of an unfinished compaction.
}

// Replay applies the log's next frame.
func (l *Replayed) Replay(f disk.Frame) error {
	err := l.Image.Replay(f)
	l.keep(f)
	return err
}

func (l *Replayed) keep(f disk.Frame) {
	l.compaction.recall(f)
	l.frames, l.ends = append(l.frames, f), append(l.ends, l.State.Lineage.Head())
	l.tailBytes += memoryOf(f)
	if l.sinceBase++; f.Base {
		l.sinceBase = 1
	}
	if l.compaction.unfinished == 0 {
		l.sinceBase = 0
	}
}

// Rewrite returns the job of making frames that replace whatever log the disk has.
// The oldest events give way if the disk is short of space.
func (l *Replayed) Rewrite(emit func(disk.Frame)) work.Job {
	l.stored = stored{}
	w := record.NewWriter(l.Head(), func(f disk.Frame) {
		l.keep(f)
		emit(f)
	})
	h, space := &l.History, l.space()
	kept := int(h.Next - h.First)
	if room := eventsIn(space.Spare - space.Claimed - 2*padded(l.Owed())); room < h.Records {
		kept = kept * room / h.Records
		h.Cut(h.Next - uint64(kept))
	}
	return work.InOrder(
		work.Scanning(l.Book.Restate, func(text []byte, entry book.Entry) { w.Put(text, entry, l.Routes.ByNumber[entry.Route].Names) }),
		work.Scanning(l.Book.ScanDead, func(k book.Key, until unit.Time) { w.Tombstone(k, until, l.Book.BarOf(k)) }),
		l.RewriteOverflow(&w.Encoder),
		work.Count(kept, func(i int) { h.Restate(&w.Encoder, h.Next-1-uint64(i)) }),
		func() bool { w.Finish(); return true },
	)
}

// NewReplayed returns an empty log.
func NewReplayed(has store.Memory, space func() disk.Space) *Replayed {
	return &Replayed{Image: store.NewImage(has), space: space}
}

// Whole is IsWhole for the log's frames.
func (l *Replayed) Whole() bool { return IsWhole(l.frames) }

// IsWhole reports whether frames begin with a base, and have the end of a compaction.
func IsWhole(frames []disk.Frame) bool {
	return len(frames) > 0 && frames[0].Base && slices.ContainsFunc(frames, func(f disk.Frame) bool { return f.Trim })
}
