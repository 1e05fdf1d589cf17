package ledger

import (
	"slices"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// This file carries an operator's forfeit through a refounding, for an edge that has yet to hear of it. The word comes from a
// replica that may have been behind, so the edge may have checked in and admitted since. It therefore frees no
// fence, and ends only what was changed up to the run that it names.

// Forfeits lists the forfeits that edges have yet to hear of, for a later generation.
func (l *Ledger) Forfeits() []lineage.LastRun {
	list := slices.Clone(l.Bequests)
	for _, b := range l.Inherited.Forfeits {
		if l.Account(b.Node) == nil && !slices.Contains(list, b) {
			list = append(list, b)
		}
	}
	for _, node := range l.Forfeited {
		if a := l.Account(node); a != nil {
			list = append(list, lineage.LastRun{Node: node, Mark: a.Mark})
		}
	}
	return list
}

// Remains returns a snapshot that holds only the forfeits of another and of the entries after it.
// It is empty if there are none, or if the ledger cannot be read.
func Remains(snapshot []byte, entries [][]byte) []byte {
	l := New()
	if len(snapshot) > 0 {
		var err error
		if l, err = Restore(snapshot); err != nil {
			return nil
		}
	}
	for _, entry := range entries {
		ops, err := Decode(entry)
		if err != nil {
			return nil
		}
		for _, op := range ops {
			l.Apply(op)
		}
	}
	if forfeits := l.Forfeits(); len(forfeits) > 0 {
		return Inheritance{Forfeits: forfeits}.Snapshot()
	}
	return nil
}

// ForfeitsIn lists the forfeits that Remains has kept.
func ForfeitsIn(remains []byte) []lineage.LastRun {
	if len(remains) == 0 {
		return nil
	}
	l, err := Restore(remains)
	if err != nil {
		return nil
	}
	return l.Forfeits()
}

// BequestFor returns the run up to which an earlier generation had freed an edge's quota, or the zero Mark.
func (l *Ledger) BequestFor(node unit.NodeID) unit.Mark {
	if i := slices.IndexFunc(l.Bequests, func(b lineage.LastRun) bool { return b.Node == node }); i >= 0 {
		return l.Bequests[i].Mark
	}
	return unit.Mark{}
}

func (l *Ledger) bequeath(b lineage.LastRun) bool {
	if l.Account(b.Node) != nil || !lineage.Before(l.BequestFor(b.Node), b.Mark) {
		return false
	}
	l.dropBequest(b.Node)
	l.Bequests = append(l.Bequests, b)
	l.stamp(b.Node)
	return true
}

func (l *Ledger) dropBequest(node unit.NodeID) {
	l.Bequests = slices.DeleteFunc(l.Bequests, func(b lineage.LastRun) bool { return b.Node == node })
}
