package chaos

import (
	"bytes"
	"encoding/binary"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// This file remembers every frame that an edge has written to its own log, on any disk, and finds those in the
// bytes of a copy. So what a copy holds is known without the word of its keeper, its header or the edge.

// frame is one frame of an edge's log. Frames form a tree, since disks are cloned and put back.
type frame struct {
	disk.Frame
	parent  *frame // It followed this one on its disk.
	number  int    // Frames are numbered as they are written.
	records []record

	released []book.Key // It ends these at a caller's request.
}

// record is a reservation as some frame states it.
type record struct {
	id       string
	expires  unit.Time
	revision call.Revision
	stamp    lineage.Stamp
	in       *frame
}

// reaches reports whether a record of an id has every change that another has.
func (r record) reaches(other record) bool {
	return r.expires >= other.expires && !r.revision.Before(other.revision)
}

// sameChange reports whether two records state one change. An event's record has no stamp, though a restatement of it does.
func (r record) sameChange(other record) bool {
	if r.stamp != 0 && other.stamp != 0 {
		return r.id == other.id && r.stamp == other.stamp
	}
	return r.id == other.id && r.revision == other.revision && r.expires == other.expires
}

// frameEnd is the last bytes of a frame, which hold its position and its time.
type frameEnd [16]byte

func endOf(data []byte) (end frameEnd) {
	copy(end[:], data[max(0, len(data)-len(end)):])
	return end
}

func (f *frame) position() unit.Position {
	end := endOf(f.Data)
	return unit.Position(binary.LittleEndian.Uint64(end[:]))
}

// follows reports whether a frame is another, or comes after it in one log.
func (f *frame) follows(earlier *frame) bool {
	for f != nil && f.number > earlier.number {
		f = f.parent
	}
	return f == earlier
}

// hasReleased reports whether the log that ends with a frame held the very change in a record, and then took a caller's Release of its id.
func (f *frame) hasReleased(r record) bool {
	k, released := book.KeyOf(r.id), false
	for ; f != nil; f = f.parent {
		if slices.ContainsFunc(f.records, r.sameChange) {
			return released
		}
		released = released || slices.Contains(f.released, k)
	}
	return false
}

// writings are the frames of one edge.
type writings struct {
	written int
	byData  map[*byte]*frame // Disks and their images share the bytes of a frame.
	byEnd   map[frameEnd][]*frame
	synced  map[string][]record // These have been synced to a log of the edge's own, by id.
}

func newWritings() *writings {
	return &writings{byData: map[*byte]*frame{}, byEnd: map[frameEnd][]*frame{}, synced: map[string][]record{}}
}

func (w *writings) of(f disk.Frame) *frame {
	if len(f.Data) == 0 {
		return nil
	}
	return w.byData[&f.Data[0]]
}

// numberOf is the number of the last frame of a log, or zero if that is empty.
func (w *writings) numberOf(log []disk.Frame) int {
	if len(log) == 0 {
		return 0
	}
	return w.of(lastOf(log)).number
}

// add takes a frame that is being written after another. The reader only lends its scratch space.
func (w *writings) add(last, written disk.Frame, reader *book.Book, releasing func() []string) error {
	end, parent := endOf(written.Data), w.of(last)
	twin := slices.IndexFunc(w.byEnd[end], func(f *frame) bool { return f.parent == parent && bytes.Equal(f.Data, written.Data) })
	if twin >= 0 {
		w.byData[&written.Data[0]] = w.byEnd[end][twin]
		return nil
	}
	w.written++
	f := &frame{Frame: written, parent: parent, number: w.written}
	w.byData[&f.Data[0]], w.byEnd[end] = f, append(w.byEnd[end], f)
	err := reader.Replay(f.Data, f)
	f.released = slices.DeleteFunc(f.released, func(k book.Key) bool {
		return !slices.ContainsFunc(releasing(), func(id string) bool { return book.KeyOf(id) == k })
	})
	return err
}

// split finds the frames that a stored part of a copy consists of. Where several fit, it prefers those that follow last.
func (w *writings) split(stored []byte, last *frame) (best []*frame) {
	for _, f := range w.byEnd[endOf(stored)] {
		var found []*frame
		for rest := stored; f != nil && bytes.HasSuffix(rest, f.Data); f = f.parent {
			found, rest = append(found, f), rest[:len(rest)-len(f.Data)]
		}
		if len(found) > len(best) || len(found) == len(best) && f == last {
			best = found
		}
	}
	slices.Reverse(best)
	return best
}

// Put implements book.Reader.
func (f *frame) Put(_ book.Key, text []byte, e book.Entry) error {
	id := text[:len(text)-int(e.GroupLen)-int(e.OwnerLen)]
	f.records = append(f.records, record{string(id), e.Expires, e.Revised(), e.Stamp, f})
	return nil
}

// Event implements book.Reader.
func (f *frame) Event(k book.Key, text []byte, e book.Entry, v book.Event) error {
	switch {
	case v.Number != 0:
	case v.Ends():
		f.EndEvent(k, v)
	default:
		return f.Put(k, text, e)
	}
	return nil
}

// EndEvent implements book.Reader.
func (f *frame) EndEvent(k book.Key, v book.Event) {
	if v.Kind == call.Released {
		f.released = append(f.released, k)
	}
}

// End implements book.Reader. What has ended is for the checker to say, and not for a log.
func (*frame) End(book.Key, unit.Time) {}

// Note implements book.Reader.
func (*frame) Note(byte, []byte) error { return nil }
