package backup

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"headroom/internal/core/codec"
	"headroom/internal/core/disk"
	"headroom/internal/core/invariant"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Logs names the two logs that take turns to hold the copy of an edge's log.
func Logs(owner unit.NodeID) [2]disk.LogID {
	return [2]disk.LogID{{Kind: disk.Backup, N: uint32(owner)}, {Kind: disk.SecondBackup, N: uint32(owner)}}
}

// slot is one of those logs.
type slot struct {
	extent
	lending
	log          disk.LogID
	synced       extent
	unsaved      []unsavedFrame
	unsavedBytes int
	buffer       []byte // The latest of the unsaved frames lie in this, as far as they fit.

	unread, rereading bool // The disk has yet to give the slot's end, and has been asked again.
}

// extent is what a slot holds.
type extent struct {
	end   unit.Mark
	whole bool          // It has a base, its trim and every frame since.
	ahead unit.Position // So many of its last frames were shipped before the edge had synced them.
	proof proof.Tag     // It is the edge's, for the mark that heard gives.
}

// plus returns what the slot holds after one more part.
func (x extent) plus(p wire.Part) extent {
	next := extent{end: p.End, whole: x.whole || p.Frame.Trim, proof: p.Proof.Synced}
	if p.Unsynced {
		next.ahead, next.proof = p.Position()-x.heard().In(x.end.Run), x.proof
	}
	return next
}

// heard is how far the slot shows that the edge's own disk had the log.
func (x extent) heard() unit.Mark { return x.end.Plus(-int(x.ahead)) }

type unsavedFrame struct {
	extent
	seal unit.RunNumber
	size int
}

func (s *slot) owner() unit.NodeID { return unit.NodeID(s.log.N) }

func (s *slot) empty() bool { return !s.unread && s.end == unit.Mark{} }

// largestBuffer is room for what the busiest edge ships in some tens of milliseconds.
const largestBuffer = 256 << 10

// room returns an empty slice for a frame of so many bytes, which is valid until that is saved.
func (s *slot) room(bytes int) []byte {
	if bytes > largestBuffer {
		return make([]byte, 0, bytes)
	}
	if len(s.buffer)+bytes > cap(s.buffer) {
		s.buffer = make([]byte, 0, min(2*(cap(s.buffer)+bytes), largestBuffer))
	}
	from := len(s.buffer)
	s.buffer = s.buffer[:from+bytes]
	return s.buffer[from:from:len(s.buffer)]
}

// saved returns the seal that those frames hold.
func (s *slot) saved(frames int) (seal unit.RunNumber) {
	invariant.Check(frames <= len(s.unsaved), "only written frames are synced")
	for _, f := range s.unsaved[:frames] {
		s.synced, seal, s.unsavedBytes = f.extent, f.seal, s.unsavedBytes-f.size
	}
	if s.unsaved = slices.Delete(s.unsaved, 0, frames); len(s.unsaved) == 0 {
		clear(s.buffer) // A use after this shows at once.
		s.buffer = s.buffer[:0]
	}
	return seal
}

// header leads each frame of a slot, so the last frame alone says what the slot holds.
type header struct {
	End   unit.Mark      `pb:"1"`
	Whole bool           `pb:"2"`
	Seal  unit.RunNumber `pb:"3"`
	Ahead unit.Position  `pb:"4"`

	Heard proof.Tag      `pb:"5" since:"6"`
	Proof wire.PartProof `pb:"6" since:"6"`
}

// StoredTypes lists the roots of what this package has stored.
func StoredTypes() []any { return []any{new(header), new(List)} }

func (h header) extent() extent { return extent{h.End, h.Whole, h.Ahead, h.Heard} }

// wrapper puts headers before frames.
type wrapper struct {
	header  header
	encoded []byte
}

func (w *wrapper) wrap(in *slot, h header, data []byte) []byte {
	w.header = h
	w.encoded = codec.Append(w.encoded[:0], &w.header)
	return append(protowire.AppendBytes(in.room(protowire.SizeBytes(len(w.encoded))+len(data)), w.encoded), data...)
}

func unwrap(stored []byte) (h header, data []byte, err error) {
	encoded, n := protowire.ConsumeBytes(stored)
	if n < 0 {
		return h, nil, protowire.ParseError(n)
	}
	err = codec.Unmarshal(encoded, &h)
	return h, stored[n:], err
}

func lastHeader(c disk.Contents) (h header, err error) {
	if len(c.Frames) > 0 {
		h, _, err = unwrap(c.Frames[len(c.Frames)-1].Data)
	}
	return h, err
}

// Stored returns one of an edge's frames as a backup stores it, given where it ends and whether the copy is whole up to there.
func Stored(end unit.Mark, whole bool, f disk.Frame) disk.Frame {
	f.Data = new(wrapper).wrap(new(slot), header{End: end, Whole: whole, Seal: end.Number}, f.Data)
	return f
}

// EndOf returns the point in its edge's history at which a frame of a copy ends.
func EndOf(f disk.Frame) (unit.Mark, error) {
	h, _, err := unwrap(f.Data)
	return h.End, err
}

// Whole reports whether a copy that ends in this frame has all of its edge's log up to there.
func Whole(f disk.Frame) bool {
	h, _, _ := unwrap(f.Data)
	return h.Whole
}
