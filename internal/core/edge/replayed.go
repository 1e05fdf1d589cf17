package edge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// replayed is a log as a start has it: its image, and the frames that the disk would hold of it.
type replayed struct {
	*image
	frames []disk.Frame
	ends   []unit.Mark
	space  func() disk.Space
}

// Replay implements start.Log.
func (l *replayed) Replay(f disk.Frame) error {
	err := l.replay(f)
	l.frames, l.ends = append(l.frames, f), append(l.ends, l.state.Lineage.Head())
	return err
}

// State implements start.Log.
func (l *replayed) State() *record.State { return l.state }

// Watermark implements start.Log.
func (l *replayed) Watermark() unit.Time { return l.watermark }

// BeginStream implements start.Log.
func (l *replayed) BeginStream(id, sequence uint64) { l.history.beginStream(id, sequence) }

// Rewrite implements start.Log. The oldest events give way if the disk is short of space.
func (l *replayed) Rewrite(emit func(disk.Frame)) work.Job {
	l.frames, l.ends = nil, nil
	w := record.NewWriter(l.head(), func(f disk.Frame) {
		l.frames, l.ends = append(l.frames, f), append(l.ends, l.state.Lineage.Head())
		emit(f)
	})
	h, space := &l.history, l.space()
	kept := int(h.next - h.first)
	if room := eventsIn(space.Spare - space.Claimed - 2*padded(l.owed())); room < h.records {
		kept = kept * room / h.records
	}
	return work.InOrder(
		work.Scanning(l.book.Restate, func(text []byte, entry book.Entry) { w.Put(text, entry, l.routes.byNumber[entry.Route].Names) }),
		work.Scanning(l.book.ScanDead, w.End),
		work.Count(kept, func(i int) { h.restate(&w.Encoder, h.next-1-uint64(i)) }),
		func() bool { w.Finish(); return true },
	)
}

// newReplayed returns an empty log.
func newReplayed(has memory, space func() disk.Space) *replayed {
	return &replayed{image: newImage(has), space: space}
}
