package wire

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
)

// This file has what an edge says only to its home, which is the steward that numbers its runs and lists its backups.

// Run is one of an edge's runs. It keeps its id if a refounded home gives it another number.
type Run struct {
	Number unit.RunNumber `pb:"1"`
	ID     unit.RunID     `pb:"2"`
}

// Ties reports whether two runs have the same number. A lone member that is cloned or put back can give one twice.
func (r Run) Ties(o Run) bool { return r.Number != 0 && r.Number == o.Number && r.ID != o.ID }

// TakeNumber asks home for the next run number. It is refused if home has given a higher one than Seen,
// so a late repeat cannot supersede the run that has followed its sender.
type TakeNumber struct {
	Group   Group          `pb:"1"`
	Run     unit.RunID     `pb:"2"`
	Seen    unit.RunNumber `pb:"3"`
	Promise Promise        `pb:"4"` // The edge remembers this one.

	Proof proof.Tag `pb:"5" since:"6"` // It is the Promise's.

	Ground Ground     `pb:"6" since:"8"`
	End    *unit.Mark `pb:"7" since:"9"` // The log that the sender would go on from ends here. Home refuses a half if it has heard of more.

	Came unit.Time `pb:"8" since:"9"` // It is the Born of the sender's Alive, if that could only break. Home refuses it beside a newer machine.
}

// Register answers a TakeNumber with all that home has committed of the edge.
type Register struct {
	Group   Group         `pb:"1"`
	Term    unit.Term     `pb:"2"`
	Voters  []unit.NodeID `pb:"3"`
	Newest  Run           `pb:"4"` // Home serves no other run.
	Heard   unit.Mark     `pb:"5"` // The last run that checked in had got this far.
	Backups []Listing     `pb:"6"`

	// Forgotten means that home has been refounded, and that no run has checked in since.
	Forgotten bool `pb:"7"`

	// DistrustedIn is the leader's plan, if that does not trust the edge's disk.
	DistrustedIn plan.Rank `pb:"8"`

	Key *LogKey `pb:"9" since:"6"` // It is that of the list of Backups.

	NewestOn Halves `pb:"10" since:"8"`
	Holders  Halves `pb:"11" since:"8"` // The logs of these machines have all that the edge has confirmed. None is retired.
}

// Listing is a node that may hold a copy of an edge's log.
type Listing struct {
	Node    unit.NodeID `pb:"1"`
	Stopped bool        `pb:"2"` // It is sent nothing.
	At      unit.Mark   `pb:"3"` // If it is stopped, a log that ranks this high needs nothing of its copy.

	GivenUp GivenUp `pb:"4" since:"6"`
}

// GivenUp says that a start has done without a backup's copy. What that copy has beyond the start's log has been called lost.
type GivenUp struct {
	By   unit.RunNumber `pb:"1" since:"6"`
	From unit.Mark      `pb:"2" since:"6"` // The log that the start took ended here.
}

// BackupList is one version of the nodes that may hold a copy. A run counts its changes from the list in its Register.
type BackupList struct {
	Change  uint32    `pb:"1"`
	Backups []Listing `pb:"2"`
	Key     *LogKey   `pb:"3" since:"6"`
}

// LogKey is what an edge tags its shipments and volumes with, so that no backup can forge them. Home keeps it for a start that has lost its disk.
type LogKey struct {
	Secret proof.Secret `pb:"1" since:"6"`
	From   unit.Mark    `pb:"2" since:"6"` // A copy that ends here or later has a tag on every part.
	Since  unit.Time    `pb:"3" since:"6"` // So has every volume that ends then or later.

	Private   bool `pb:"4" since:"7"` // No log has the Secret. Any other key can be read in every copy, and is replaced.
	Withdrawn bool `pb:"5" since:"7"` // Its replacement is about to begin, so home gives it to no start.
	Covered   bool `pb:"6" since:"7"` // Every backup has had a copy that reaches From, so an earlier one needs tags too.
}

// ListBackups asks home to keep a list, unless it has a later one or another run is the newest.
type ListBackups struct {
	Group Group      `pb:"1"`
	Run   unit.RunID `pb:"2"`
	List  BackupList `pb:"3"`
}

// BackupsListed says which of a run's lists home has committed.
type BackupsListed struct {
	Group  Group      `pb:"1"`
	Term   unit.Term  `pb:"2"`
	Run    unit.RunID `pb:"3"`
	Change uint32     `pb:"4"`

	Commit Commit `pb:"5" since:"6"` // Home had the list by this entry.
}

func init() {
	register[TakeNumber]()
	register[Register]()
	register[ListBackups]()
	register[BackupsListed]()
}

func (*TakeNumber) kind() kind    { return 50 }
func (*Register) kind() kind      { return 51 }
func (*ListBackups) kind() kind   { return 52 }
func (*BackupsListed) kind() kind { return 53 }

// Class implements Message.
func (*TakeNumber) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*Register) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*ListBackups) Class() Class { return ClassUpkeep }

// Class implements Message.
func (*BackupsListed) Class() Class { return ClassUpkeep }
