package wire

import (
	"headroom/internal/core/disk"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

// Ship carries synced frames of an edge's log to a backup, which takes them only if its copy
// ends at Prev. With no parts it just asks where the copy ends.
type Ship struct {
	Attempt Attempt        `pb:"1"`
	Number  unit.RunNumber `pb:"2"` // It is the sender's, and seals the copy as a Seal does.
	Prev    unit.Mark      `pb:"3"`
	Parts   []Part         `pb:"4"`
	SentAt  unit.Mono      `pb:"5"`  // The Receipt gives it back.
	Gap     bool           `pb:"6"`  // The parts begin at a base, and the log has frames between Prev and that.
	Confirm bool           `pb:"7"`  // The backup sends a Receipt even if all is well.
	Sync    bool           `pb:"8"`  // The backup syncs the parts at once, and sends a Receipt when it has.
	Fed     bool           `pb:"9"`  // The edge runs, and needs nothing from the copy.
	Called  bool           `pb:"10"` // The edge has just heard that the backup is Leaving.

	Commits []Commit `pb:"11"` // The edge has witnessed these since its last Ship, and the backup's node bears witness to them too.

	Overwrite bool `pb:"12" since:"7"` // The edge knows that the backup can read neither of its logs, and does without what they hold.
}

// Attempt lets an edge tell answers to its current stream from older ones.
type Attempt struct {
	Run unit.RunID `pb:"1"`
	N   uint32     `pb:"2"`
}

// Part is a stretch of a log and the point at which it ends.
type Part struct {
	End   unit.Mark  `pb:"1"`
	Frame disk.Frame `pb:"2"`

	// Unsynced marks what a stop ships because its disk has stalled. Nothing in it was answered, and that disk may lack it.
	Unsynced bool `pb:"3"`

	Proof PartProof `pb:"4" since:"6"`
}

// Position is the frame's place in the log that has it.
func (p *Part) Position() unit.Position { return p.End.In(p.End.Run) }

// PartProof is an edge's tags for one Part, which a backup stores with it. It is zero if the edge has no LogKey.
type PartProof struct {
	Logged proof.Tag `pb:"1" since:"6"` // It covers the frame, and where that begins and ends.
	Synced proof.Tag `pb:"2" since:"6"` // It covers the end alone. An Unsynced part has none.
	After  unit.Mark `pb:"3" since:"6"` // A base begins here. Any other part begins where the copy's last one ends.
}

// StoredPart is what a backup has of a Part beside its frame.
type StoredPart struct {
	End   unit.Mark `pb:"1" since:"6"`
	Proof PartProof `pb:"2" since:"6"`
}

// Receipt is a backup's word on where its copy ends.
type Receipt struct {
	Attempt Attempt        `pb:"1"`
	Seal    unit.RunNumber `pb:"2"` // The backup takes nothing from a run with a lower number.
	Has     unit.Mark      `pb:"3"`
	Synced  unit.Mark      `pb:"4"` // This much of the copy would outlast a power loss.
	SentAt  unit.Mono      `pb:"5"` // That of the Ship, or zero if the receipt has waited for the disk.

	Whole       bool `pb:"6"` // The copy has all of the log up to Has.
	SyncedWhole bool `pb:"7"` // What is synced has all of it up to Synced.
	Refused     bool `pb:"8"`
	Full        bool `pb:"9"`  // The backup takes no parts for now, because its disk is behind.
	Leaving     bool `pb:"10"` // The backup is stopping, and wants a Ship as a sign of life.
	Unreadable  bool `pb:"12"` // Its disk fails to read both logs of the copy, so a refill may destroy the whole one.

	Heard unit.Mark `pb:"11"`           // The edge's own disk is known to have had the log up to here.
	Proof proof.Tag `pb:"15" since:"6"` // It is that of Heard.
}

// FormerCopy is a former backup's word that it still has a copy, and where that ends.
type FormerCopy struct {
	Has unit.Mark `pb:"1"`

	Heard unit.Mark `pb:"2"`           // The edge's own disk is known to have had the log up to here.
	Proof proof.Tag `pb:"3" since:"6"` // It is that of Heard.
}

// Discard lets a former backup erase its copy, if that still ends where it said.
type Discard struct {
	Has unit.Mark `pb:"1"`
}

// Seal asks a backup what it has, and to take nothing more from a run with a lower number.
type Seal struct {
	Number unit.RunNumber `pb:"1"`
}

// Sealed answers a Seal, or a Fetch of a copy that the backup no longer has.
type Sealed struct {
	Number unit.RunNumber `pb:"1"` // This run has asked.
	Seal   unit.RunNumber `pb:"2"` // This is the highest that the backup has heard of.
	Whole  unit.Mark      `pb:"4"` // Its whole copy ends here. It is zero if there is none.

	Heard unit.Mark `pb:"5"`           // The edge's own disk is known to have had the log up to here.
	Proof proof.Tag `pb:"6" since:"6"` // It is that of Heard.

	Unsynced bool `pb:"7" since:"7"` // A power loss would undo the seal, and an earlier run could then add to the copy.
}

// Place is a byte in one of a copy's frames.
type Place struct {
	Frame int `pb:"1"`
	Byte  int `pb:"2"`
}

// Fetch is an edge asking a backup for a piece of the whole copy that it has sealed.
type Fetch struct {
	Number  unit.RunNumber `pb:"1"`
	Copy    unit.Mark      `pb:"2"` // The copy ends here.
	From    Place          `pb:"3"`
	Bytes   int            `pb:"4"` // Zero only polls for what has become of the request.
	Request uint32         `pb:"5"`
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
	Copy   unit.Mark    `pb:"1"` // The whole copy ends here. Chunks of different copies do not combine.
	From   Place        `pb:"2"`
	Frames []disk.Frame `pb:"3"`
	Cut    bool         `pb:"4"` // The last of the frames goes on in the next chunk.
	Last   bool         `pb:"5"`

	Note    ChunkNote `pb:"6"`
	Request uint32    `pb:"7"` // The note is about this one.

	Parts []StoredPart `pb:"8" since:"6"` // There is one for each frame that begins in this chunk and has a proof.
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
	register[Seal]()
	register[Sealed]()
}

func (*Ship) kind() kind       { return 20 }
func (*Receipt) kind() kind    { return 21 }
func (*Fetch) kind() kind      { return 22 }
func (*Chunk) kind() kind      { return 23 }
func (*FormerCopy) kind() kind { return 24 }
func (*Discard) kind() kind    { return 25 }
func (*Seal) kind() kind       { return 27 }
func (*Sealed) kind() kind     { return 28 }

// Class implements Message.
func (*Seal) Class() Class { return ClassBackup }

// Class implements Message.
func (*Sealed) Class() Class { return ClassBackup }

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
