package wire

import (
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// Ship carries synced frames of an edge's log to a backup, which takes them only if its copy
// ends at Prev. With no parts it just asks where the copy ends.
type Ship struct {
	_       struct{} `cbor:",toarray"`
	Attempt Attempt
	Prev    unit.Mark
	Parts   []Part
	Confirm bool // The backup sends a Receipt even if all is well.
	Sync    bool // The backup syncs the parts at once, and sends a Receipt when it has.
}

// Attempt lets an edge tell answers to its current stream from older ones.
type Attempt struct {
	_   struct{} `cbor:",toarray"`
	Run unit.RunID
	N   uint32
}

// Part is a stretch of a log and the point at which it ends.
type Part struct {
	_     struct{} `cbor:",toarray"`
	End   unit.Mark
	Frame disk.Frame
}

// Receipt is a backup's word on where its copy ends.
type Receipt struct {
	_       struct{} `cbor:",toarray"`
	Attempt Attempt
	Has     unit.Mark
	Synced  unit.Mark // This much of the copy would outlast a power loss.
	Refused bool
}

// FormerCopy is a former backup's word that it still has a copy, and where that ends.
type FormerCopy struct {
	Has unit.Mark
}

// Discard lets a former backup erase its copy, if that still ends where it said.
type Discard struct {
	Has unit.Mark
}

// Fetch is an edge that lost its disk asking a backup for its copy, from a given frame on.
type Fetch struct {
	From int
}

// Chunk answers a Fetch.
type Chunk struct {
	Copy   unit.Mark // The whole copy ends here. Chunks of different copies do not combine.
	From   int
	Frames []disk.Frame
	Last   bool
}

func init() {
	register[Ship]()
	register[Receipt]()
	register[Fetch]()
	register[Chunk]()
	register[FormerCopy]()
	register[Discard]()
}

func (*Ship) kind() kind       { return 20 }
func (*Receipt) kind() kind    { return 21 }
func (*Fetch) kind() kind      { return 22 }
func (*Chunk) kind() kind      { return 23 }
func (*FormerCopy) kind() kind { return 24 }
func (*Discard) kind() kind    { return 25 }

// Class implements Message.
func (*Ship) Class() Class { return ClassBackup }

// Class implements Message.
func (*Receipt) Class() Class { return ClassBackup }

// Class implements Message.
func (*Fetch) Class() Class { return ClassBackup }

// Class implements Message.
func (*Chunk) Class() Class { return ClassBackup }

// Class implements Message.
func (*FormerCopy) Class() Class { return ClassBackup }

// Class implements Message.
func (*Discard) Class() Class { return ClassBackup }
