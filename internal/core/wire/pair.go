package wire

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/unit"
)

// This file has what the two machines of an edge with a standby say to each other, and to their home.

// Halves is a set of an edge's machines. The zero value has only the edge's own node.
type Halves struct {
	NotOwn  bool        `pb:"1" since:"8"` // It lacks the edge's own node.
	Standby unit.NodeID `pb:"2" since:"8"` // It has this one, unless that is zero. No standby is the first node of a plan.
}

// HalvesOf returns the set of some machines of an edge.
func HalvesOf(edge unit.NodeID, machines ...unit.NodeID) Halves {
	h := Halves{NotOwn: true}
	for _, machine := range machines {
		if machine == edge {
			h.NotOwn = false
		} else {
			h.Standby = machine
		}
	}
	return h
}

// Has reports whether the set has a machine of an edge.
func (h Halves) Has(edge, machine unit.NodeID) bool {
	if machine == edge {
		return !h.NotOwn
	}
	return h.Standby == machine
}

// Only reports whether the set has that machine and no other.
func (h Halves) Only(edge, machine unit.NodeID) bool { return h == HalvesOf(edge, machine) }

// And returns the machines of either set. Of two standbys it keeps the other set's, since an edge has one at a time.
func (h Halves) And(other Halves) Halves {
	return Halves{NotOwn: h.NotOwn && other.NotOwn, Standby: cmp.Or(other.Standby, h.Standby)}
}

// HasOther reports whether it has any but that one.
func (h Halves) HasOther(edge, machine unit.NodeID) bool {
	return h != HalvesOf(edge) && h != HalvesOf(edge, machine)
}

// Ground is why a machine thinks that it is the one to take the next run number.
type Ground uint8

// The grounds. A holder is a machine whose log has all that the edge has confirmed.
const (
	OnlyHolder  Ground = iota // It asks only in case no other machine is a holder.
	OtherSilent               // It could continue its log, and the other does not lead.
	OtherAgrees               // The other has said that it has no better log.
	OtherIsLost               // An operator has done without the other's log.
	GivesWay                  // It has just been superseded, so it asks only who has the newest run.
)

// Pairing is one version of who the holders are. A run counts its changes from zero, when its own machine is the only one.
type Pairing struct {
	Change uint32        `pb:"1" since:"8"`
	With   *unit.NodeID  `pb:"2" since:"8"` // This machine is a holder too. It is nil if the run is alone.
	From   unit.Position `pb:"3" since:"8"` // The two last paired with this frame, which tells the other's disk from any that it has replaced.
}

// Pair asks home to keep a pairing, unless it has a later one or another run is the newest.
type Pair struct {
	Group   Group      `pb:"1" since:"8"`
	Run     unit.RunID `pb:"2" since:"8"`
	Pairing Pairing    `pb:"3" since:"8"`
}

// Paired says which of a run's pairings home has committed.
type Paired struct {
	Group  Group      `pb:"1" since:"8"`
	Term   unit.Term  `pb:"2" since:"8"`
	Run    unit.RunID `pb:"3" since:"8"`
	Change uint32     `pb:"4" since:"8"`
	Commit Commit     `pb:"5" since:"8"` // Home had the pairing by this entry.
}

// Point is the end of a log. A mark would not do: a frame leaves for the standby before it is synced, so after a crash
// the same run may write another in its place.
type Point struct {
	pos unit.Position `pb:"1" since:"8"`
	Sum uint64        `pb:"2" since:"8"` // This is the hash of the last frame.
}

// PointOf is where a frame ends. Two points are the same or not, and have no order.
func PointOf(p Part) Point { return Point{p.Position(), xxh3.Hash(p.Frame.Data)} }

// Shift names the time from when a machine has read its log until it runs the edge or reads the log again. It is random, and not zero.
type Shift uint64

// Mirror is what the machine that runs an edge sends the other. With no parts it is a sign of life.
type Mirror struct {
	Number unit.RunNumber `pb:"1" since:"8"`
	Waits  bool           `pb:"2" since:"8"` // The sender confirms only what the receiver has synced.
	Paired bool           `pb:"3" since:"8"` // Home has both as holders.

	For     Shift  `pb:"4" since:"8"` // Only this one may take the rest. It is zero if the sender has nothing that would fit its log.
	Attempt uint32 `pb:"5" since:"8"`
	After   Point  `pb:"6" since:"8"` // The receiver takes the parts only if it has just this.
	Afresh  bool   `pb:"7" since:"8"` // They begin at a base, and replace its log.
	Parts   []Part `pb:"8" since:"8"`

	Refusals []Refusal `pb:"9" since:"8"`
	SentAt   unit.Mono `pb:"10" since:"8"`
	Twice    bool      `pb:"11" since:"8"` // The log says that its disk is trusted, so the parts are written as disk.Frame.Twice asks.
}

// Refusal is one of a ring of entries in a leader's boot mark, each for a renewal that had to give way. The standby keeps them in its own.
type Refusal struct {
	Place uint16 `pb:"1" since:"8"`
	Entry []byte `pb:"2" since:"8"`
}

// Mirrored is what a machine that does not run its edge tells the other of itself.
type Mirrored struct {
	Shift   Shift  `pb:"1" since:"8"`
	Has     Point  `pb:"2" since:"8"` // It is zero if the log must be replaced.
	Synced  Point  `pb:"3" since:"8"`
	Refused uint32 `pb:"4" since:"8"`  // A Mirror of this attempt did not fit.
	Fit     bool   `pb:"5" since:"8"`  // The synced log is whole, and nothing speaks against its disk.
	Leaving bool   `pb:"6" since:"8"`  // The process is stopping.
	Crowded bool   `pb:"10" since:"8"` // Its disk has too little space for it to lead.

	End unit.Mark `pb:"8" since:"8"` // The log is whole, and ends here. A standby that is paired leaves it out.

	// These say which of two that have no leader is to start.
	Heard    Shift `pb:"7" since:"8"` // The message is no older than this shift of the receiver.
	Starting bool  `pb:"9" since:"8"` // The sender has a run number, or will take one whatever the receiver does.

	// Cedes is the number of the sender's last start. That could only break, and has left this to the receiver, whose log is better.
	Cedes unit.RunNumber `pb:"20" since:"9"`
	// PutBack is set if an operator has declared the sender's disk so, and the edge has yet to break for that.
	// The last break that the declared log knew of ended then.
	PutBack *unit.Time `pb:"21" since:"9"`
}

func init() {
	register[Pair]()
	register[Paired]()
	register[Mirror]()
	register[Mirrored]()
}

func (*Pair) kind() kind     { return 54 }
func (*Paired) kind() kind   { return 55 }
func (*Mirror) kind() kind   { return 56 }
func (*Mirrored) kind() kind { return 57 }

// Class implements Message.
func (*Pair) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*Paired) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*Mirror) Class() Class { return ClassBackup }

// Class implements Message.
func (*Mirrored) Class() Class { return ClassBackup }
