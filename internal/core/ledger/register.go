package ledger

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Register is what an edge's home keeps of it beside its account, which has the incarnation and the last position heard.
// Clones of the ledger and messages share its list, so that is replaced and never written to.
type Register struct {
	Node     unit.NodeID     `pb:"1"`
	Numbered wire.Run        `pb:"2"` // This run took the last number.
	ListedBy unit.RunID      `pb:"3"` // The list counts this run's changes.
	List     wire.BackupList `pb:"4"`

	NumberedOn wire.Halves `pb:"5" since:"8"`
	Holders    wire.Halves `pb:"6" since:"8"` // The logs of these machines have all that the edge has confirmed.
	Pairings   uint32      `pb:"7" since:"8"` // The numbered run has changed them so often.
}

// Numbering gives a run the next number, unless a higher one than it has seen is known.
type Numbering struct {
	Node       unit.NodeID     `pb:"1"`
	Run        unit.RunID      `pb:"2"`
	Seen       unit.RunNumber  `pb:"3"`
	Generation unit.Generation `pb:"4"` // It is the steward's own.
	Heard      Caller          `pb:"5"` // The leader has heard the account's run get this far.
	Presumed   []wire.Listing  `pb:"6"` // This is the list, if the ledger has none.

	Key *wire.LogKey `pb:"7" since:"7"` // It goes with that list.
	On  wire.Halves  `pb:"8" since:"8"` // The run is on this machine.
}

// Listing replaces an edge's list of backups.
type Listing struct {
	Node unit.NodeID     `pb:"1"`
	Run  unit.RunID      `pb:"2"`
	List wire.BackupList `pb:"3"`
}

// Pairing replaces an edge's holders.
type Pairing struct {
	Node    unit.NodeID   `pb:"1" since:"8"`
	Run     unit.RunID    `pb:"2" since:"8"`
	Change  uint32        `pb:"3" since:"8"`
	Holders wire.Halves   `pb:"4" since:"8"`
	From    unit.Position `pb:"5" since:"8"` // They all had the log this far.
}

// Register returns an edge's register, or nil if it has neither taken a number nor listed its backups here.
func (l *Ledger) Register(node unit.NodeID) *Register {
	if i, ok := l.findRegister(node); ok {
		return l.Registers[i]
	}
	return nil
}

func (l *Ledger) findRegister(node unit.NodeID) (int, bool) {
	return slices.BinarySearchFunc(l.Registers, node, func(r *Register, n unit.NodeID) int { return cmp.Compare(r.Node, n) })
}

// openRegister returns an edge's register, which begins with some list if it is new.
func (l *Ledger) openRegister(node unit.NodeID, list wire.BackupList) *Register {
	i, known := l.findRegister(node)
	if !known {
		l.Registers = slices.Insert(l.Registers, i, &Register{Node: node, List: list})
	}
	return l.Registers[i]
}

// Newest returns the run with the highest number that the ledger knows of an edge. It serves no other.
func (l *Ledger) Newest(node unit.NodeID) (newest wire.Run) {
	if a := l.Account(node); a != nil {
		newest = wire.Run{Number: a.Mark.Number, ID: a.Mark.Run}
	}
	if r := l.Register(node); r != nil && r.Numbered.Number > newest.Number {
		newest = r.Numbered
	}
	return newest
}

// superseded reports whether a later run is known than the one that wrote a mark.
func (l *Ledger) superseded(node unit.NodeID, m unit.Mark) bool {
	newest := l.Newest(node)
	return newest.Number > m.Number && newest.ID != m.Run
}

// takeNumber leaves the holders and the account's run and incarnation alone: only a check-in says that a start has passed its verdict.
func (l *Ledger) takeNumber(n *Numbering) bool {
	if n.Run == 0 || n.Seen < l.Newest(n.Node).Number || n.Seen.Generation() > n.Generation {
		return false
	}
	if a := l.Account(n.Node); a != nil {
		a.hear(n.Heard)
	}
	r := l.openRegister(n.Node, wire.BackupList{Backups: n.Presumed, Key: n.Key})
	r.Numbered = wire.Run{Number: max(n.Seen+1, unit.FirstRun(n.Generation)), ID: n.Run}
	r.NumberedOn, r.Pairings = n.On, 0
	l.stamp(n.Node)
	return true
}

func (l *Ledger) list(next *Listing) bool {
	if next.Run == 0 || next.Run != l.Newest(next.Node).ID {
		return false
	}
	r := l.openRegister(next.Node, wire.BackupList{})
	if r.ListedBy == next.Run && r.List.Change >= next.List.Change {
		return false
	}
	r.ListedBy, r.List = next.Run, next.List
	l.stamp(next.Node)
	return true
}

// beginAlone takes the first check-in of a run, which is about to confirm what only its own machine has.
func (l *Ledger) beginAlone(node unit.NodeID) {
	if r := l.Register(node); r != nil {
		r.Holders = r.NumberedOn
	}
}

// pair lets a run drop a holder before it has checked in, which at a refounded home it may be unable to do until then.
func (l *Ledger) pair(next *Pairing) bool {
	r, a := l.Register(next.Node), l.Account(next.Node)
	checkedIn := a != nil && a.Mark.Run == next.Run
	switch {
	case r == nil, next.Run != r.Numbered.ID, next.Run != l.Newest(next.Node).ID, next.Change <= r.Pairings:
		return false
	case checkedIn:
		a.Mark = a.Mark.Heard(next.Run, next.From)
	case next.Holders != r.NumberedOn:
		return false
	}
	r.Holders, r.Pairings = next.Holders, next.Change
	l.stamp(next.Node)
	return true
}
