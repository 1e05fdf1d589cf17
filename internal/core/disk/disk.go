// Package disk names what the protocol stores: a few logs, each a sequence of opaque frames.
// Package wal puts them in files, and the simulator fakes them.
package disk

import (
	"bytes"

	"headroom/internal/core/unit"
)

// Kind is what a log is for.
type Kind uint8

// The kinds of log.
const (
	Edge         Kind = iota + 1 // It holds this edge's reservations. N is zero.
	Plan                         // It holds the newest plan. N is zero.
	Replica                      // It holds the Raft state of steward N.
	Backup                       // It holds a copy of node N's log, by turns with SecondBackup.
	SecondBackup                 // So one copy stays whole while the next arrives.

	// These name entries of the boot mark only.
	Account // It holds the edge's standing with steward N.
	Clock   // It holds the node's agreed time. N is zero.
	Shares  // It holds a page of the edge's quota with one steward.
	Resumed // How many processes have continued another's run. N is zero.
	Witness // It holds the last promise that steward N has made the edge.
	Run     // It holds the last run that home checked in, and whether a process may resume it. N is zero.

	Hosting // This log holds what the replicas remember of the node: its disk's age, and its bars. N is zero.

	// Volume N holds one frame, which each write replaces. One without data erases it.
	// A start may be given only the first VolumeHead bytes of that frame.
	Volume

	Refusal // This entry of the boot mark holds a renewal that had to give way. N is its place in a ring.
	Secret  // This one holds the secret that the edge tags its log with. N is zero.
)

// VolumeHead is how much of a Volume a start is sure to be given.
const VolumeHead = 304

// Lazy reports whether a log of this kind is written at once, but synced up to a second later.
func (k Kind) Lazy() bool { return k == Backup || k == SecondBackup }

// Binding reports whether a node votes or decides by every saved frame of such a log, so that each is written Twice.
func (k Kind) Binding() bool { return k == Plan || k == Replica || k == Hosting }

// LogID names one log of a node.
type LogID struct {
	Kind Kind
	N    uint32
}

// Frame is the unit of writing: after a crash it is there whole or not at all, and so is
// every frame before it.
//
// A log is compacted from inside. Its writer sets Base on a frame, restates all that is
// still true in that frame and the following ones, and sets Trim on the last of them. Once
// that one is saved, the frames before the latest Base are dropped. One frame may have both.
type Frame struct {
	Base bool   `pb:"1"`
	Trim bool   `pb:"2"`
	Data []byte `pb:"3"`

	Prompt  bool `pb:"-"` // A lazy log is synced at once after this frame.
	Twice   bool `pb:"-"` // The frame is written twice under one sync, so that one lost write can be repaired. A second sync shows if the first is lost.
	Reserve int  `pb:"-"` // From here on, the log is to have so much Space.Spare at least, as far as the disk allows.
	Lent    bool `pb:"-"` // The writer uses the memory of Data again, once it has been told that the frame is saved.
}

// Kept returns a frame that may be held after it is saved.
func (f Frame) Kept() Frame {
	if f.Lent {
		f.Data, f.Lent = bytes.Clone(f.Data), false
	}
	return f
}

// Contents is a log as found at start.
type Contents struct {
	Frames  []Frame // They start at the last Base that a Trim completed, or else at the beginning.
	Damaged bool    // Saved frames were unreadable, so Frames is empty and the log starts afresh.
	Unread  bool    // With Damaged, after Env.Read or for a copy or a volume: the read itself failed, so another may find the frames sound.

	// Salvaged is a log up to its damage, and may lack anything that came later. The edge's is given until a Trim has
	// been saved, and a copy's with Damaged.
	Salvaged []Frame
}

// Boot is what earlier processes have left in the boot mark, which is memory that outlives a
// process but not a reboot, and is no part of the data disk.
type Boot struct {
	Marks     map[LogID][]byte // These are the last values given to Env.Remember.
	Contested bool             // Another process of this node is alive on this machine, and owns the mark.

	Stopwatch unit.StopwatchID // It names the monotonic clock that this process reads, and is known even without a mark.
}
