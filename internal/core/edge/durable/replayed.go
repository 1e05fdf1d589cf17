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

// stored is those frames.
type stored struct {
	contents   disk.Contents
	ends       []unit.Mark // There is one for each frame that is in memory.
	bytes      int         // Those have so many.
	end        unit.Mark
	compaction compaction // It has counted every frame.
}

// ReplayEarlier applies the log's first frames, and leaves them on the disk.
func (l *Replayed) ReplayEarlier(frames disk.Stream) error {
	l.contents.Earlier = frames
	return frames.Each(func(f disk.Frame) error {
		err := l.Image.Replay(f)
		l.count(f)
		return err
	})
}

// Replay applies the log's next frame.
func (l *Replayed) Replay(f disk.Frame) error {
	err := l.Image.Replay(f)
	l.keep(f)
	return err
}

func (l *Replayed) count(f disk.Frame) {
	l.compaction.recall(f)
	l.end = l.State.Lineage.Head()
}

func (l *Replayed) keep(f disk.Frame) {
	l.count(f)
	l.bytes += len(f.Data)
	l.contents.Frames, l.ends = append(l.contents.Frames, f), append(l.ends, l.end)
}

// Rewrite returns the job of making frames that replace whatever log the disk has.
// The oldest events give way if the disk is short of space.
func (l *Replayed) Rewrite(emit func(disk.Frame)) work.Job {
	l.stored = stored{}
	w := record.NewWriter(l.Head(), func(f disk.Frame) {
		l.count(f) // No backup can take it, and the last leaves no compaction unfinished, so nothing reads it again.
		emit(f)
	})
	h, space := &l.History, l.space()
	kept := int(h.Next - h.First)
	if room := eventsIn(space.Spare - space.Claimed - 2*padded(l.Owed())); room < h.Records {
		kept = kept * room / h.Records
	}
	return work.InOrder(
		work.Scanning(l.Book.Restate, func(text []byte, entry book.Entry) { w.Put(text, entry, l.Routes.ByNumber[entry.Route].Names) }),
		work.Scanning(l.Book.ScanDead, w.End),
		work.Count(kept, func(i int) { h.Restate(&w.Encoder, h.Next-1-uint64(i)) }),
		func() bool { w.Finish(); return true },
	)
}

// NewReplayed returns an empty log.
func NewReplayed(has store.Memory, space func() disk.Space) *Replayed {
	return &Replayed{Image: store.NewImage(has), space: space}
}

// Whole reports whether a copy's frames begin with a base, and have the end of a compaction.
func (l *Replayed) Whole() bool {
	frames := l.contents.Frames
	return len(frames) > 0 && frames[0].Base && slices.ContainsFunc(frames, func(f disk.Frame) bool { return f.Trim })
}
