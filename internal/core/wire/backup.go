package wire

import (
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Ship carries synced frames of an edge's log to a backup, which takes them only if its copy
// ends at Prev. With no parts it just asks where the copy ends.
type Ship struct {
	_       struct{} `cbor:",toarray"`
	Attempt Attempt
	Prev    unit.Mark
	Parts   []Part
	SentAt  unit.Mono // The Receipt gives it back.
	Gap     bool      // The parts begin at a base, and the log has frames between Prev and that.
	Confirm bool      // The backup sends a Receipt even if all is well.
	Sync    bool      // The backup syncs the parts at once, and sends a Receipt when it has.
	Fed     bool      // The edge runs, and needs nothing from the copy.
	Called  bool      // The edge has just heard that the backup is Leaving.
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
	SentAt  unit.Mono // That of the Ship, or zero if the receipt has waited for the disk.

	Whole       bool // The copy has all of the log up to Has.
	SyncedWhole bool // What is synced has all of it up to Synced.
	Refused     bool
	Full        bool // The backup takes no parts for now: its disk is behind, or its copy is being fetched.
	Leaving     bool // The backup is stopping, and wants a Ship as a sign of life.
}

// FormerCopy is a former backup's word that it still has a copy, and where that ends.
type FormerCopy struct {
	Has  unit.Mark
	Plan plan.Rank // It is no backup in this plan.
}

// Discard lets a former backup erase its copy, if that still ends where it said.
type Discard struct {
	Has unit.Mark
}

// Place is a byte in one of a copy's frames.
type Place struct {
	_           struct{} `cbor:",toarray"`
	Frame, Byte int
}

// Fetch is an edge that lost its disk asking a backup for a piece of its copy.
type Fetch struct {
	Copy    unit.Mark // The pieces so far were of the copy that ends here.
	From    Place
	Bytes   int // Zero only polls for what has become of the request.
	Request uint32
}

// ChunkNote is what a backup says in place of frames.
type ChunkNote uint8

// The notes.
const (
	ChunkComing ChunkNote = iota + 1 // The copy is being read from the disk. The transport also says so for each piece of a chunk.
	ChunkSent                        // Whatever answer the request gets has been sent.
)

// Chunk answers a Fetch.
type Chunk struct {
	Copy   unit.Mark // The whole copy ends here. Chunks of different copies do not combine.
	From   Place
	Frames []disk.Frame
	Cut    bool // The last of the frames goes on in the next chunk.
	Last   bool

	Note    ChunkNote
	Request uint32 // The note is about this one.
}

// BeginsChunk reports whether some bytes are the start of an encoded Chunk.
func BeginsChunk(b []byte) bool { return len(b) > 0 && kind(b[0]) == (*Chunk)(nil).kind() }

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
