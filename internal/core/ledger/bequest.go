package ledger

import (
	"cmp"
	"slices"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// This file carries an operator's forfeit through a refounding, for an edge that has yet to hear of it. The word comes from a
// replica that may have been behind, or from the plan, so the edge may have checked in and admitted since. It therefore frees no
// fence, and counts only if the edge has not checked in after the run, or with the generation, that it names.

// Forfeits lists the forfeits that edges have yet to hear of, for a later generation.
func (l *Ledger) Forfeits() []lineage.LastRun {
	list := slices.Clone(l.Bequests)
	for _, b := range l.Inherited.Forfeits {
		if l.Account(b.Node) == nil && !slices.Contains(list, b) {
			list = append(list, b)
		}
	}
	for _, node := range l.Forfeited {
		f := l.FirstForfeit(node)
		if f.Mark = l.lastRun(node); f.Mark != (unit.Mark{}) || f.Unmet != 0 {
			list = append(list, f)
		}
	}
	return list
}

func about(node unit.NodeID) func(lineage.LastRun) bool {
	return func(r lineage.LastRun) bool { return r.Node == node }
}

// FirstForfeit returns what is known of this generation's first order that an edge has yet to hear of.
func (l *Ledger) FirstForfeit(node unit.NodeID) lineage.LastRun {
	if i := slices.IndexFunc(l.FirstForfeits, about(node)); i >= 0 {
		return l.FirstForfeits[i]
	}
	return lineage.LastRun{Node: node}
}

func (l *Ledger) noteFirstForfeit(f *Forfeit) {
	if l.unconverted() {
		return
	}
	first := lineage.LastRun{Node: f.Node, At: f.At}
	if l.Account(f.Node) == nil {
		first.Unmet = f.In
	}
	l.FirstForfeits = append(l.FirstForfeits, first)
}

// lastRun goes by an earlier generation's account if the edge has yet to check in with this one.
func (l *Ledger) lastRun(node unit.NodeID) unit.Mark {
	if a := l.Account(node); a != nil {
		return a.Mark
	}
	i, known := slices.BinarySearchFunc(l.Inherited.Runs, node, func(r lineage.LastRun, n unit.NodeID) int { return cmp.Compare(r.Node, n) })
	if !known {
		return unit.Mark{}
	}
	return l.Inherited.Runs[i].Mark
}

// LastRuns lists the last run that is known of each edge, by which a later generation can name a forfeit of its own.
func (l *Ledger) LastRuns() []lineage.LastRun {
	own := make([]lineage.LastRun, len(l.Accounts))
	for i, a := range l.Accounts {
		own[i] = lineage.LastRun{Node: a.Node, Mark: a.Mark}
	}
	return lineage.Latest(own, l.Inherited.Runs)
}

// BequestsFor returns the earlier generations' forfeits that an edge may have yet to hear of, and the latest run that they name.
func (l *Ledger) BequestsFor(node unit.NodeID) (list []lineage.LastRun, upTo unit.Mark) {
	for _, b := range l.Bequests {
		if b.Node == node {
			list, upTo = append(list, b), slices.MaxFunc([]unit.Mark{upTo, b.Mark}, unit.Mark.Compare)
		}
	}
	return list, upTo
}

// bequeath keeps every forfeit, since only the edge knows which is the first that it has missed. Those with no times need only the latest.
func (l *Ledger) bequeath(b lineage.LastRun) bool {
	has, upTo := l.BequestsFor(b.Node)
	if l.Account(b.Node) != nil || slices.Contains(has, b) {
		return false
	}
	if l.unconverted() {
		if b.Mark.Compare(upTo) <= 0 {
			return false
		}
		l.Bequests = slices.DeleteFunc(l.Bequests, about(b.Node))
	}
	l.Bequests = append(l.Bequests, b)
	l.stamp(b.Node)
	return true
}
