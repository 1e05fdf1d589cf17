package ledger

import (
	"cmp"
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
		if run, known := l.lastRun(node); known {
			list = append(list, run)
		}
	}
	return list
}

// lastRun goes by an earlier generation's account if the edge has yet to check in with this one.
func (l *Ledger) lastRun(node unit.NodeID) (_ lineage.LastRun, known bool) {
	if a := l.Account(node); a != nil {
		return lineage.LastRun{Node: node, Mark: a.Mark}, true
	}
	i, known := slices.BinarySearchFunc(l.Inherited.Runs, node, func(r lineage.LastRun, n unit.NodeID) int { return cmp.Compare(r.Node, n) })
	if !known {
		return lineage.LastRun{}, false
	}
	return l.Inherited.Runs[i], true
}

// LastRuns lists the last run that is known of each edge, by which a later generation can name a forfeit of its own.
func (l *Ledger) LastRuns() []lineage.LastRun {
	own := make([]lineage.LastRun, len(l.Accounts))
	for i, a := range l.Accounts {
		own[i] = lineage.LastRun{Node: a.Node, Mark: a.Mark}
	}
	return lineage.Latest(own, l.Inherited.Runs)
}

// BequestFor returns the run up to which an earlier generation had freed an edge's quota, or the zero Mark.
func (l *Ledger) BequestFor(node unit.NodeID) unit.Mark {
	if i := slices.IndexFunc(l.Bequests, func(b lineage.LastRun) bool { return b.Node == node }); i >= 0 {
		return l.Bequests[i].Mark
	}
	return unit.Mark{}
}

func (l *Ledger) bequeath(b lineage.LastRun) bool {
	if l.Account(b.Node) != nil || b.Mark.Compare(l.BequestFor(b.Node)) <= 0 {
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
