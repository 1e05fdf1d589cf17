package record

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

const wholeFrameBytes = 256 << 10

// Writer makes the frames of a whole log. Written after another log, they replace it once the last is synced,
// and count for nothing until then.
type Writer struct {
	Encoder
	frames    frames
	end       unit.Position
	watermark unit.Time
}

// NewWriter begins a log that will end at the head of its state's lineage.
func NewWriter(h *Head, emit func(disk.Frame)) *Writer {
	w := &Writer{frames: frames{emit: emit}, end: h.State.Lineage.Head().Pos, watermark: h.Watermark}
	w.frames.begin(true)
	w.Encoder = NewEncoder(&w.frames)
	w.BeginEra(h)
	return w
}

// Finish emits the last frame.
func (w *Writer) Finish() {
	w.EndFrame(w.end, w.watermark)
	w.frames.next.Trim = true
	w.frames.emit(w.frames.next)
}

// frames is a Buffer that cuts records into frames.
type frames struct {
	emit func(disk.Frame)
	next disk.Frame
}

func (f *frames) begin(base bool) {
	f.next = disk.Frame{Base: base, Data: book.AppendNote(nil, NoteWhole, nil)}
}

func (f *frames) Spare() []byte { return f.next.Data[len(f.next.Data):] }

func (f *frames) Append(records []byte) {
	if len(f.next.Data) >= wholeFrameBytes {
		f.next.Data = slices.Clip(f.next.Data)
		f.emit(f.next)
		f.begin(false)
	}
	f.next.Data = append(f.next.Data, records...)
}

func fromWriter(f disk.Frame) bool {
	tag, _ := book.FirstNote(f.Data)
	return tag == NoteWhole
}

// Shippable reports whether a frame has a position of its own, so that a copy can go on with it.
func Shippable(f disk.Frame) bool {
	tag, _ := book.FirstNote(f.Data)
	return tag != NoteWhole && tag != NoteRefutation && tag != NoteInPlace
}

// Finished returns a log without the frames of any Writer that did not finish, and those that a finished one has replaced.
// It also leaves out a leader's log that has come only in part. It reports whether there were any such frames.
func Finished(log disk.Contents) (kept disk.Contents, littered bool, err error) {
	var count, written int
	var erased bool
	var latest, finished stretch // Each has the frames of one Writer.
	err = log.Each(func(f disk.Frame) error {
		erased = erased || count == 0 && isErasure(f)
		if fromWriter(f) {
			written, latest.end = written+1, count+1
			if f.Base {
				latest.first = count
			}
			if f.Trim {
				finished = latest
			}
		}
		count++
		return nil
	})
	if erased {
		return filter(log, count, func(_ int, f disk.Frame) bool { return !Shippable(f) && !fromWriter(f) }), true, err
	}
	if err != nil || latest == finished && finished == (stretch{0, written}) {
		return log, false, err
	}
	stays := func(place int, f disk.Frame) bool {
		return place >= finished.first && fromWriter(f) == (place < finished.end)
	}
	return filter(log, count, stays), true, nil
}

// stretch is some consecutive places in a log.
type stretch struct{ first, end int }

// filter returns some frames of a log, which has so many in all.
func filter(log disk.Contents, count int, stays func(place int, f disk.Frame) bool) (kept disk.Contents) {
	for i, f := range log.Frames {
		if stays(count-len(log.Frames)+i, f) {
			kept.Frames = append(kept.Frames, f)
		}
	}
	kept.Earlier = func(visit func(disk.Frame) error) error {
		place := -1
		return log.Earlier.Each(func(f disk.Frame) error {
			if place++; !stays(place, f) {
				return nil
			}
			return visit(f)
		})
	}
	return kept
}
