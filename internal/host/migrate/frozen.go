package migrate

import (
	"headroom/internal/core/codec"
	"headroom/internal/core/unit"
)

// The structs of this package are frozen. Their names, order and cbor tags say how the earlier releases stored a value,
// and their pb tags say which field of today's struct takes it. The schema's guard keeps those numbers from moving.

// firstFeatures is the version that a plan or a ledger states once it is no longer CBOR.
const firstFeatures = 5

// recast returns today's struct for a frozen one.
func recast[Today, Frozen any](v Frozen) (today Today) {
	if err := codec.Unmarshal(codec.Marshal(&v), &today); err != nil {
		panic(err) // Only structs that do not match get here.
	}
	return today
}

type mark struct {
	_           struct{}           `cbor:",toarray"`
	Incarnation unit.IncarnationID `pb:"1"`
	Run         unit.RunID         `pb:"3"`
	Pos         unit.Position      `pb:"4"`
}

type rank struct {
	_       struct{}        `cbor:",toarray"`
	Arbiter unit.Generation `pb:"1"`
	Version uint64          `pb:"2"`
}

type group struct {
	_          struct{}        `cbor:",toarray"`
	Steward    unit.StewardID  `pb:"1"`
	Generation unit.Generation `pb:"2"`
}

type entryID struct {
	_     struct{}  `cbor:",toarray"`
	Term  unit.Term `pb:"1"`
	Index uint64    `pb:"2"`
}

type linkState struct {
	_      struct{}    `cbor:",toarray"`
	Link   unit.LinkID `pb:"1"`
	Down   bool        `pb:"2"`
	At     unit.Time   `pb:"3"`
	Reuses uint32      `pb:"4"`
}

type amount struct {
	_    struct{}    `cbor:",toarray"`
	Link unit.LinkID `pb:"1"`
	Kbps unit.Kbps   `pb:"2"`
}
