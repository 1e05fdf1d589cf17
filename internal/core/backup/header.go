package backup

import (
	"encoding/binary"
	"errors"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// Each frame of a copy has a header, so the last frame alone says what the copy is. The header is a
// format byte and the mark at which the frame ends. Format 2 adds whether the copy is whole up to there.
const (
	format     = 2
	markEnd    = 1 + 3*8
	headerSize = markEnd + 1
)

// extent is what a copy holds.
type extent struct {
	end   unit.Mark
	whole bool // It has a base, its trim and every frame since. A copy of format 1 does not say, and so is not.
}

func (x extent) wrap(data []byte) []byte {
	out := append(make([]byte, 0, headerSize+len(data)), format)
	for _, v := range []uint64{uint64(x.end.Incarnation), uint64(x.end.Run), uint64(x.end.Pos)} {
		out = binary.LittleEndian.AppendUint64(out, v)
	}
	var whole byte
	if x.whole {
		whole = 1
	}
	return append(append(out, whole), data...)
}

func unwrap(stored []byte) (x extent, data []byte, err error) {
	switch {
	case len(stored) >= markEnd && stored[0] == 1:
		data = stored[markEnd:]
	case len(stored) >= headerSize && stored[0] == format:
		x.whole, data = stored[markEnd] == 1, stored[headerSize:]
	default:
		return x, nil, errors.New("it is not of format 1 or 2")
	}
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(stored[1+8*i:]) }
	x.end = unit.Mark{Incarnation: unit.IncarnationID(word(0)), Run: unit.RunID(word(1)), Pos: unit.Position(word(2))}
	return x, data, nil
}

// EndOf returns the point in its edge's history at which a frame of a copy ends.
func EndOf(f disk.Frame) (unit.Mark, error) {
	x, _, err := unwrap(f.Data)
	return x.end, err
}

// Whole reports whether a copy that ends in this frame has all of its edge's log up to there.
func Whole(f disk.Frame) bool {
	x, _, _ := unwrap(f.Data)
	return x.whole
}
