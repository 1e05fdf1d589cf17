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
	w := &Writer{frames: frames{emit: emit}, end: h.State.Lineage.End(), watermark: h.Watermark}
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

func beginsRefill(f disk.Frame) bool {
	tag, _ := book.FirstNote(f.Data)
	return tag == NoteErased
}

// Shippable reports whether a frame has a position of its own, so that a copy can go on with it.
func Shippable(f disk.Frame) bool {
	tag, _ := book.FirstNote(f.Data)
	return tag != NoteWhole && tag != NoteRefutation && tag != NoteInPlace
}

// Finished returns a log's frames without those of any Writer that did not finish, or of a leader's log that has come only in part.
func Finished(log []disk.Frame) (kept []disk.Frame) {
	if i := slices.IndexFunc(log, beginsRefill); i >= 0 {
		log = slices.Concat(log[:i], slices.DeleteFunc(slices.Clone(log[i:]), Shippable))
	}
	var whole []disk.Frame
	for _, f := range log {
		if !fromWriter(f) {
			kept = append(kept, f)
			continue
		}
		if f.Base {
			whole = nil
		}
		whole = append(whole, f)
		if f.Trim {
			kept, whole = whole, nil
		}
	}
	return kept
}
