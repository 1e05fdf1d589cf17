package chaos

import (
	"bytes"
	"encoding/binary"
	"slices"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/unit"
)

// This file remembers every frame that an edge has written to its own log, on any disk, and finds those in the
// bytes of a copy. So what a copy holds is known without the word of its keeper, its header or the edge.

// frame is one frame of an edge's log. Frames form a tree, since disks are cloned and put back.
type frame struct {
	disk.Frame
	parents  []*frame  // It has followed these. Two machines can write the same bytes, and a restore does.
	end      unit.Mark // If it is not zero, a run has had a whole log that ended here.
	syncedOn []unit.NodeID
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

// writings are the frames of one edge.
type writings map[frameEnd][]*frame

func (w writings) of(f disk.Frame) *frame {
	for _, known := range w[endOf(f.Data)] {
		if bytes.Equal(known.Data, f.Data) {
			return known
		}
	}
	return nil
}

// add takes a frame that is being written after another.
func (w writings) add(last, written disk.Frame) {
	f, end := w.of(written), endOf(written.Data)
	if f == nil {
		f = &frame{Frame: written}
		w[end] = append(w[end], f)
	}
	before := w.of(last)
	if f.parents = append(f.parents, before); before != f && (bytes.Equal(last.Data, record.InPlace().Data) || bytes.Equal(last.Data, record.Marked().Data)) { // A copy goes on without that one.
		f.parents = append(f.parents, before.parents...)
	}
}

// parentIn returns the frame that comes before this one in some bytes that end where it begins, or nil.
func (f *frame) parentIn(before []byte) *frame {
	if i := slices.IndexFunc(f.parents, func(p *frame) bool { return p != nil && bytes.HasSuffix(before, p.Data) }); i >= 0 {
		return f.parents[i]
	}
	return nil
}

// split finds the frames that a stored part of a copy consists of. Where several fit, it prefers those that follow last.
func (w writings) split(stored []byte, last *frame) (best []*frame) {
	for _, f := range w[endOf(stored)] {
		var found []*frame
		for rest := stored; f != nil && bytes.HasSuffix(rest, f.Data); f = f.parentIn(rest) {
			found, rest = append(found, f), rest[:len(rest)-len(f.Data)]
		}
		if len(found) > len(best) || len(found) == len(best) && found != nil && slices.Contains(found[len(found)-1].parents, last) {
			best = found
		}
	}
	slices.Reverse(best)
	return best
}

func lastOf(frames []disk.Frame) (f disk.Frame) {
	if len(frames) == 0 {
		return f
	}
	return frames[len(frames)-1]
}
