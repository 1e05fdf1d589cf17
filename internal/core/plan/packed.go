package plan

import (
	"encoding/binary"
	"math"

	"headroom/internal/core/unit"
)

// packedLimits is a list of limits as four varints each. Adding classes makes thousands at once, and
// decoding those field by field would hold an edge's requests up for a millisecond per thousand.
type packedLimits []byte

func pack(limits []Limit) (b packedLimits) {
	for _, l := range limits {
		for _, n := range [...]uint64{uint64(l.ID - FirstLimit), uint64(l.Link), uint64(l.Class), uint64(l.Capacity)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	return b
}

// unpack checks only that the numbers fit their types.
func (b packedLimits) unpack() (limits []Limit, ok bool) {
	for len(b) > 0 {
		var fields [4]uint64
		for i, most := range [...]uint64{math.MaxInt32, math.MaxInt32, MaxClasses, math.MaxInt64} {
			n, size := binary.Uvarint(b)
			if size <= 0 || n > most || len(limits) == MaxListed {
				return nil, false
			}
			fields[i], b = n, b[size:]
		}
		limits = append(limits, Limit{ID: FirstLimit + unit.LinkID(fields[0]), Link: unit.LinkID(fields[1]), Class: int(fields[2]), Capacity: unit.Kbps(fields[3])})
	}
	return limits, true
}
